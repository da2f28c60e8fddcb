# T12: `a_day_under_load` fails

**Open.**

**How it showed.** The test is ignored by default, and takes 45 minutes. Its players skipped ticks, which it forbids. Memory and disk were flat for all 144,000 ticks.

**Cause.** Not traced. The test's ticks last 15 ms, and a client that falls 16 ticks behind may skip, so a stall of a quarter of a second should be enough.

**What was tried.** Nothing yet.

**Tests.** `a_day_under_load` in `crates/hollowmere/tests/disks/age.rs` is expected to fail.
