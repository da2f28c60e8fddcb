# N86: a test of two tabs counted on a restart within 12 s

**Fixed.** The test was wrong, and the system was not.

**How it showed.** On an overloaded machine, "two tabs that do the same in one tick make two actions, though the first shuts the second out" failed seven times, with neither deposit made. No other test of the page failed beside it.

**Cause.** The test halts the world, has its proxy drop both tabs' actions, starts the witnesses again, and counted on one tab to send its action once more. A client does that only when ticks come, and only within the action's life of 12 s.
In a run that passed, half of that was gone by then. In those that failed and were timed, the first tick came 19 to 29 s after the start. Both actions then expired, as they should, and neither had shut the other out.

**Fix.** The proxy holds the actions instead of dropping them, and passes the higher one on during the halt. The steps and expectations are the same. That a client sends a lost action again is tested on a pretend clock in `web/test/client.test.ts`.

**Cost.** None.

**Attack.** A second reader broke the page so that it does not repeat an action that was shut out. The new test then failed, with one deposit of two made.

**Tests.** The test itself, in `web/test/halts.test.ts`. It also passed with the halt drawn out by 12 s and by 20 s.
