# How the state lies on disk

Since this was written, a changed page usually gets a [patch](page-patches.md) and keeps its slot. That entry also measures the scattered writes of an old world.

**Problem.** 20 GB must fit a disk of 24 GiB, also while a snapshot is pinned for five minutes. A peak tick rewrites 2,000 pages of 1 to 4 KB
and 18,000 small records. Power may fail at any write, and bits may flip. Nobody ever looks anything up on disk by key: records and
page locations are in memory. The design said "start on fjall", and an earlier spike preferred a slot file for pages with fjall for the rest.

## Five candidates

All were given the same 300 peak ticks on 3 million entities and 4 GB, with a checkpoint every 50 ticks and the first state pinned throughout.
Pages read back were checked against their hashes. The code is `crates/state/examples/layouts.rs` at `11bcaa7`.
One run each, on 8 cores of a machine with a load average of 140: trust the megabytes, and the times to about 2x.

| Layout | MB loaded | MB, peak | Checkpoint p50 | Processor a tick | MB written a tick | Reopen | 2,000 cold reads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fjall, pages inline | 4,181 | 6,466 | 1.1 s | 35.5 ms | 9.9 | 3.0 s | 279 ms |
| fjall, pages separated | 4,194 | 5,503 | 1.1 s | 31.4 ms | 6.6 | 3.7 s | 1,530 ms |
| slots + fjall | 4,145 | 4,839 | 1.0 s | 15.3 ms | 4.9 | 4.3 s | 184 ms |
| slots + one plain file, rewritten each time | 4,096 | 4,563 | 1.5 s | 24.9 ms | 8.3 | 0.8 s | 230 ms |
| **slots + rolling files** | 4,138 | 4,848 | 1.1 s | 15.3 ms | 7.2 | 3.8 s | 265 ms |

Only the last row's reopening includes building both trees. fjall ran with its defaults, two workers and no journal compression.

**Pages belong in slots.** In fjall the same churn cost 1.3 to 2.3 GB of extra disk in three minutes of game time, against 0.7, and twice the processor.

**For the records it is a tie**, and I had expected a clear win. fjall even writes a third less. The plain file is the smallest and simplest, but costs
as much as the state is large, for every checkpoint, even of an idle world. So the choice between fjall and rolling files was made on what the table cannot show:

- fjall opens its own files and runs its own threads. The simulator could not run it, and trials could not cut its power or fill its disk without a
  file system of their own. Rolling files go through the few calls of a `Disk` trait, and a test cuts the power before every single write.
- A flipped bit in a rolling file costs one block of 1,024 ids, and the download that follows fetches just that. With a store that we do not
  control we would have to find out what each of its errors leaves readable, or throw away all page locations and with them 20 GB.

It is not a general key-value store: it has no lookup, no order and no merge. It is about 900 lines with the slots.

## How it works, and why

- **Slots are of any size, with gaps merged**, in grains of 32 bytes. The spike's size classes of 512 bytes wasted 10% of the disk (22.4 GB loaded), and would
  never adapt if pages changed size.
- **Each checkpoint writes what changed, and as much again of the oldest blocks in full.** There is no compaction as an event. A base file with deltas
  would need a rewrite of the whole, and room for two bases, now and then.
- **A checkpoint gets its name only after it is synced.** So a bad checksum always means rot and never a torn write, and falling back to an older
  checkpoint, whose slots may have been used again, is never needed.
- **After any failed write or sync the store refuses to write** until it is opened again. Linux may mark pages clean after a failed sync, so a later sync that succeeds proves nothing.
- **Damage is not an error at a start.** What cannot be read is left out, the root differs, and that is the same case as an old disk.
  One trap: a lost frame brings back an old version of an entity, whose slots may belong to other pages by now. Freeing them later would let good
  pages be overwritten. So overlaps are looked for at every start.

## What went wrong

The first run on real machines showed what no benchmark here had: a checkpoint's 50 to 110 MB/s of scattered writes, synced at once, held up the syncs
of votes on the same disk for seconds. Checkpoints now sync every 512 pages and rest in between (`5ea5005`), and take 12 s at full size.

That left the writes scattered, which is the price of reusing slots, and I judged it bearable. It was not with 64 witnesses on one disk: in `box-peak`, syncs took
40 to 100 ms once checkpoints began. Since `78a7014`, pages go to long gaps or to the file's end while less than a thirty-second of the file is free (for a small file,
half, up to 128 MB), and by best fit only beyond that. The table above is from before it.

That certainly makes the first minutes sequential, and so every benchmark. Whether it lasts depends on whether rewritten pages leave long gaps behind. Nobody has measured
that over hours, and an old world may be back to scattered writes.

## Limits

- The page file never shrinks. It keeps the size that its largest pin gave it.
- Checkpoint files are not scrubbed. Rot in them is found at the next start, or overwritten within 64 checkpoints.
- A witness with a damaged checkpoint serves no snapshot. If that happened to all at once, none could help another, although together they might
  hold everything. The way back would then be a replay of the history from tick 0.
