# N88: a trial's host waited for every program's writes, and missed its start

**Fixed.**

**How it showed.** Beside builds on the same disk, `a_fault_from_outside_is_held_against_those_that_it_really_hit` failed with "no witness served its founding record before the start". Holding up each `syncfs` for 13 s made the other test of many machines fail in the same way.

**Cause.** `hollowmere-lab host` synced its whole file system before it started its witness. The time of the start is fixed by then, 12 s ahead in those tests, and on that disk such a sync took up to 98 s.

**Fix.** The host syncs its own records alone. `prepare` still syncs the file system, and nothing is due while it does.

**Cost.** None.

**Attack.** The test traces only the host's first thread. A second reader traced all its threads and its witness: the old program made one `syncfs`, and the new makes none. The test passed 40 times of 40.

**Tests.** `a_host_does_not_wait_for_other_programs_writes_while_its_start_draws_near` in `crates/lab/tests/trial.rs`.
