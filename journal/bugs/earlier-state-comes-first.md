# Witnesses took a state from before a hole, though an archive had a later one

**Fixed.** An independent test of [loading archived states](archived-state-beyond-a-hole.md) showed it on real processes.

**How it showed.** All lost their logs and states. The holder of the only state beyond a hole started 8 s after the others. All four stopped at the hole.

**Cause.** Peers were asked for their newest state by a tick beyond their history, and never answered. A witness with an earlier state of its own asked nobody. And once a peer offered any state, the holder never loaded its own.

**Fix.** Peers answer that question. A witness asks before it loads anything, and waits up to ten minutes while a peer has archived a later state than it has.
The holder of the latest waits for nobody, so damaged states cannot make two wait for each other. A witness also loads its own state if that is later than all that peers offer.

**Cost.** If no peer has a state, a cheat can put off the loading of an archived one by ten minutes. A download of a state that history has passed begins with a look at the archive, of at most 2 s.

**A later holder.** A quorum waits only a minute for a holder that is down, and then stopped at the hole for good. Each of its witnesses began a download every 8 s, but chose the state that most peers held, which was its own.
A witness whose history goes on after a hole now prefers any later state, however few hold it. A cheat that names one and serves nothing can prolong such a download by 20 s.

**History that ends at the hole.** An independent test showed that such a witness began no download, if one peer alone was ahead, by under 400 ticks.
No download began while the next tick was out of reach, since that tick may have to be voted for again, and a witness that downloads cannot vote.
But that holds only for the newest 128 ticks, which a reopening can also name as holes. A witness that knows a certificate 128 ticks after its next tick, and has not got that tick for 8 s, now counts as at a hole.
That alone was not enough. The download chose the witness's own state and ended, before the records up to the later one were copied. At a hole it now chooses the later state, and waits while those records come.
While nobody serves a later state, the witness begins a short download every 8 s. A cheat that names a state prolongs each by about 5 s.

**Not chosen.** To count any later certificate would take voters away after a crash everywhere, when the last certified tick must be voted for again.

**Tests.** The first three of archived states in `crates/witness/src/driver/disks/tests/holes.rs`, and the two that call `assert_a_late_state_is_taken` there.
`a_witness_whose_history_ends_at_a_hole_asks_the_one_peer_that_is_beyond_it` has both sides of the bound.
