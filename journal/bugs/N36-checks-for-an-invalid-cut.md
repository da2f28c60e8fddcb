# N36: a cheating leader gets more signatures checked than the protocol states

**Partly fixed.** No late tick was shown.

**How it showed.** By reading, and then in a unit test. A leader names 32 full batches in each of 21 cheats' lanes. The voter checked and logged them all, 2.6 caps, and only then refused the cut. The protocol states 2.3 caps for a tick.
With its accomplices' votes, such a leader can do this to 21 honest voters in every tick, and keep its term.

**Cause.** A batch that a proposed cut names was free of every bound. A chain arrives from its head down, and a lane's share is judged only once all of it is there.

**Fix.** Each view's proposal has its own room in each lane, as much as a valid cut can hold. What is fetched for it is counted as it arrives, in any order. Once a lane is over, nothing more is fetched for that view. So no leader uses up what the next one needs.

**What is left.** A valid cut that loses gets its room checked too. If it closes two ticks and cheats hold large shares, that is 1.6 caps, beside what the lanes get checked anyway: 2.46 in the test.
A voter cannot tell this cut from one that will win, and a quorum may need its vote for that one.
Nor does it take a leader. A lane saves up four shares, and 21 lanes with large shares that spend them together get 3.3 caps admitted for checking at once. With the losing cut on top that is 4.9, by arithmetic. They must then save for four ticks again.

**What was tried.** e1322b3c took what a lane had checked already off a proposal's room. The test still showed 2.46 caps, since the lanes' savings paid for the rest. And one cheat that forked its lane cost an honest leader the vote, which `a_forked_lane_costs_an_honest_leader_no_vote` now guards. It was reverted.
Smaller savings were not built: an honest owner has up to three shares in flight, and they come together after a stall.

**Cost.** A voter may now let the view of a cut that is far over its share time out, where it refused the cut.

**Attack.** A second reader only read it: a final cut's batches always have room, and a notarized one needs none.

**Tests.** In `crates/ordering/src/orderer/cheats.rs`: `a_leaders_invalid_cut_gets_no_more_checked_than_the_protocol_states` and `an_invalid_cut_gets_only_its_room_checked_and_takes_none_from_the_next`.
`a_leaders_valid_cut_gets_no_more_checked_than_the_protocol_states` and `nor_do_lanes_that_spend_all_their_savings_together` are expected to fail.
