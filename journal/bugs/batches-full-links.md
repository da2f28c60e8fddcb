# A rush can halt a world whose links are far slower than their operators said

**Open.** No answer is wrong. A door admits what fills half of the link that it was told of, which is 1 Gbit/s by default.

**How it showed.** Seven simulated witnesses on links of 0.5 Mbit/s certified nothing more after a rush of 1,400 actions a second. On 2 Mbit/s and after 3,600 a second, ticks were still late 10 s later. Both runs were of 45eb8ef.

**Cause.** Not traced. By reading, a request is answered again while its last answer is still queued, and by arithmetic the claims of seven full backlogs alone need 0.8 Mbit/s.

**What was tried.** At 17cceb65 a peer got no more answers until it had echoed a marker behind the last, and a door shut while its batches went unclaimed. The first run halted as before, and the lab's `flood` cheat became too weak for its test. Both rules were removed.
At 0255d9a4 spaced repeats and a limit from the peers' claims ended the halt, but [broke other tests](../cost-of-a-peer.md#what-was-taken-out-again).

**Tests.** `links_that_are_far_slower_than_their_operators_said_recover_from_a_rush` in `crates/lab/tests/overload.rs` is expected to fail.
