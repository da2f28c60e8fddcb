# N90: tests that depended on other programs' use of the machine

**Fixed.** The tests were wrong. No assertion or limit has changed.

**How it showed.** Beside builds on the same disk, `a_witness_stops_for_good_if_ordering_panics_…` said "it hangs", and in `a_fault_from_outside_…` two restarted witnesses refused to start for some seconds. Two more causes were found by reading.

**Cause.** The first test's runtime begins with a `syncfs`, which outlasted the test's 30 s. The second took killed witnesses to be gone after 3 s, but one that is killed in a sync keeps its folders until the disk answers. That is inferred, since the witnesses' logs were not kept; holding a folder's lock gave the same failure.
The tests of many machines also tried each TCP port before they claimed it, which could take it from another test's witness, and the test of `meet` let go of its port before using it. And `gateway/liars` ran at the lowest priority, although four of its tests use a real clock: beside one busy loop, a test of 0.2 s took 26 s.

**Fix.** The first test keeps its log in memory, and the second waits until the folders are free. Ports are claimed first, and held. `gateway/liars` runs with the tests on a real clock.

**Cost.** None.

**Attack.** A second reader found no assertion changed, and no wait that could hide a failure: a folder that stays locked still fails the test. That was by reading.

**Tests.** Those named, in `crates/witness/tests/failures.rs`, `crates/lab/tests/trial.rs` and `crates/gateway/tests/liars.rs`.
