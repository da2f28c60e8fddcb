# T5: with a bare quorum, lost packets make ticks late

**Open.**

**How it showed.** With 21 of 64 dead and 1% of packets lost, about one change of leader in ten had a late tick. With 5 of 16 dead and 5% lost, a quarter to a half of all ticks are late.

**Cause.** Each witness needs all 43 previews first-hand, so a tick waits for the worst link. And one witness that misses a deadline ends an honest leader's term.
No protocol can end this wholly: a bare quorum needs a packet from each member, and one that TCP loses four times is 3 s late.

**What was tried.** Letting 22 attestations stand in for the previews, and letting a voter wait while nobody dissents, cut the worst tick from 2.9 to 2.2 s in a trial, and left as many runs with a late one. That is not adopted yet.

**Tests.** `lost_packets_make_no_tick_of_a_bare_quorum_late` in `crates/lab/tests/known_issues.rs` is expected to fail.
