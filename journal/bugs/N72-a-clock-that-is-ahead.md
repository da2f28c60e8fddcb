# N72: a client whose clock is ahead never says that it is live

**Open.** Ticks and fates are true and on time. Only `health` is wrong, and on the cautious side.

**How it showed.** In the plot `users_clocks` of `audit/users`, with the seed 676437 and the user's clock 5, 30 or 120 s ahead, the TypeScript client said `catching_up` for as long as it ran.
By reading, the Rust client does the same from about 2 s on, and Python has no `health`. The page then asks the player to check the clock, and walks on a click but not for a held key.

**Cause.** `health` goes by the newest tick's age, and the only present that a client knows is that of its own clock.

**What was tried.** No fix was built, since none can rest on what is proved. A client whose clock is 30 s ahead gets the same frames, at the same readings of its clocks, as one whose witnesses or line keep it 30 s behind.
So a rule that calls the first `live`, such as one that goes by the ticks' pace, calls the second `live` too, which is worse. Witnesses could be asked for the time, but that is their word, and over a third of them would have to give it.
`web/README.md` now says that `health` goes by the clock, as the Rust client's documentation did.

**Cost.** None.

**Tests.** "a client whose clock is ahead is live while every tick comes on time" in `web/test/client.test.ts` is expected to fail. The next one is its twin, and passes.
