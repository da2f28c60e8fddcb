# The test of slow readers measured another allocator

**Who found it.** The whole suite, in one run of six.

**How it showed.** In `cheats_that_read_their_answers_slowly_hold_bounded_memory`, the process grew by 1,468 MB in a minute, where the test allows 1,409.

**Cause.** The test reads its resident memory, and ran on the C library's allocator, which the program does not use. That one keeps freed answers of 3 MB in each thread's arena, and the task that answers moves between threads.

| Allocator | Growth in MB, on a busy machine |
| --- | --- |
| the C library's | 1,171, 1,256, 1,274, 1,312 |
| the same, told to return large blocks at once | 961, 972, 981, 985 |
| the program's | 1,041, 1,046, 1,048, 1,055, 1,060, 1,066 |

**Fix.** The test uses the program's allocator. Its load and its limit are the same. The witness did not change, so there is no cost.

**Test.** That one, in `crates/network/tests/slow_readers.rs`.
