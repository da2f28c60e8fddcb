# T11: some tests were eased after a failure, or pass only with their seed

**Open.**

**How it showed.** By reading the history. The tests of a pause in `crates/lab/tests/players.rs` pass with the seed 2, and miss their limits with 3 and 7. The tests of slow machines excuse their whole overload.
One player of `a_witness_that_slows_down_by_degrees_is_left_within_a_minute` got 45 s in place of 30. The seeds 3200238 and 2810939 were made to pass by changing the bots and the simulator's charges.
`four_operators_found_a_world…` fails when its witnesses are starved of processor time, since honest actions then expire. No seed draws the cheats `grind` and `prod`.

**Cause.** In each case the test was changed, or left alone, where the system should have been.

**What was tried.** Nothing yet.

**Tests.** `seeds_draw_the_cheats_that_grind_and_prod` in `crates/lab/tests/known_issues.rs` is expected to fail. So is the test of [T4](T4-expiry-after-a-pause.md), which is the pause with another seed.
