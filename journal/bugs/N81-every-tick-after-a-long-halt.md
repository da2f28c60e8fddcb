# N81: after a long halt, a TypeScript client that wants every tick lags behind

**Open.** No answer is wrong, and it catches up by itself. A client without `everyTick` skips.

**How it showed.** In the plot `an_old_mark_tells` of `audit/users`, with the seed 800153, the world halted for 11 minutes. A client with `everyTick` then went through about 28 ticks a second on busy cores,
so it was behind a healthy world for 40 s, and one `act` took as long.

**Cause.** By reading: it checks each tick's certificate as the tick comes, and a pairing in JavaScript costs more than all the rest. Fates come in the order of the ticks.

**What was tried.** Nothing was built. One certificate would prove a whole run of ticks by their chain of hashes, but the client would have to hold the run back unproved, and name no signers for most of it.

**Tests.** "a client that wants every tick checks few certificates of those that a halt left overdue" in `web/test/client.test.ts` is expected to fail.
