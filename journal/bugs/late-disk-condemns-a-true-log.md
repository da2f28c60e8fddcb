# A start without the disk of log and state made the true log old

**Fixed.** An independent test of [an earlier fix](unmounted-log-counts-as-lost.md) showed it on real processes. d66bea8a has it too.

**How it showed.** In a halt, a witness that was behind started with its true archive, but without the disk that holds its log and its state. It was lost, signed nothing, and archived the ticks that it fetched.
Back on its true disk it was lost for good, and refused a vouch. The world stayed halted although a quorum had true logs. It took no restore and no false word.

**Cause.** The note that those ticks were only followed went into the wrong state folder. Without it, the archive showed the true log to be old.

**Fix.** The archive gets a note of its own. Each note excuses only the ticks of its own folder, and none that the log had before it began to follow.
The first version had two faults: it [excused an unread archive](note-in-an-unread-archive.md), and failed if the [disks came back one by one](disks-come-back-one-by-one.md).

The note also came after the segment, so a kill or a fault between the two still made the true log old. A lost witness's segment now waits until a fresh look has found its note in the archive.
At first the mending of a damaged segment waited too, while the note waited for the mending. An independent test showed that, and `a_damaged_segment_is_mended_while_new_ones_are_held_back` keeps it out.

**Cost.** A lost witness writes an empty file to its archive whenever it has come further. While it cannot, or another folder is unread, followed ticks stay in its log. Only a log that has filled its disk is archived without the note.

**Tests.** `a_start_without_the_log_and_the_state_does_not_make_the_log_old` in `crates/witness/src/driver/disks/tests/swapped.rs`,
`a_lost_witness_archives_a_followed_tick_only_after_the_note_that_excuses_it` in `mounted.rs` beside it, and `a_note_in_the_archive_excuses_neither_the_state_nor_what_the_lost_log_had` in `crates/witness/src/known.rs`.
