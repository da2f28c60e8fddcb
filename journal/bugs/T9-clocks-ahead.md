# T9: after a quorum's clocks were ahead, the world stands still

**Open.**

**How it showed.** Three clocks of four were 90 s ahead and were then set right. Nothing moved for 90 s, and 105 actions expired. Separately, one witness whose clock was an hour ahead sent fresh ticks without surroundings, which fails the audit's `plain` world with the seed 580213.

**Cause.** A quorum certifies the ticks that its clocks call due, and those are final. The lone witness judges a tick's age by its own wall clock.

**What was tried.** Nothing yet. A witness could refuse to follow a jump of its wall clock against the monotonic one.

**Tests.** `the_world_moves_on_once_a_quorums_clocks_are_set_right` in `crates/lab/tests/known_issues.rs` is expected to fail.
