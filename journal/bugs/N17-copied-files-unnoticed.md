# N17: holes in history stayed for minutes, although the ticks were at hand

**Partly fixed.** A copy that overwrites a segment which a witness has already checked counts unchecked, so `holders` can let the only sound copy go.

**How it showed.** A leaver's archive was copied into that of a running witness, as the guide says. The witness noticed after 565 s, and `holders` waited as long.
Beside 1,000 ticks that nobody had, a successor took over three minutes to fetch the next 55, which every peer had.

**Cause.** Only a start and the scrub had the archive listed again, and the listing also waited for all filling to end.
Where no peer gave a hole's first tick, the witness searched for the first one that they had by halving the hole, at 10 s a step.

**Fix.** While it fills holes, a witness lists the chapters that they touch every 10 s or so. It reads each new segment, and counts it only if it is intact and certified, so half a copy does not tell a leaver that it may go.
The filling stops where such a segment begins. When no peer gives a tick, the witness asks all for the first that they hold, and goes on there. Halving is left for when those words prove false.

**Cost.** The request for history has one new form, with a `count` of 0. A witness with a hole lists its archive's chapters, and those of the hole, six to nine times a minute.
A cheat's false word can cost a pass 10 s for each halving of a hole, and only then are leavers asked.
After each start, a witness that is asked what it holds first checks its whole archive, at the scrub's pace of 8 MB or 1,000 ticks a second. A leaver waits for that, and any stranger can set it off once.

**Attack.** A second reader saw that a copied segment counted by its checksums and not its certificates, and after a listing by its name alone. So `holders` could let the only sound copy go.
A witness now answers only for what this process has archived itself, or has held against its certificates. A third reader found that this proof is of ticks and not of files, and that copies are not synced. To tie it to a file's size and time has not been tried.
The proof also waits for a scrub that is under way, and a restart forgets it, so a large archive can keep a leaver waiting for months more.

**Tests.** `files_that_are_copied_into_a_hole_count_soon_and_only_once_they_are_whole`, `no_leaver_is_told_of_copied_ticks_before_they_were_held_against_their_certificates`, `ticks_that_a_peer_has_do_not_wait_for_older_ones_that_nobody_has`, and the plot `leaver_by_the_guide` of `audit/users`.
`a_leaver_is_not_told_of_ticks_whose_proven_segment_was_overwritten_with_half_a_copy` is expected to fail.
