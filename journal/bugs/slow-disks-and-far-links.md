# Slow disks and far links make ticks late

**Open.** No answer is wrong. Found by a trial of [what older fixes left](../residues.md#tried).

**How it shows.** Four simulated witnesses have no fault. If each sync takes 400 ms on average, the slowest tick takes 6 to 11 s. On round trips of 1.5 s it takes 3.8 s. Each was run with five seeds.

**Cause.** Five syncs and several one-way trips lie on a tick's path, one after another. Two guard a vote, and the others a finalization, an attestation and a certificate. Further ones that guarded nothing [are gone](../votes-wait-for-the-disk.md).

**What was tried.** No fix. A witness that votes before its sync can vote twice after a loss of power. A shorter path would be another protocol, and would only move the bound.

**Tests.** `slow_disks_make_no_tick_late` and `far_links_make_no_tick_late` in `crates/lab/tests/known_issues.rs` are expected to fail.
