# Behind a sentry a full lane is not shared

**Open.** A sentry forwards actions without their origins, and drops its witness's refusals. The fix is to send them as a relay does, which changes the sentry's protocol. Found by a tester (model).

**How to show it.** Found a world with a low cap. Let 40 players on 40 networks act 0.4 times a second, beside 40 citizens at one address that act 6 times a second. At a sentry, 31% of the modest players' actions applied, and nobody heard `busy`. At the witness, 82% applied, and about 4,400 were refused.

**Cause.** The sentry's own door admits everything (`crates/hollowmere/src/follower.rs`). By reading, every follower does the same.

**No test.** It has been shown only as shares of a load on real processes, which a busy machine would change.
