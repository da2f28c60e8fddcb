# Slow readers once held more memory than their bound

**Open.** It was not traced.

**Who found it.** The whole suite, in one run of six.

**How it showed.** In `cheats_that_read_their_answers_slowly_hold_bounded_memory`, the process grew by 1,468 MB in a minute, which is over the test's limit. That figure counts the 21 cheats' own buffers too, since they share the process.

**Test.** That one, in `crates/network/tests/slow_readers.rs`. No test fails every time.
