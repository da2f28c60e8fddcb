# N21: an error, or a name, was taken for an answer about a file

**Fixed.**

**How it showed.** By reading, and then in tests. `holders` passed over a log file that it could not read, took the log for archived and never tried again. `replay` and `verify` passed over it in silence too.
A witness whose `stopped-by-a-bug` could not be read started, and signed on. A log file that was unreadable for now was removed once the archive had a file with its ticks' *name*, though that was half a copy.
A segment that was in the archive already was not synced before its log file went. One that had vanished counted as held until the next scrub, even after a read had missed it.

**Cause.** Any failed read counted as "there is no such file", and a listing as "the ticks are safe".

**Fix.** Only a file that is not found is passed over. `holders` copies the others, names the unreadable one and tries again, and `replay` and `verify` fail with its name. An unreadable note stops the start.
An unreadable log file goes only on the proof that [a leaver gets](N17-copied-files-unnoticed.md), and a segment that is there already is synced. A read that finds no segment has the archive listed again.

**Cost.** To replay a log folder with a bad sector, that file must be moved aside. A witness with an unreadable log file checks, once, the part of its archive that has no proof.

**Attack.** The changes were only read, and held. The same mistake in the state's checkpoints was real: [an unreadable state was overwritten](N23-unreadable-state-overwritten.md).

**Tests.** `a_copy_of_the_log_passes_over_a_pruned_file_but_tells_of_an_unreadable_one`, `a_note_that_cannot_be_read_stops_the_start_all_the_same`, `a_file_that_stays_unreadable_does_not_go_for_half_a_copy_of_its_ticks`,
`a_copy_is_synced_before_it_counts` and `a_segment_that_a_read_finds_gone_is_a_hole_without_waiting_for_the_scrub`.
