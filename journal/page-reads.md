# Reading cold pages

**Decision.** Pages are read 128 at a time through the operating system's cache: one pass of `preadv2` that may not wait, and a second for those that were cold. Neighbours are read as one.
**Reason.** Direct asynchronous reads halve the kernel's time for a cold page, but they make every page cold. Players come back to their pages, and with the cache kept, the disk gave 71 bytes for each action, against 653 with direct reads.
Direct reads saved about 0.25 µs an action while the cache was cold, took longer on the clock, and need `unsafe`. So the goal of 5 µs for a cold page is missed on purpose.

All figures are from 3 cores of a virtual machine with a load average of 25 to 35, whose one virtual disk others used too.

## The kernel alone

10,240 random pages of 2,560 bytes from a file of 3.2 GB, by a small C program. Processor µs a page, in two runs.

| | Cold, 128 at a time | Cold, 16 at a time | The same 128 again |
| --- | --- | --- | --- |
| `fadvise` for each, then `pread`, as in 93ed34e | 15.2, 9.6 | 15.0, 17.5 | 4.4, 3.1 |
| The same without read-ahead | 12.8, 10.7 | 14.2, 15.7 | 3.4, 2.9 |
| One `io_submit` of cached reads that may not wait, then `pread` | 10.6, 12.3 | 13.8, 20.6 | 3.1, 3.6 |
| `io_submit`, direct, aligned to 512 bytes | **4.6, 4.9** | 7.7, 8.2 | 4.5, 5.0 |
| The same, aligned to 4 KiB | 5.3, 6.4 | 8.5, 8.0 | 4.5, 7.0 |

We had guessed that the cost of a cached read lay in telling the virtual disk of each one, and that the third way would be as cheap as the fourth. It gained nothing.
io_uring was not tried, since Docker refuses it by default.

## In the executor

A tenth of the brief's world and load, with the cache emptied every 50 ticks, and 200 ticks a run, in turn. The times are all of `prefetch` for each action: hints, look-ups, reading and hashing, with the C library's allocator.
The code of all three, and the program `reads`, are at `6e89ce9c`.

| | Processor, ns | Clock, ns | Bytes from the disk |
| --- | --- | --- | --- |
| `fadvise`, then `pread` | 2,092; 2,028; 1,761 | 2,731; 2,501; 2,341 | 473 |
| **Two passes of `preadv2`** | 1,716; 1,534; 1,366 | 2,012; 1,693; 1,627 | 473 |
| Direct | 1,653; 1,051; 1,137 | 3,034; 1,944; 2,040 | 653 |
| Two passes, cache kept for 3,000 ticks (one run) | 1,211 | 1,376 | 71 |

The direct run of 3,000 ticks did not end within the 80 s that it was given. The machine's speed drifted by a third between runs, so the first two rows differ by little more than the noise.

## The roofline

A ninth of the actions read a page. Copying one from the cache takes 3 µs here and hashing it 0.35 µs, so the floor is 0.4 µs an action, or 0.6 with direct reads. We are at three times that.
Direct reads would win where memory is so short that the cache holds almost none of the online players' pages, which take 3 to 8 GB for 100,000 of them (inferred).
