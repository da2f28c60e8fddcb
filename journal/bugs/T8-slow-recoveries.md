# T8: recoveries miss their allowance

**Open.**

**How it showed.** After a pause of a minute a witness signed again in 10.3 s at the peak, and in 22.6 s with full ticks, where 10 s are allowed. Beside a busy file system a start has taken 97 s.

**Cause.** The witness executes every tick that it missed, while more pass. A start waits for the whole file system to be synced.

**What was tried.** Nothing new. [Signing again](../signing-again.md#after-a-pause) weighs the options.

**Tests.** `a_witness_signs_within_its_allowance_after_a_minutes_pause` in `crates/lab/tests/known_issues.rs` is expected to fail.
