# H10: an archive that hung stopped the witness, at any stranger's request

**Fixed.**

**How it showed.** A segment of the archive was replaced by a pipe, which stands for a dead network mount, and a stranger asked for two old ticks every 10 s.
From 147 s on the witness signed nothing more.

**Cause.** A read was given up after 10 s, but its thread stayed blocked. That pool of threads also syncs votes and executes ticks.

**Fix.** Each read of the archive for a tick is a task that holds one of eight turns until it really ends. The time limit is on the wait for that task.
Sealing, mending and the scrub each make one call at a time and never give it up, so they hold one thread each.
A folder's calls also run on thirteen threads of its own, so that none takes a thread that votes need.

**One segment took all turns.** A later test showed that eight requests for one hung segment kept every sound one from being read. A segment now gets at most four of the eight turns.

**So did two segments,** and twelve peers that asked for one held the four turns of all peers for 10 s each. A segment now gets one turn until a read of it has returned. Once it has been silent for 10 s, further readers are refused at once.
`two_segments_that_hang_keep_no_other_from_being_read` in `crates/history/tests/history/cold.rs` was expected to fail, and passes. It also times a peer beside twelve such readers, who waited 30 s without the refusal.

**Still open.** Eight hung segments hold all eight turns, and no old tick is then read from the archive. So can two that hang in the middle of many reads. Peers have the ticks. Any bound on threads is used up by enough hung files.
`nor_do_eight` is expected to fail.

**Cost.** One segment is read at most four times at once, and the first read after a pause goes alone, which costs a bucket one round trip. If hung reads have piled up over restarts, sealing waits for them too.

**Attack.** The turns belong to one run, so each restart after a disk's error left more threads with an archive that still hung, until none synced the log. The folder's own threads mend that.

**Tests.** `a_segment_that_hangs_keeps_no_other_from_being_read`, `reads_of_an_archive_that_hangs_leave_threads_for_the_log` and `an_archive_that_hangs_across_restarts_leaves_threads_for_the_log`.
