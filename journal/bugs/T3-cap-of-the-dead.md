# T3: the dead kept the cap high, so a flood made ticks late

**Partly fixed.** Neither the dead nor cheats that do not sign keep the cap high. A third that stops only after a slow machine has fallen behind still makes ticks late, and no rule for the cap can prevent that.

**How it showed.** With a third down and one slow machine in the quorum, a sudden flood made three to five ticks late, by up to 1.3 s. So it did beside two cheats of seven that sign wrong hashes.

**Cause.** A cut keeps a witness's last demand for the whole cap, although the cap must be what a quorum of the signers bears. And a machine that had timed only light ticks asked for the whole cap too.

**Fix.** Each whole report tells what the sender's own machine bears. While peers are silent or catching up, a witness demands no more than a quorum of the rest bear. A machine vouches for half of the cap, or for what its recent ticks have shown.
A peer also counts as absent if it has not attested the last certified tick 280 ms after its certificate, has named another hash for the same inputs since, or is known for false attestations.
The same cuts are valid as before, so logs and frozen histories read as they did.

**What remains.** Take one witness that tells a low figure and falls behind in a flood, while all others sign. Either it is slow and honest, and a third of the others will stop, or it is the only liar. Until they stop, every witness sees the same in both worlds.
In the first, the next certificate needs its whole backlog: 9 ticks were late, the slowest at 6 s. To prevent that, the cap must follow its figure from the start. In the second, one liar then holds the cap at a quarter for ever, which is less than the usual peak.
That would break the promise that a slow third does not lower the cap, which has its own test. Cheats whose false signatures come too late to be checked are the same case.

**What was tried.** 966d7609 let the cap follow the lowest figure from the start. In the unit tests, one machine of seven that tells 400 then lowers a demand of 950 to 400 with everybody there, and liars lower it to nothing. It was reverted, and never run in the simulator.
Nothing was built for the liars beside a late witness. Their figures are those of two slow honest machines beside a dead one, which the cap must follow.

**Cost.** `Holds` has one more field, so builds from before and after do not read each other's whole reports. A quiet world shows half of its cap, and a step in the load gets more only after two or three ticks.
An honest witness that is too late to attest counts as absent for that tick. By reading, a third of liars get no lower than the slowest honest machine, but beside one absentee they can hold the cap at a quarter.
Among 64, a cap amended to half or less stays at its floor while ticks have under about 870 units, since such ticks show too little: a lone busy lane then gets 406.

**Attack.** Only read, and no false abstention found that lasts: an honest peer that executed another proposal counts as absent for a tick or two. But a cheating leader that starves one honest voter may make it the absentee that a third of liars need. No simulated cheat tells a low figure.
In one run of the cheat `dawdle`, which starves voters, only the cheat itself counted as absent. So a test shows only what follows once an honest witness does.

**Tests.** `the_dead_do_not_keep_the_cap_above_what_the_living_bear` and the tests after it in `crates/lab/tests/work.rs`, and `a_witness_abstains_by_a_missing_attestation_or_by_a_false_hash_that_it_takes_back`.
Of those, `nor_do_cheats_who_sign_until_the_slow_machine_has_fallen_behind` is expected to fail.
So is `nor_do_a_third_of_liars_beside_an_honest_witness_that_is_late` in `crates/ordering/src/bearing.rs`.
