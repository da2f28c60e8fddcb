# N5: a start beyond a notarization that nobody could follow halted the world for good

**Fixed.** The fix of [S2](S2-old-disks-fork.md) had caused it, and it was never released.

**How it showed.** One witness of four was down, and a cheat stopped voting. The cheat answered the returning witness's roll call with a notarization that it had completed in secret, and left.
Three honest witnesses were up and connected, and certified no further tick. So it went too when the witness had got that notarization earlier, and merely restarted.

**Cause.** Voters are one view ahead of their engines, so the view *w* can be notarized while no honest witness has the notarization of *w* - 1. An engine accepts *w* only after that one.
But a start wrote any notarization that a peer showed, or that its own journal held, into the journal as accepted. That witness was then in *w* + 1, and the others in *w* - 1.
An engine votes to nullify only its own view, so neither side had a quorum to end the term.

**Fix.** The missing invariant is that all honest witnesses can come to accept whatever one of them has. An answer now shows the parent's notarization too, and the witness adopts and repeats both.
Those who voted for *w* had accepted *w* - 2, so the chain is then whole. An answer with a newer notarization in mid-term that lacks its parent's does not count, as if the peer were silent.
From its own journal a start takes only what the engine had accepted.

**Cost.** `RollCallAnswer` has one more field, and an answer may cost one more check of a quorum.
A witness that lost its log, and was shown its own vote to finalize, still adopts that view's notarization alone. It had the parent's before, and counts among the faulty ones.

**Attack.** A second reader found no way back to S2's fork, and no new halt. 192 simulated worlds of four kept every promise: 96 with `orphan` and further kills or power cuts around the adoption,
and 96 with `orphan` or `strand` and a disk that was put back. Larger committees and hand-overs were not tried.

**Tests.** The frozen workloads `a-roll-call-is-shown-a-notarization-without-its-parents` and `a-restart-finds-a-notarization-without-its-parents` halt without the fix.
In `a-roll-call-is-shown-two-secret-notarizations` the cheat shows both. Seeds from 1,000 on draw the cheat `orphan`.
