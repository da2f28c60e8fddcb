# The checker passed fates that took minutes

**Fixed.** A run breaks `two_seconds` if a bot still lacks a fate after 10 s in which its tick was certified and a healthy quorum ran. Beyond 100,000 actions a second the limit is 30 s.

- **Found by** a reader (model) of the checker's excuses.
- **How it showed.** The record night had 8,866 skips, all excused by its overload, and only a fate that never came counted. A hostile action was excused as soon as its bot had skipped a tick.
- **Cause.** Nothing timed a fate, and a bot forgot the hostile actions in its name at each skip.
- **Fix.** `crates/lab/src/check/fates.rs`. No excuse for a skip covers a late fate. Bots follow hostile actions through the recall, and one that applied must be told in the same time.
  The finding is one of time, like a late tick, since tests on real processes share their machine and judge no times.
- **Not judged.** The 10 s after a fault in which too few witnesses count as healthy, and the time for which a bot's own thread stood still. Only bots with open actions are timed, so a receipt of another key is not.
- **Cost.** A bot machine's verdict has one more field.
- **Tests.** `two_seconds_breaks_on_a_fate_that_takes_over_ten_seconds_while_a_quorum_runs` and the one after it, in `crates/lab/src/check/tests.rs`. Each has a case that must break the promise, and one that must not.
