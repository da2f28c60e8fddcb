# N22: a damaged segment was never mended from a leaver

**Fixed.**

**How it showed.** In the plot `bad_copies_beside_a_leaver` of `audit/users`, the segment with tick 700 was cut short in the archive of each witness that stayed. The leaver ran, and gave that tick to anybody who asked.
Each witness found the damage, and still lacked the tick five minutes later, with `history_missing_ticks` at 0. Where the leaver's file had the same name, the guide's copy, which overwrites nothing, did not help either.

**Cause.** A damaged segment was mended only from peers. Until then its name counted for all its ticks, so they were no hole: nobody asked a leaver for them, or looked for a copy.

**Fix.** What no peer gives of a damaged segment is asked of the public ports, as for a hole. If something still lacks, the sound records are written anew and the file is renamed to `….damaged`.
The rest is then an ordinary hole, and the name is free. Nothing is deleted, since the damaged bytes may be all that is left of a tick.
A file keeps its name if it cannot be read, has changed during the attempt, or has records of an epoch that the witness does not know yet: each of those may be sound.

**Cost.** A gap that nobody can fill takes 20 s to give up, where it took 10 s. The files that are set aside stay until the operator removes them.
A copy that stalls for that long is set aside too, and must be made again. A file that keeps its name still counts as damaged and not as a hole, and only a copy that overwrites it can replace it.

**Attack.** A second reader only read it: setting aside merely renames, and a segment's own name is overwritten only by a whole, certified one.

**Tests.** `a_damaged_segment_that_no_peer_mends_is_mended_from_a_leaver`, `what_a_damaged_segment_lacks_is_a_hole_which_a_copy_that_overwrites_nothing_fills`, `a_segment_that_is_still_being_copied_keeps_its_name`, and the plot.
