# Patches in place of pages

**Decision.** A changed page keeps its slot and gets one patch, which lives in memory and in checkpoints. It is written whole only when the patch is long, or idle while memory is short.
Checkpoints store records and patches as differences too. All versions of one entity's pages share one array.
**Reason.** An action adds about 25 bytes to a scroll and shifts the rest, and the disk was given about 5 KB for that. Now it gets a third of the bytes in a world's first minutes, and a quarter after two hours.
A read is still one access to the disk, and no hash changes.

## The problem

At 300,000 actions a second, a checkpoint of 30 s of play took 74 s, and pages would have worn a disk by 7 TB a day. An old world is worse than that: once slots are used again, a page of 2.6 KB dirties 1.6 blocks of 4 KiB.

## What each step gains

`crates/state/examples/wear.rs` plays a fortieth of the brief's world and peak, with a snapshot always pinned and all players replaced every 33 minutes. It counts each block of 4 KiB once for each sync.
The counts do not depend on the machine. These are bytes for each action in the third half hour, with a fortieth of the budget for a cap of 104,000. Each row adds to the one before.

| | Checkpoints | Pages | Both | Disk to state |
| --- | --- | --- | --- | --- |
| No patches of any kind | 81 | 502 | 583 | 1.14 |
| Pages get patches of up to 384 bytes | 110 | 124 | 234 | 1.09 |
| Checkpoints hold differences of records and of patches | 68 | 112 | 180 | 1.08 |
| Half as many blocks are rewritten while checkpoints are small | 59 | 111 | 170 | 1.08 |
| Patches of up to 768 bytes; runs from 6 KiB; a sixteenth is left free | 54 | 61 | 115 | 1.11 |
| **The least share that is rewritten counts bytes, not blocks** | 54 | 61 | **115** | 1.11 |
| The same in the first half hour (77 before the last step) | 54 | 17 | 71 | 1.07 |
| The same in the fourth | 58 | 80 | 138 | 1.11 |
| The fourth, with players replaced every 10 minutes | 57 | 120 | 177 | 1.12 |

The first row is the new code with patches turned off, not 93ed34e, whose frames are a little larger and which leaves more of a small file free. With differences of records alone, checkpoints took 56.
**The pages' figure was still rising after two hours**, as the long gaps of a young file are used up. It should end near the 111 of scattered writes (inferred), which makes 0.29 of the first row, or 0.34 with visits of 10 minutes.

| Other ways to choose a slot, with a sixteenth free | Pages |
| --- | --- |
| The longest gap, patches of 384 bytes | 75 |
| The longest gap, patches of 768 bytes | 56 |
| Runs from 12 KiB, else the best fit | 80 |
| Runs from 6 KiB, else the best fit: chosen, since the best fit bounds the file's growth | 61 |

## On a real disk

`hollowmere-lab bench`, at `046db68f`, so before the last step and with the flat engine. "Before" executes and stores as 93ed34e does. **One run each**, on 3 cores that tests were using too, at a load average of 45 to 150.
Bytes are the kernel's count. Trust them and the memory, but not the times.

| | Before | After | Before | After | After |
| --- | --- | --- | --- | --- | --- |
| Entities; state | 250,000; 1.6 GB | the same | 1.25 million; 8 GB | the same | 2 million; 4 GB |
| Actions a tick; ticks | 1,125; 300 | the same | 5,625; 300 | the same | 150,000; 105 |
| Bytes written for each action | 267 | **89** | | 89 | 25 |
| The longest checkpoint of 50 ticks | 1.0 s | 0.3 s | | 1.6 s | **12.3 s** |
| Memory while founding, MB | 213 | 167 | 907; 924 | 637 | 808 |
| Memory after a start, MB | 234 | 162 | | 644 | 817 |
| Memory at its peak, with the bots, MB | 316 | 270 | | 922 | 4,873 |
| Disk to state, with a snapshot pinned | 1.09 | 1.04 | | 1.04 | 1.12 |

Twice the old code did not end its run of 8 GB within the 200 s that we had for it. In the first minutes it writes to the file's end, which is its best case.
The last run did not keep the pace of 600 ms on those cores. The cache was emptied at every checkpoint, so no run leaned on it, but none had a limit on memory.
The world of 8 GB is an eighth of 10 million entities and 64 GB at 75,000 actions a second. Eight times its peak is 7.4 GB (inferred).

## Options that were not built

- **Keep dirty pages in memory and write them rarely.** 100,000 players have 1.2 million pages, or 3 GB, and each is written about nine times in a visit. A patch is that idea at a tenth of the memory, and it is durable.
- **A log of patches on disk.** It would save writing idle pages whole, which is most of what is left. But each cold read would take two accesses, and the log would need cleaning.
- **A compressor with the old page as its dictionary.** Each change would need the slot's bytes as well as the page's. Two lists of copies can be joined without them.

## Memory

A page was an `Arc`, a mutex and a pointer: 104 bytes. Now it is a hash and a location in its entity's array: 40 bytes, and about 160 for each entity that has pages.
Versions are counted only while an entity has more than one, and the array is put back in order when one is left. An entity with a single page costs more than before: about 210 bytes against 170.
Patches take up to 2 KiB for each unit of the cap, in place of most of the 192 MiB of pages that used to wait for a checkpoint.

## What went wrong

- Idle patches were first retired a whole block at a time. The old slots stay taken until the checkpoint ends, so the file of a small world grew by half. Now one checkpoint retires a sixty-fourth of the file at most.
- We expected patches to cut the pages' bytes to a sixteenth, and got a quarter. Most pages are written only a few times in a visit, and then retired.
- We blamed records for the 59 bytes in checkpoints. The changes are only 17: 8.5 for pages, 6.3 for citizens and 2.2 for things. The rest is blocks rewritten in full.
  Each checkpoint took a sixty-fourth of them by count, although citizens' blocks are twenty times the size of others. Counting bytes should have saved 25, and saved 0 to 5. A thirty-second by bytes cost 66 to 71.
  In so small a world one block of citizens is three times a checkpoint's changes, so a large world may gain more (not measured).

## The roofline, and the costs

The changes themselves are 17 bytes an action, so we write 4 to 10 times the floor, where we wrote 34 times.

- A damaged slot now spoils every version of its page, where a rewrite used to heal it by chance. Mending writes the page whole.
- After a lost frame, later differences give nonsense for that block instead of newer records. The root shows it, and the block is downloaded.
- A game that rewrites its pages wholly gains nothing, and pays for a search that gives up after about 800 bytes.
- Where the page file is small beside the cap, patches get only a sixteenth of its size, and more pages are written whole.
