# Going back to an old build left a history that could not be replayed

**Fixed.** Found by two independent tests of the operator's tools. No release has it.

**How it showed.** Three of four seats tried the new build and went back to d66bea8a. Later the fourth upgraded first, or the three removed it. Every seat had then given its word, so new builds switch the counting in that tick, but the old quorum certified it without the switch. `replay` called the tick bad for good.
Reading showed a third form. A quorum that goes back after the switch counts the first way on a corrected state, and the first vote on which the two differ cannot be replayed.

**Cause.** A seat's word that it has the [corrected counting](../counting.md) outlives its build.

**Fix.**

- The certificate decides whether a tick has switched. A tick that switches also yields what old builds compute, and witnesses, followers and `replay` take that result if it is the certified one. No new build previews or signs it. Inside a run of rescued ticks, the next certified hash decides.
- A witness gives its word only while every seat that has given one is linked to it with a new build, which avoids a split vote. If old builds have passed the switch, it gives its word again under the same condition. `status` names the seats that it waits for.
- Once a node has a corrected state, it raises the format in its log's label. Both releases refuse to start on that.

Since 6df7ebea a node raises the format at its first start, before it gives any word, and has no link with the older builds. That replaced the second and third rules.

The second rule alone was the first fix. It missed the switch in an epoch's first tick, and no rule on words can cover a word that is still on its way.
Accepting old builds' results after the switch too was rejected: `replay` would then pass any removal that the corrected counting forbids.

**Cost.** The tick of the switch is executed twice. A seat that has upgraded and is down holds the switch up, like one that has not upgraded.
An old build still starts on an empty log. In a corrected world it is a bad build like any other, and a quorum of those can certify a wrong hash.

**Tests.** `ticks_that_old_builds_certified_without_the_switch_of_counting_replay`, `a_replica_follows_old_builds_past_the_switch_of_counting`,
and the end of `a_released_world_gets_the_corrected_counting_once_its_last_seat_has_upgraded`.
The tests have no old build, so only a trial with d66bea8a showed the repeated word and the refusal.
