# N74: on far links, a bare quorum can miss its allowance after a short split

**Fixed.** A bare quorum repeats its open votes every 600 ms, once no view has become final for 1.5 s.

**How it showed.** In the seed 8100678 two witnesses of seven are cut off, on round trips of 892 ms, and the other five are split for 0.54 s. They signed again 10.014 s after the heal, where 10 are allowed.
On round trips of 950 ms it takes up to 10.5 s.

**Cause.** The split dropped the votes of the views that were under way, and a bare quorum needs every one. All five still heard their leader and nobody dissented, so they waited for the longest deadline that there is:
14.6 hops from the tick's boundary, and the 2 s that [T5](T5-lost-packets.md) gives a bare quorum. That ended 7.4 s after the heal. The next term began with a draw, and took 2.6 s to its first signature.

**What was tried.** To shorten those waits would bring back the late ticks of T5. At 0255d9a4 votes were sent again while their view stays open, and the test passes. That commit [was taken out](../cost-of-a-peer.md#what-was-taken-out-again) for its other rules. The repeats alone pass all 30 seeds.
They are limited to a bare quorum, since only that waits the extra 2 s, and since a quiet world is often an overloaded one, to which every message adds.

**Tests.** `a_bare_quorum_on_far_links_signs_within_its_allowance_after_a_short_split` in `crates/lab/tests/known_issues.rs` failed before.
