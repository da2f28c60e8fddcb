# Spreading players

**Decision.** A gateway whose lane demands over 1.4 times the median lane asks just enough of its players to move. It names no other witness. Besides, its places follow from its link and cores.
**Reason.** At `gateway_skew = 0.5` the busiest of 64 witnesses has 4.4 times its share, and its link runs out. The demands are in every final cut, so comparing them needs no new message,
and a third of liars cannot move their median beyond an honest lane's. A witness can only send players away, so lying draws none. [gateway.md](../docs/internals/gateway.md#spreading) has the rules.

## The options

Only the first and the last were built.

| | |
| --- | --- |
| A limit from the link alone | It holds the busiest to 1.6 times its share at the target, but does nothing on larger links, and nothing for players who are already inside. |
| Witnesses publish their load | A cheat says that it is empty, and gets everybody. |
| Compare what the door admitted with the tick's work | A tick counts an action once. Whoever sends the same actions to all honest doors would make them all look crowded. |
| Compare with the mean demand | With 21 dead or claiming nothing, every honest lane is at 1.49 times the mean, and noise would drain players to the cheats. |
| **Compare with the median demand** | Half of the witnesses always have room. |

## Measured

One run each. Nothing ran with 64 real witnesses.

| | The busiest, in shares | Moves |
| --- | --- | --- |
| The gateway's logic with a model of clients: 100,000 players at 64 witnesses (`gateway/tests/places.rs`) | 4.4 to 1.25 | 17,766 |
| The same, evenly spread, beside 21 who claim to carry nothing | | 0 |
| The simulator with real clients: 800 players at 10 (`lab/tests/full_house.rs`) | 3.4 to 1.64 | no tick came over 900 ms after the last |
| Real processes on 3 cores, modelled links: 1,200 players at 7 | 2.9 to 1.45 within 10 s | 238 |

In the last run 239 more players left because their actions were late while all logged in. Small lanes end further from even, since a demand includes headroom of eight times its square root.
A run of 4,000 players at 10 witnesses overloaded the same 3 cores, with 16 late ticks, and says nothing of spreading.

## What is left

- Valid actions that flood an honest lane make its gateway shed players, of whom cheats get their part like any witness with room.
- Only players who send something are asked. A crowd that only watches is bounded by the places alone.
