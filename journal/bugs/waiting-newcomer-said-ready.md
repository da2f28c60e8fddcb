# A newcomer that waited for its election said `ready`

**Fixed.**

- **Found by** an independent test of the votes and clients.
- **How it showed.** From catching up until its acceptance, a newcomer said `ready` and refused every action as `busy`. Its sentry and its followers gave 202, and the actions expired.
- **Cause.** A node without a seat passed for a follower, which forwards actions. A newcomer forwards none. [The earlier fix](newcomers-sentry-drops-actions.md) covered only the notice.
- **Fix.** `Handle::takes_actions` is false for a node that has a key and no seat. A door that is shut and has no room says `not_ready` at once.
- **Cost.** A script that waits for a newcomer's public `ready` now waits until its seat begins.
- **Test.** `a_newcomers_sentry_takes_no_action_before_the_seat_begins` in `crates/hollowmere/tests/deployments/sentries.rs`.
