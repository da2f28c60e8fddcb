<<<<<<< HEAD
# Slow readers held more memory than their bound

**Fixed.** The answers that wait for one key are bounded on all its links together, and by less than before.
=======
# The test of slow readers measured another allocator
>>>>>>> main

**Who found it.** The whole suite, in one run of six. Tracing that showed the second cause.

<<<<<<< HEAD
**How it showed.** In `cheats_that_read_their_answers_slowly_hold_bounded_memory`, the process grew by 1,468 MB in a minute, where the test allows 1,409. That figure counts the 21 cheats' own buffers too, since they share the process.

**Cause.** A link queued 11 answers of 3 MiB, though an honest peer waits for eight. The process then held 978 MB when the allocator was told to return each freed buffer, and 1,214 to 1,276 MB in three usual runs. What the allocator keeps varies, and little slack was left for it.
Besides, a key may have three links, and each had a queue of its own. A cheat that let one link after another be chosen could fill them all.

**Fix.** A link queues 24 MiB of answers. If more than 28 MiB wait for one key, a link that holds some and is not in use ends.

**Cost.** A peer that has over eight of the longest answers waiting loses the rest, and asks again. The test still measures a whole process, so the allocator's part has a margin and no bound.

**Tests.** `a_second_link_gets_a_key_no_more_room_for_unread_answers` in `crates/network/src/links/cheats.rs`, and the one above, which is unchanged.
=======
**How it showed.** In `cheats_that_read_their_answers_slowly_hold_bounded_memory`, the process grew by 1,468 MB in a minute, where the test allows 1,409.

**Cause.** The test reads its resident memory, and ran on the C library's allocator, which the program does not use. That one keeps freed answers of 3 MB in each thread's arena, and the task that answers moves between threads.

| Allocator | Growth in MB, on a busy machine |
| --- | --- |
| the C library's | 1,171, 1,256, 1,274, 1,312 |
| the same, told to return large blocks at once | 961, 972, 981, 985 |
| the program's | 1,041, 1,046, 1,048, 1,055, 1,060, 1,066 |

**Fix.** The test uses the program's allocator. Its load and its limit are the same. The witness did not change, so there is no cost.

**Test.** That one, in `crates/network/tests/slow_readers.rs`.
>>>>>>> main
