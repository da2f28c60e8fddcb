# T10: after a hand-over, honest answers counted as false, and advice was stale

**Fixed.** A certificate from beyond the known hand-overs is unproved, and not false.

**How it showed.** After a hand-over, wiped witnesses logged 14 to 21 `false_answers` for a download from honest peers, who were then put last for 600 s.
The `hollowmere verify tick.json` of `docs/playing.md` failed in any world that had had a hand-over. A witness went on recommending a leaver's URL until it restarted.

**Cause.** A wiped node asks for a snapshot and for the chain side by side, and blamed the peer for every certificate that did not verify. The fetcher of history did the same.
The guide's command lacked `--handovers`. The list of gateways was made once, at the start.

**Fix.** An answer whose certificate names an epoch beyond the known chain counts as no answer: the peer is passed over for a while, and has committed no offence.
The guide fetches the chain. `/v1/status` leaves out the URL of a witness whose last tick has passed.

**Cost.** A cheat can avoid the penalty for a false piece by naming a later epoch. It then gains what silence gains.

**Attack.** A second reader only read the fix, and found no way for a cheat to gain more by a later epoch than by silence.

**Tests.** `a_snapshot_from_beyond_the_known_hand_overs_is_not_a_false_answer` in `crates/witness`, `a_tick_from_beyond_the_known_hand_overs_is_not_a_lie` in `crates/history`,
and `after_a_hand_over_the_players_guide_works_and_nobody_recommends_the_leaver` in `crates/hollowmere/tests/operators/succession.rs`.
