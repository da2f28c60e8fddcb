# H24: one witness hung the Rust client, or erased a fate

**Fixed.** No connection can starve the other or the timer, and no `Settled` event is ever dropped.

**How it showed.** A witness sent WebSocket pings at 5 MB/s. `hollowmere act` then ran a core at full load and never ended, although its action had applied
and honest witnesses were named. And a witness that sent over 1,024 refusals during `Player::perform` erased the `Settled` event of any other action.

**Cause.** `Player` always polled its first connection first, and began again whenever that had a frame, so it reached neither the second one nor its timer.
`perform` kept the newest 1,024 events of any kind.

**Fix.** The connections take turns at being first. A ping runs the client's timeouts, as every other frame did, and so does a refusal on a probe,
which had the same gap. `perform` drops only events other than `Settled`, whose number the caller's own actions bound.

**Cost.** None that was measured. The flood still costs processor time until the witness is left.

**Attack.** A message of empty pieces without end, which gives the client no frame at all, was tried in place of pings: the witness is left, and that is now a test too. By reading, a flood of pongs closes a probe.

**Tests.** `a_gateway_that_sends_nothing_but_pings_is_left` and `a_flood_of_refusals_erases_no_fate` in `crates/gateway/tests/liars.rs`. The flood on a probe has no test.
