# Long reports that cheats sent together held the ordering thread

**Fixed.** No late tick was shown.

**Who found it.** The author of [N37](N37-floods-of-claims.md), by reading. A unit test then showed it.

**How it showed.** 21 cheats each send a report of 250 kB, which is within their budgets. A witness read 5.4 MB before it took its next step, and a proposal waited behind all of it. At N37's measured speed that is 0.14 s, once in each round.

**Cause.** What is read between two steps had a bound in messages, and none in bytes.

**Fix.** After 1 MiB, only messages of up to 16 KiB are read until the next step. A peer with a longer one keeps its place in line, and its messages keep their order. The same flood now gets 1.4 MB read, and no mix more than 2.3 MB, or 60 ms by arithmetic.

**Cost.** In such a flood an honest peer's long message waits for up to four more polls, and so do its later messages. Below 1 MiB nothing changes. The cheats' reports are still read, and take 35% of a core.

**Tests.** `long_reports_that_cheats_send_together_hold_up_neither_a_step_nor_a_proposal` in `crates/ordering/src/reading.rs` failed without the fix. The test after it guards the long message's place. No whole world was run under this flood.
