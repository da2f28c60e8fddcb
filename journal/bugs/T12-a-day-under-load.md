# T12: `a_day_under_load` failed

**Fixed.** The test was wrong.

**How it showed.** The test is ignored by default, and takes 45 minutes. Its players skipped ticks, which it forbids. Memory and disk were flat for all 144,000 ticks.

**Cause.** Its players did not ask for every tick, and such a client may skip once it is 16 ticks behind. With the test's ticks of 15 ms, that is a stall of a quarter of a second.

**Fix.** They now ask for every tick. The test still forbids any gap, and holds every hash and fate against a replay. The other tests' players are as they were.

**Cost.** None.

**Tests.** `a_day_under_load` in `crates/hollowmere/tests/disks/age.rs`. It passed with 6,000 ticks, in which its players were stopped for half a second.
