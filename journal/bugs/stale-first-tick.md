# A cheating gateway could begin a stream with an old tick, and then skip

**Fixed** in all three clients. No fate or receipt was lost, but one gateway's lie cost a player ticks.

**Who found it.** Seed 2000000000000055, one of the first 93 that were run behind relays.

**How it showed.** A relay stalls for 11 s, and holds on to tick 10. A bot logs in there half a second before the stall ends. It is shown tick 10, and 0.4 s later tick 28.

**Cause.** A client takes a first tick that is up to 23 ticks old by its clock, and a stream that is 16 behind may skip. Every hello that resumes spares 24 more ticks, but the first hello knows no tick, and spares none.

| Option | |
| --- | --- |
| An honest relay begins no stream while it is stale | It did not before: it has its witness confirm the first tick. This relay cheats. |
| A gateway spares a new stream's first 24 ticks | Would pass the seed, since the lab's cheat runs the shipped gateway. A real cheat would not care. |
| Refuse a first tick that is 8 ticks old | Trusts the clock more. A client that is 5 s ahead would dial three gateways at each login, and one that is 5 s slow would still skip. |
| Take no skip on the first connection | After a halt nearly every player would reconnect, and ask for its backlog. |
| **Take no skip that proves the first tick old** | chosen |

No tick is certified before its boundary. So if tick 28 comes 0.4 s after tick 10, tick 10 was at least 17 ticks old, and the client needs only a stopwatch to know it. It drops that connection and resumes, which spares 24 ticks.
After a halt or its own sleep, as much time has passed as the skip is long, and the skip is taken. The wall clock counts as a stopwatch too, since the monotonic one stands still in a sleep.

**What remains.** A first tick that is 40 or more ticks old still leads to a skip, which the client reports and whose receipts it recalls. That takes three stale gateways in a row, or a clock that is over 9 s slow.
To fill any gap instead would let them make a client replay days. Clients of 6df7ebea skip as before.

**Tests.** `a_gateway_that_begins_with_an_old_tick_and_then_skips_costs_no_tick` in `gateway/tests/failover.rs`, one in each of the other two clients, and the seed as `regressions/a-stalled-relay-begins-with-an-old-tick-and-then-skips.toml`.
