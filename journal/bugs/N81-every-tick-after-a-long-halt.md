# N81: after a long halt, a TypeScript client that wants every tick lags behind

**Fixed.** One certificate proves a run of up to 128 old ticks, by their chain of hashes (`web/src/client/run.ts`).

**How it showed.** In the plot `an_old_mark_tells` of `audit/users`, with the seed 800153, the world halted for 11 minutes. A client with `everyTick` then went through about 28 ticks a second on busy cores,
so it was behind a healthy world for 40 s, and one `act` took as long.

**Cause.** By reading: it checks each tick's certificate as the tick comes, and a pairing in JavaScript costs more than all the rest. Fates come in the order of the ticks.

**Cost.** A tick that is over 4 s old is held back for up to 30 ms, and names no signers unless it ends its run. The halt of 11 minutes was not played again, so the gain is counted in pairings and not timed.

**Tests.** "a client that wants every tick checks few certificates of those that a halt left overdue" and "no forged tick hides in such a run" in `web/test/client.test.ts`.
