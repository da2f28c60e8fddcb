# A reopening beside a hand-over is slow, and can need a second one

**Open.** A second reader found no fork in any of these. None has a test that is expected to fail.

- A reopening gives the next epoch no generation. After wipes at a hand-over's switch the world resumed only after two reopenings, in 24 to 29 s. All four such simulations had late ticks, and two missed a witness's allowance.
- A witness that is down across a whole hand-over after a reopening counts as lost until it rejoins, since `is_whole_before` looks only at the first generation's log. This was only read.
- A start on a log folder that is empty for the moment, and that learns of a reopening, makes the true disk count as old. This was only read.
- An earlier epoch's reopening, shown late, ends a signer's stop. This was only read.

## No common draft

`a_wiped_leaver_retires_and_a_successor_that_is_wiped_in_a_halt_can_end_it` in `crates/hollowmere/tests/operators/succession.rs` failed once in the whole suite at a7d7296e, and had passed at c5e73613. It is unchanged.
The seat changed hands at tick 216, and the world halted at 220. The wiped newcomer downloaded tick 220, logged that it was filling history from 1 to 92, and stopped, as did both others.
For three minutes `reopen draft` then gave the three no common draft whose base all of them held. Each of them did give a draft.
Of 20 further runs, one had not ended after twice the usual time. We caught none in the act.

By reading, the likely cause is a kill between a cut's finality and the attestations. The other two have then attested tick 221, which becomes the base, and the wiped witness does not count as its holder, as the test demands.
Whether approving that draft would resume the world is unknown. Notices have been kept by key since 8bfcef7e, which is the other suspect.
