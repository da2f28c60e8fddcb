# Logins wait at a growth whose newcomers have just rebooted

**Fixed,** but for newcomers that are down at the switch itself. A review of the documents found that they promise a growth that players do not notice, and also let logins wait.

**How it shows.** A simulated world grew from 4 seats to 9, on round trips of 200 ms. With no fault, the slowest login took 202 ms, in the notice and at the switch alike.
When all five newcomers had rebooted in the last minute of the notice, it took 1,393 ms. That world had the first counting. Streams went on.

**Cause.** Only a sure witness answers a probe, and a lease takes a quorum of answers. An unsure newcomer could have signed ticks that it has forgotten.

**What was tried.** A newcomer that restarts [proves that its epoch has not begun](reboot-across-a-switch.md), and is then sure. That cannot help one that is down at the switch. In 6df7ebea it did not help in the last 128 ticks of an older world either.
To let the unsure answer would give up the lease's promise, so that was not built.

**Tests.** `logins_do_not_wait_at_a_growth`, in `crates/lab/tests/succession.rs`. `logins_do_not_wait_at_a_growth_whose_newcomers_have_just_rebooted` passes too. What is left has no test.
