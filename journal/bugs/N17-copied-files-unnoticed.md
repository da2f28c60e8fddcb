# N17: holes in history stayed for minutes, and a leaver could be told that the only sound copy may go

**Fixed.**

**How it showed.** A leaver's archive was copied into that of a running witness, as the guide says. The witness noticed after 565 s, and `holders` waited as long.
Beside 1,000 ticks that nobody had, a successor took over three minutes to fetch the next 55, which every peer had.
Readers of the first fixes then found that a witness told `holders` of files that were half copied, forged, never synced, or overwritten or removed after their check.

**Cause.** Only a start and the scrub had the archive listed again. Where no peer gave a hole's first tick, the witness searched on by halving the hole, at 10 s a step.
The answer to a leaver came from memory: at first from names, and then from a set of checked ticks that never shrank.

**Fix.** While it fills holes, a witness lists their chapters every 10 s or so, and takes in each segment that is intact and certified. When no peer gives a tick, it asks all for the first that they hold.
Each answer to a leaver now comes from a new listing. A segment counts only if the witness wrote it or held it against its certificates, synced it with its folders, and finds its *stamp* unchanged: inode, size and both times in a folder, size and ETag in a bucket.
The check runs beside the scrub, and its stamps are saved in the log folder, one for each full chapter. Damage takes a proof back. Ticks in a log file that is already archived count only by their segment, since that file may go at any time.

**Cost.** The request for history has one new form, with a `count` of 0. A cheat's false word can cost a pass 10 s for each halving of a hole. Any stranger can have the archive listed once a second, at 32,000 files a second at most, and have each file checked once, at 8 MB a second.
An answer may take 2 s. If a listing takes longer, the one before it answers, so in a huge archive the word is up to four listings old. The log folder gains 40 bytes for each chapter, and 48 for each segment of one that is not full.
A `chown`, a hard link or a move to another disk changes stamps, so those files are checked again, as are those of a run's last ten minutes. Rot changes no stamp: only the scrub or a read finds it, as before.

**Attack.** The plot `bad_copies_beside_a_leaver` spoils a checked file in five ways, and `holders` waited each time until enough disks had the tick again. It also showed that [a damaged segment was never mended from the leaver](N22-damaged-segment-never-mended.md).
By reading: a file under `inputs/` is safe from `holders`, since its tick is a hole for every honest witness. Rot that was found is forgotten if the witness is killed before it has mended the file, set it aside or saved its proofs; the next read or scrub finds it again.

**Since then.** Each hand-over voids all proofs, so a holder has read every segment after the leaver's successor was chosen. See [errors are not absence](../errors-and-absence.md).

**Tests.** `a_leaver_is_not_told_of_ticks_whose_proven_segment_was_overwritten_with_half_a_copy`, `a_proven_file_counts_no_more_the_moment_that_it_is_removed_replaced_or_written_to`, `a_copy_is_synced_before_it_counts`,
`a_proof_outlasts_a_restart_unless_its_file_has_changed`, `a_proof_does_not_wait_for_the_scrub`, `no_leaver_is_told_of_copied_ticks_before_they_were_held_against_their_certificates`,
`files_that_are_copied_into_a_hole_count_soon_and_only_once_they_are_whole`, `ticks_that_a_peer_has_do_not_wait_for_older_ones_that_nobody_has`, and the plot `leaver_by_the_guide` of `audit/users`.
