# During the notice, a newcomer's sentry took actions and dropped them

**Fixed.**

- **Found by** an independent test of the clients.
- **How it showed.** `POST /v1/actions` at the URL that a hand-over published gave 202, and the action expired. A public newcomer says `not_ready`. The fate was true, and bots that knew other witnesses lost nothing.
- **Cause.** A newcomer has no lane before its first tick. But a follower always took actions, and `Forwarder::send` drops what all sources refuse. Its probe was an empty batch, whose answer could not say so.
- **Fix.** A node that [takes no actions](ready-while-actions-expire.md) answers the probe with one `not_ready`. A follower takes none while no source is up and some source's last word was that. An older follower reads the answer as a source that is down.
- **Cost.** Such a follower probes four times a second. It learns within 2 s, or from the first refusal, that its last source has shut, and an action that it admits meanwhile is left to its player's retry.
- **What is left.** [Rings](followers-in-a-ring.md) needed a second fix. A source of an older release always answers the probe as open.
- **Tests.** `a_newcomers_sentry_takes_no_action_before_the_seat_begins` in `crates/hollowmere/tests/deployments/sentries.rs`, and `a_follower_takes_actions_only_while_a_source_does` in `crates/hollowmere/src/follower.rs`.
