# N51: a client skipped ticks although it was fewer than 16 behind

**Fixed.**

**How it showed.** In the plot `nemesis4` of `audit/users`, with the seed 280137, `hollowmere watch` showed tick 240 after tick 229, just after a halt. The clients promise to skip only when they are 16 ticks behind.

**Cause.** Whether a stream may skip goes by that stream's own next tick. A client with two links takes each tick from the quicker one, so the slower could be 16 behind, and skip, while the client was not.
The record does not show the links. A test with two of them gives the same short skip in all three clients.

**Fix.** A client closes a link whose skip would cost it fewer than 16 ticks, and goes on with the other.

**Cost.** If the other link has gone meanwhile, the client needs a new connection.

**Attack.** A second reader only read it. A cheat can have an honest link closed by this rule only by bringing the client to within 16 ticks of that link itself.

**Tests.** `a_link_that_lags_makes_no_client_skip_that_the_other_has_kept_close` in `crates/gateway/tests/failover.rs`, and its likes in `web/test/client.test.ts` and `python/tests/test_links.py`.
