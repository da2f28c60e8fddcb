# N-reader1-4: a cheating leader gets more signatures checked than the protocol states

**Open.** No late tick was shown.

**How it showed.** By reading, and then in a unit test. A leader names 32 full batches in each of 21 cheats' lanes. The voter checks and logs them all, 2.6 caps, and only then refuses the cut. The protocol states 2.3 caps for a tick.
With its accomplices' votes, such a leader can do this to 21 honest voters in every tick, and keep its term. That is up to 45 MB a tick for each, which goes after 8 ticks.

**Cause.** A batch that a proposed cut names is free of its lane's allowance and rations. A chain arrives from its head down, and a lane's share is judged only once all of it is there.

**What was tried.** Two ways were thought through, and neither was built. To stop a fetch once it passes the lane's room still leaves 1.6 caps for a cut of two ticks, beside what the lanes get checked anyway.
To charge named batches to the lane would let one cheating leader use up what the next honest one's cut needs.

**Cost.** None.

**Tests.** `a_leaders_invalid_cut_gets_no_more_checked_than_the_protocol_states` in `crates/ordering/src/orderer/cheats.rs` is expected to fail.
