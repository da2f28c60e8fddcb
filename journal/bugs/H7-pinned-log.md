# H7: one cheat kept every log from being pruned

**Fixed.**

**How it showed.** One empty batch, given to one witness alone, made its log of lanes grow to 329 MB in 100 s, where the others had 24 MB.
A leader that showed each voter a losing cut now and then (the cheat `pin`) kept all honest logs for ever. At the peak the advised 2 GB are full in 8 minutes.

**Cause.** The log is dropped from its start, and was kept from the oldest batch that is held. A batch that no cut names is held for 512 ticks, and each vote for it starts that time again.

**Fix.** Batches that wait for a cut, and that lie before the oldest cut that is kept, are logged again once that frees four times their size. The log syncs the copies before it removes a segment.
So such batches lengthen the log by at most eight times their own size and one segment, however long they wait.
Copying four batches of a lane in each round was the other choice. Its cost follows the number of batches, which a leader can raise to thousands.

**Cost.** Up to a quarter more writing while cheats leave large batches waiting, in one burst. None otherwise.

**Attack.** By reading, a crash between the copy and the removal leaves the batch twice, and a start takes the later one. But the journal of a witness that did not vote kept the log too: see [H8](H8-full-log-disk.md).

**Tests.** `a_leader_that_shows_a_voter_a_losing_cut_now_and_then_does_not_keep_its_log_for_ever` and `one_empty_batch_that_no_leader_was_given_does_not_keep_the_log_for_minutes`,
and on real processes `one_batch_that_no_cut_names_does_not_keep_the_whole_log`. Seeds from 1,000 on draw `pin`, but they are too light to fill a segment. The checker fails a long phase in which a log keeps growing.
