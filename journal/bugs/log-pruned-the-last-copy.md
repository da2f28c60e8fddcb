# The log pruned the last copy of ticks whose segment had vanished

**Fixed.** An independent test of history suspected it. It was then shown on four unchanged processes.

**How it showed.** All four archives lost their first segment while each log still had its ticks. The logs pruned that file 17,000 ticks later, every witness reported `missing_ticks` 0, and `replay` from all disks said "tick 1 is missing".
The first try had waited for the pruning in real time, and ran out of it. A world that is founded 19,000 ticks in the past gets there in a minute.

**Cause.** A log file counted as archived for good once its segment had been read back, which in a quiet world is three hours before it goes.

**Fix.** `prune.rs` is the only place that removes a log file, and reads the file's ticks from the archive just before. If any is gone, rotten or different, the file is archived again. A listing that no longer shows a logged tick does the same at once.
Remembering each segment's stamp would have been cheaper. But rot changes no stamp, and a quiet world packs every segment before its log file goes.

**The same mistake elsewhere.**

| What was removed | On which earlier look | Now |
| --- | --- | --- |
| A segment, when its chapter is packed | a pack that the pass had written minutes before | a new listing must show the packs unchanged |
| A damaged segment, once it is mended | segments that were written before a long wait for peers | a new listing must show all its ticks in other segments |
| A whole chapter or a spare fragment of shared history | pledges up to a day old, and a rehearsal of any age | the seat lists its own fragment anew, and gathers a stripe from the seats |
| A whole chapter at a full archive | its note, read once at the start | [the note is read in every round](full-archive-forgotten.md) |

**What failed on the way.** The new listing made a seat withdraw its pledge whenever a second seat, set up with the same archive, wrote its files again. That second seat now writes nothing.

**Cost.** Each tick is read from the archive, and unpacked, once more. A bucket charges for that, and for one listing for each log file.

**Tests.** `crates/history/tests/history/removals.rs`, and `a_whole_chapter_goes_only_while_its_fragments_are_there`.
