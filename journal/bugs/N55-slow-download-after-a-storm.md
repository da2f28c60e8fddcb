# N55: after lost messages, a download took up to 22 s to go on

**Fixed.**

**How it showed.** In 4 of 700 fresh storms a witness that the quorum needed was in a download as the storm ended. The world stood still for 12.7 to 22.4 s more, where 10 are allowed. After the first fix one of 1,213 more, with the seed 7400070, still took 19 s.

**Cause.** A round of a download chose its snapshot only from peers that had not failed lately. After lost requests that was nobody, for up to 30 s, although all were naming their snapshots again.
And while nothing is answered, one request for records goes out after each timeout, of up to 6 s. It could go to a peer that had just died, since the dead are trusted for 20 s.
In the last storm, answers that had been held up for long came at its end. An older request that was lost then counted as overtaken, and was given three times their delay, without the bound of 6 s.
So the copy of the records stood still until that request was dropped, after 30 s, and without them the round could choose no snapshot. The hand-over had no part in it.

**Fix.** If no such peer offers a snapshot, the round chooses among all offers. The request after a timeout goes to a peer that is heard now, if there is one.
After 6 s without any answer the oldest request goes to another peer, whether it was overtaken or not. The last storm now takes 6.4 s.

**Cost.** Beside a cheat, a download from one slow honest source took up to 11 s longer, in six of twelve cases. On a link where answers take over 6 s, one more piece may be asked for twice every 6 s.

**Attack.** A second reader saw the first two unit tests fail without the first fix, and then gave a download two sources: a cheat that names an invented tick at once, and an honest one that takes over a second.
The cheat can now win a round although it has failed before. Every such download still ended (`a_cheat_that_has_failed_does_not_outrun_the_only_honest_source_for_ever`).
A third reader only read the bound of 6 s. An overdue answer still counts when it comes, so a slow link loses no piece by it.

**A cheat could win every round.** A later test tried other delays. With an honest source that was 1,750 ms late, the download had not ended after 550 s, where it takes 22 s alone.
Each new round forgot all offers, and chose after a second, when only the cheat had answered. One against one is no minority, so nothing corrected that.
A round whose tick half of the peers have named, and none has proved, is now followed by one for the other half's tick. That download takes 26 s.
At eight delays from 1 to 2.75 s the cheat costs 3.5 to 11.6 s, which is a round before each true one. The test is `a_cheat_that_answers_first_wins_at_most_every_other_round_against_one_slow_source`.

**Tests.** `a_download_goes_on_soon_after_all_its_requests_were_lost`, `a_download_does_not_wait_for_a_source_that_has_just_died` and `every_download_goes_on_within_ten_seconds_of_a_storms_end` in `crates/lab/tests/storms.rs` play the five storms.
`a_round_begins_although_every_peer_has_failed_lately`, `the_only_request_after_a_timeout_does_not_go_to_a_peer_that_has_just_died` and `an_answer_that_was_held_up_does_not_put_off_the_next_request` do not depend on a schedule.
