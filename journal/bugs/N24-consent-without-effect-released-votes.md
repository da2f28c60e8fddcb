# N24: a consent that had no effect let held votes leave

**Fixed.** There are [no consents any more](../restarts.md).

**How it showed.** A reader saw that `hollowmere consent --without NAME` ended the wait of [held votes](../../docs/internals/restarts.md#seconding) even where `status` said "to no effect".
In a simulation, three restored witnesses of seven then nullified a view that they had voted to finalize, and two cuts became final. Nobody cheated.

**Cause.** The votes were released when the consent arrived, before anything had judged it. Every other use of a consent asks whether it has effect.

**Fix.** So does this one. While votes are held, no sure peers are left to stand in for the tick, and no mark does.

**Cost.** Such a consent needs `--newest-tick`, as the guide's step has it. With a true tick it can still make a second cut final in a view that was open, which is the risk that it takes:
the absent witnesses that hold the first cut then stop, as at any fork.

**Attack.** A second reader only read it, and found no other way to release held votes without a named tick. The unit test asks for more than before.

**Tests.** `a_consent_that_has_no_effect_lets_no_held_vote_leave` in `crates/lab/tests/lost_disks.rs`, and `beside_an_absent_witness_its_votes_wait_…` in `crates/ordering/src/admission.rs`.
