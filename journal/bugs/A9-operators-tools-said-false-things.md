# A9: operators' tools said what was false

**Fixed.** Five commands claimed more than they had checked.

**How it showed.** `verify` exited with 0 on an answer of `/v1/entities` whose record was forged. In a halt, `status` said "signing 4 of 4" and "the world can lose 1 more".
A witness that was started by "A lost disk" without `hollowmere.toml` ran as a follower, and said "all is well". `amend` said "Counted" of a vote that named the version in force, which is void.
`doctor` failed for a newcomer and for a follower that were set up by the guide.

**Cause.** `verify` looked only at the certificate inside a file. `status` counted whoever signed the last saved ticks, which stand still in a halt. `key` has no default, so `witness.key` was ignored.
`amend` compared the version with the build's, and not with the world's. `doctor` knew only witnesses with a seat.

**Fix.** `verify` checks an entity or a page against its proof, says that nothing proves `page_count`, and refuses a file with any other field.
While a node's ticks stand still, a witness counts as signing only if it has signed well past them, and the table says `waits`. The alert `SeatDead` is silent in a halt.
A node refuses to start without `key` beside a `witness.key`, and the guide names the settings. `amend` looks up the schedule with a proof, refuses a void vote, and says when a vote would replace an adopted amendment. `status` lists no void votes.
`doctor` fetches the hand-overs for a newcomer, and checks a follower's sources.

**Cost.** `verify` refuses receipts, scenes and lists of actions, whose certificates it used to pass. A follower cannot share a witness's folder. `amend` waits for about one more tick.

**Attack.** A second reader found three more cases, all mended. In the new phase `unsure`, `status` said "signing 3 of 4" in a halt, and `SeatDead` was not silent.
`verify` passed a forged answer that also held a cheat's evidence against itself. It also passed a hand-over whose `url`, `name` or numbers were not those in its proof.

**Tests.** In `crates/hollowmere/tests/operators/`: `verify_passes_no_answer_that_it_has_not_checked`, `amend_refuses_a_vote_that_could_never_be_adopted`, `the_doctor_examines_a_newcomer_and_a_follower`,
`in_a_halt_the_status_does_not_say_that_all_sign` and `a_witness_that_has_lost_its_settings_does_not_pass_for_a_follower`.
The attack's are `nobody_counts_as_signing_while_witnesses_wait_for_vouches`, a case in `deploy/alerts.test.yml`, and in `crates/hollowmere/tests/replay.rs`
`verify_passes_no_hand_over_that_says_something_else_than_its_proof` and the end of `evidence_convicts_only_the_witness_that_signed_twice`.
