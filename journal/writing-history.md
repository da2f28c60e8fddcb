# What it costs to keep an action

**Decision.** A record is encoded once into a buffer of its exact size, and is never copied together with others. A folder's segments are written and read back past the page cache.
The log and the archive stay two files, and the read back stays.
**Reason.** Most of the cost was the kernel finding and clearing pages, and not the second write. What is left of that write is too small to be worth a new format.

`cargo run --release -p hollowmere-history --example measure -- FOLDER 101 45000 1`, on 3 cores of a busy virtual machine with ext4, old and new in turn:

| Nanoseconds for an action: own + the kernel's | First | Second | Third |
| --- | --- | --- | --- |
| Before | 288 + 332 | 277 + 391 | 288 + 869 |
| After | **253 + 424** | 215 + 189 | 244 + 184 |

A fourth run of the new code, under `perf`, had 242 + 396. This machine hands free pages back to its host, so a fresh page costs more at some times than at others.
The example appends without a pause, which reuses pages sooner than a witness does. The changes were not timed one by one.

| Option | |
| --- | --- |
| Write the log past the cache too (`RWF_DONTCACHE`) | A script with the log's calls took 171 to 235 ns an action, against 287 to 363. But each append took 1.5 to 3.3 ms longer, and players' recalls and followers would read the newest ticks from the disk. Not taken |
| Make the log file the segment, by a link | One write. But the two may be on different disks, a segment begins with a table, and released programs read only that format |
| Keep the frames in memory until they are archived | Saves one cached read and one hash, and needs a second way of sealing for a restart or a slow archive. Not built |
| No read back | It is what lets a tick leave the log |

The third [was built later](bytes-once.md), and the first was tried again.

Filling holes and the scrub ran at 8 MiB/s, which history outgrows from 57,000 actions a second. They now run at that much above the growth of the newest 16 ticks.
