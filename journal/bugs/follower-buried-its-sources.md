# After a pause of its sources, a follower buried them in copies

**Fixed.** A follower now keeps a window of actions for each source, and the rest wait their turn.

**How it showed.** The test of a full log disk sends its load through the follower's code. It gave up three times in a row, since history stopped growing. Later it passed three times in a row, unchanged.
Pausing the three sources for 6 s made it fail at once. History then grew by 3 MB in 45 s, where 160 MB were due. Each source had 1,000 connections, refused 7,000 actions a second as expired, and admitted 27.

**Cause.** Actions wait while no source is up, and all of them left together when one was: up to 51,200. A source takes 10,000 a second from one address, and works through a request even if its sender has hung up.
So every batch outlasted the follower's patience of 1 s, and was sent up to nine times. A real follower's door shuts at 50,000 waiting actions, but it opened again as soon as those had left. The test's load ignores the door.

**Wrong guesses.** We first suspected that a witness which starts itself afresh resets the count of restarts that the test waits for. No log showed such a start.

**Fix.** A window starts at 1,024 actions. While it is full it grows by half in each round trip of under 0.5 s, and shrinks by half in a slower one. A failed request resets it.
After the same pause the new test admits 70,000 actions at one source, and ends after 32 s in all.

| Other options, by reading | Why not |
| --- | --- |
| A fixed window | It is too large for an operator who has lowered the rate, and too small for a sentry. |
| Dropping expired actions | The copies of live ones keep a source just as busy. |
| A source that drops a request whose sender has hung up | Reading the request was work, which would go unpaid. |

**Cost.** A sudden crowd needs a few round trips to open the window. That was not measured.

**Tests.** `a_followers_backlog_does_not_keep_its_sources_from_admitting_actions_after_their_pause` on real processes, and one in `window.rs`.
