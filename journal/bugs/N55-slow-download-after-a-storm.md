# N55: after lost messages, a download took up to 22 s to go on

**Partly fixed.** One of 1,213 later storms, with the seed 7400070, still took 19 s. Its download stayed in one round, and why was not traced.

**How it showed.** In 4 of 700 fresh storms a witness that the quorum needed was in a download as the storm ended. The world stood still for 12.7 to 22.4 s more, where 10 are allowed.

**Cause.** A round of a download chose its snapshot only from peers that had not failed lately. After lost requests that was nobody, for up to 30 s, although all were naming their snapshots again.
And while nothing is answered, one request for records goes out after each timeout, of up to 6 s. It could go to a peer that had just died, since the dead are trusted for 20 s.

**Fix.** If no such peer offers a snapshot, the round chooses among all offers. The request after a timeout goes to a peer that is heard now, if there is one.

**Cost.** Beside a cheat, a download from one slow honest source took up to 11 s longer, in six of twelve cases.

**Attack.** A second reader saw both unit tests fail without the fix, and then gave a download two sources: a cheat that names an invented tick at once, and an honest one that takes over a second.
The cheat can now win a round although it has failed before. Every such download still ended (`a_cheat_that_has_failed_does_not_outrun_the_only_honest_source_for_ever`).

**Tests.** `a_download_goes_on_soon_after_all_its_requests_were_lost` and `a_download_does_not_wait_for_a_source_that_has_just_died` in `crates/lab/tests/storms.rs` play the four storms.
`a_round_begins_although_every_peer_has_failed_lately` and `the_only_request_after_a_timeout_does_not_go_to_a_peer_that_has_just_died` do not depend on a schedule.
`every_download_goes_on_within_ten_seconds_of_a_storms_end` is expected to fail.
