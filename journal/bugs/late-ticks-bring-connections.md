# A late tick brought a storm of connections

**Fixed, but for the first rival.** Found by a tester (model).

**How it showed.** In a halt of 6 s, 4,000 players opened 3,100 to 4,700 connections a second. At 250,000 players, those whom [relays sent away](relays-do-not-recover-from-a-storm.md) opened 145,000.

**Cause.** Each way in which a try could fail had its own rule. Three rivals followed the first a second apart, a dead one was replaced at once, `not_ready` cost nothing, and a departure allowed eight free probes.

**Fix,** in all three clients.

- Every connection that asks for ticks keeps one *pace*: a few at once, then one after 1.1 s, and then one in 2.2 s. While the own witness talks and only the tick is overdue, one is free. `not_ready` counts twice, and is a sign of an overload.
- Once three witnesses have no newer tick, a rival that answers is kept until the tick is 6 s late.
- First rivals are spread towards the end of their second, since slightly late ticks are the common ones.
- A search after a departure is paid from the budget.

| On pretend clocks | 119c0249 | Now |
| --- | ---: | ---: |
| A tick is 6 s late: connections of 40 players | 141 | at most 80 |
| 21 of 64 die, and the tick comes 1.7 s after its boundary: connections of 1,280 players, in the busiest second and in all | 712; 1,324 | 612; 830 |
| All gateways say `not_ready` for 10 s: the same, of 64 players | 512; 789 | 256; 532 |
| 30 s after two such outages, 64 far players | 574 | 192 |

The 612 are the dead witnesses' own players, and their tries at other dead ones. That is 19,100 for 40,000 players.

**Tests.** The four in `crates/gateway/tests/storms.rs`, each seen failing with the client of 119c0249.

**What failed.** Holding every second rival for 4 s told players behind four relays of one witness too late of a halt, so opinions count by seat. Holding them for 4, 8 and 12 s kept a player on the small side of a split until it skipped ticks, in `twins_on_both_sides_of_a_split_make_no_fork`. Counting `not_ready` twice at a login made one that met four in a row report a halt. A spread of √(1000 × `luck`) made an action at a stale witness wait 3.3 s.

**Cost.** A player leaves a stale witness 130 ms later on average, and no later at worst. Three stale or dead witnesses in a row cost 1 to 3 s more. A far player whose near witness died needs 6 s for each probe.

## What remains

- **If a tick is over 1.95 s late, more than half of all players ask another witness within one second,** and from 2.25 s all do, once. A stale witness must be left within 3 s, and from one connection it looks like a late world.
- While every gateway turns it away, a player still tries about once in 2 s, since it must be back 3 s after a halt. A gateway that wants fewer must answer `Wait`.
