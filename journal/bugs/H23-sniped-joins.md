# H23: one witness could keep every newcomer out, or fill all slots

**Fixed.**

**How it showed.** By reading. A witness sees each join in its peers' lanes, and could send its own for the same id. Its lane may also carry 64 joins a tick, which fill a million slots in 2.6 hours.

**Cause.** Any lane could carry a join for any id, and whichever join applies first has it.

**Fix.** The first quarter of the slots, and at least 256, stay common. Each of the rest belongs to one seat, and voters refuse a cut in which another lane carries a join for it.
That seat's door lets in one key at a time for such a slot, or the cheat could race the join there as a player.
Clients draw in turn from the common slots and from those of a door, each time the next. They sign another join only when the last is proved to have expired or lost its slot, so no key gets two citizens.
No action's bytes and no tick's result change, so this is no new version of the rules. A cut that is already final is not judged again, and a lane does not resume behind a join that an older build let in.

**Cost.** One witness of 64 can still take 26% of the slots, and 21 can take half. A world of up to 256 slots is not protected, and one address can fill that anyway.
A join for a door's own slot cannot go elsewhere, so a door that dies, refuses or cheats costs the newcomer 10 ticks, and after eight such doors `join` gives up.
The slots of a dead seat wait for its return or its successor. An older client finds the right door for three ids in four only by trying doors in turn. All witnesses must be upgraded together.

**Attack.** A second reader let two lanes of seven carry joins for others' slots in the simulator, with a restart and a leader's death: no tick was late. With real processes the common slots were filled and a witness was killed,
and all three clients still joined through nginx, within 1.2 s. Hand-overs, upgrades and a stop in mid-join were only read. Nothing broke.

**Tests.** `a_witness_that_copies_the_ids_of_joins_keeps_no_newcomer_out_and_fills_no_other_lane_s_slots` in `crates/ordering/src/cuts/tests.rs` replaces a test of the executor, which knows no lanes.
`a_slot_of_one_lane_is_kept_for_the_first_key_for_as_long_as_its_join_may_apply` tests the door.
Each of the three clients has a test that begins `a newcomer gets in though a witness takes every id first`, with real witnesses.
