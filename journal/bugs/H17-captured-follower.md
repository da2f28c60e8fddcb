# H17: one restart of its source handed a follower to a cheat

**Fixed.** A stand-in is judged by what the follower gains, and makes way when the source is back.

**How it showed.** A seat had gone to a cheat whose public port said "ready" and served nothing. A follower named one honest witness, which restarted once.
A minute later that witness was signing at tick 896, and the follower said `no_quorum` at tick 245.

**Cause.** A follower puts a newcomer's URL in the place of a source that is not ready, since the source may have left for good. It left that URL only on the newcomer's own word, and never asked the named source again.

**Fix.** `stand_ins.rs` goes on asking the named source, and returns to it as soon as it is ready. It also gives whoever is asked 10 s, in which the follower must be current, gain on the clock, or download 1 MB.
Otherwise it draws another URL, even if that leaves the named source, whose word then counts for nothing for 60 s.
A follower that names only a cheat, and has learned of no hand-over, knows no other URL. Nothing can help it, and the guide says to name several.

**Cost.** A follower that is too slow to gain on the clock now wanders among the newcomers. A cheat that is drawn costs up to 12 s each time.

**Attack.** A second reader only read the fix, with a halt, a slow cheat and several sources in mind, and ran its test beside the lease of A5. Nothing was found.

**Tests.** `a_newcomer_that_only_says_that_it_is_ready_keeps_no_follower`, in `crates/hollowmere/tests/operators/succession.rs`. Its source first restarts, and then goes for good.
