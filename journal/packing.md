# Packing the archive

**Decision.** A pack stores each key and each *shape* of action once, with no compressor: 78 to 81 bytes an action, from 146. A busy witness packs straight from its log.
Everything else is written plain, and packed once its chapter is over, by the code that also converts the archives of 93ed34e.
**Reason.** Seats must compute the same bytes for years, which zstd does not promise, and one tick must be readable alone. Signatures are 64 of the 81 bytes, so little is left.
**Cost.** The aim was that archiving costs a witness less than before. That holds for disk bytes, and is **missed** for processor time and memory.

## The form

The first rows are a prototype's, on 720,000 actions of 4,000 bots. The last two are the shipped form on other histories, so they compare only roughly.

| Form | Bytes an action | Why not |
| --- | ---: | --- |
| As in the log | 146.7 | |
| zstd 3 on each tick; zstd 9 on 100 ticks | 107.7; 80.8 | not canonical, and the second takes 4.8 µs and cannot give one tick |
| Columns and masks for zero bytes, with a key table for each tick; for 100 ticks | 110.3; 84.6 | the table took only 0.8 bytes there. It would take 1.9 with 100,000 players in 256 MiB, which passes 85 |
| The same, and zstd 3 on each tick | 75.2 | not canonical |
| **Shapes**, from four witness processes with 8,000 bots, in a pack of 90 ticks | **78.2** | |
| **Shapes**, with 100,000 bots and no network, in packs of 24 ticks | **81.0 to 81.2** | |

A shape holds the lengths, first bytes and zero masks of a verb and its outcome. Its number replaces about seven bytes. Bots speak stock phrases, so people will pack worse.
With a new key for each action, packing saves about a fifth (by arithmetic). An entropy coder of our own was not built: it could save at most 17 bytes, and every decoder would need it.

The key table decides a pack's length. A fixed 256 MiB would make small worlds hold 140 MB for nothing, and one pack for each log file would give about 100 bytes an action at the target (by arithmetic).
So a pack ends once it has ten actions for each key. A mask covers only 64 bytes, so that no shape can make a short entry unpack to a huge one.

## Segments are not canonical packs

Canonical cuts would have all 64 witnesses write 87 MB in the same tick, and would let one hole block a chapter. So each witness cuts its segments where it likes, and its first one short at random.
Sharing makes the canonical pack again from verified ticks, which it must read anyway. A segment's entries keep each frame's old checksum, which makes the round trip exact and cheap to test.

Packing only past chapters would have been simpler, but reads and writes each action once more. A key file that several small segments share would keep writes small, but then no file could be copied or mended alone. Neither was built.
What is given up: damage in a pack's tables, 4% of its bytes, can cost all of its ticks at that witness, until peers give them back.

## What it costs

`measure FOLDER 121 45000 1`, packed and plain in turn, at about four times the world's pace, on 3 cores of a busy virtual machine whose disk others used. The times include writing the log.

| | Plain | Packed |
| --- | --- | --- |
| Bytes an action, written to the archive and read back | 146 | 81 |
| Nanoseconds an action: own + the kernel's | 154 + 345, 161 + 264, 198 + 356 | 462 + 183, 483 + 420, 503 + 475 |
| An append's p99, ms | 32, 48, 81 | 30, 81, 58 |
| The worst append, ms | 40, 89, 188 | 43, 280, 69 |
| An old tick's receipts at the median, ms | 108, 86, 108 | 95, 112, 96 |
| The most that the log was seen to hold, MB | 112 | 231 |

So packing adds 0.3 µs an action, or 2 to 4% of a core at 75,000 a second, and 87 MB of memory. In a profile, three fifths of that were packing, and the rest unpacking and hashing again. That test stays, since the log's copy is deleted on it.
The players' wait was not compared with and without packing.

A wrong guess: that packing would be the largest new cost. At first the kernel spent 30% of all time on clearing pages, twice the packer's own share, and a pack was read back into one buffer of 87 MB. Files are now compared a MiB at a time.
The kernel's time was 492 ns before that, in one run, so the gain is within the noise; the saved memory is certain.

## Making it cheaper

Packing and its round trip alone, for two packs of 24 ticks with 45,000 actions of 100,000 bots, in turn on one core of a virtual machine whose other 31 were compiling. Each figure is the median of a run's last five packs, in ns an action.

| | Packing | Round trip |
| --- | --- | --- |
| Before | 177, 175, 190 | 75, 99, 89 |
| Zeros taken out eight bytes at a time, shapes hashed as three numbers, a read ahead in the walk to the outcomes, and the round trip hashed in the cache | 133, 187, 162 | 78, 115, 98 |
| Also keys read ahead 128 at a time, and one map of 8 bytes an entry for new keys in place of two larger ones | **91, 119, 102** | **67, 82, 77** |

The steps within a row were not timed apart. In profiles, the walk fell from 40 ns to 10. Both packs came out the same as before, bit for bit.
A wrong guess: that reading one key ahead for each action would hide its cache miss. The loop has over 500 instructions, so the stall only moved to that read. Misses overlap only where they come together, and a real prefetch would need unsafe code.
The floor is about 60 ns: two hashes of 146 bytes, and moving 230. What is left above it is spread evenly over the loop, and is under 1% of a core at 75,000 actions a second, so we stopped.

`measure FOLDER 97 45000 1` on the same core, in turn:

| ns an action | Plain | Packed, before | Packed, after |
| --- | --- | --- | --- |
| Log and archive, own time | 178, 183, 231 | 515, 469, 419 | 373, 357, 297 |
| The kernel's time | 279, 242, 355 | 359, 467, 176 | 137, 345, 336 |
| An append's p99, ms | 34, 56, 70 | 105, 100, 69 | 14, 50, 98 |

So packing now adds about 0.15 µs an action, or 1% of a core at the target. It is still dearer than not packing. The scrub was not timed: by arithmetic it unpacks three actions for each new one at the target, which is 2% of a core.

**Bursts.** Closing a pack took a core for a tenth of a second at the ticks' own priority, and so did each pack in the scrub, which no trial of under ten minutes ever starts. The scrub also read 87 MB in one call, which fills the disk's queue.
That work now has two threads with a niceness of 10, and a folder gets one MiB at a time, with rests. The lowest priority would leave it 1.5% of a busy core, which is less than it needs.
No gain in the wait is shown for either, since we have only a fast disk. A bucket still gets each pack in one request: pacing that needs multipart uploads, whose remains after a kill cost money.

## Converting

The converter keeps no journal. A segment is *loose* if it is plain or overlaps another, and a kill leaves only overlaps, so the next pass does the same again.
A test restarts from the archive as it was after every write and removal, and again within the second pass. Four processes of 93ed34e were also upgraded after tick 10,000, one of them on MinIO.
Three were killed, during the pack's write or just after it. All ended with one pack, and the three replayed to the same hash as before.

Three hazards were found by reading. A reader may have listed a segment that is then removed, so it lists again. Mending removes a pack on the strength of plain segments, and converting the reverse, so they take turns.
A bucket that refuses to delete would be read for ever, so the pause after a failure doubles.
