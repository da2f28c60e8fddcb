# A full world queues

**Decision.** Only a hello asks for a place. A newcomer at a full gateway gets a turn in a line that holds no connections, and a player who resumes passes that line into a reserve.
Nobody loses a place to a newcomer, unless its network holds far more than the newcomer's. [gateway.md](../docs/internals/gateway.md#a-full-gateway) has the rules.
**Reason.** Equal shares by network are right for a rate and wrong for a place. Under them every new connection threw out a player who shared an address, and that player came straight back.
The price is that a few hundred networks can now hold all places of a gateway, where it took 18,000.

## The problem

In `box-full-house` 85,000 players came to gateways that held 72,000. They opened 1.5 million connections, and players who had been playing lost their fates.

A small copy on real processes shows the cause: 4 witnesses with 1,000 connections each, 2,800 players, and 4,700 for 20 s. The witnesses were restarted under a limit of 2,000 open files.
One run each, on a shared machine with modelled links. Both runs have the client of 93ed34e's policy, which knows no line.

| | Players thrown out | Actions never certified | Wait p99 in the rush | Connections |
| --- | --- | --- | --- | --- |
| 93ed34e | 433 | 546 | never | 31,740 |
| 6d85e790 | 0 | 0 | 953 ms | 40,881 |

A tenth of the bots share an address with 199 others, so about 50 of them are at each gateway. Each connection beyond the limit displaced one of those, whether it was a login, a probe or an HTTP request, until every network held one.
The observers share an address too. That they were displaced in the large run is inferred: the small one had no late tick.

## The options

| | |
| --- | --- |
| Waiters keep their connections | Simplest for clients. But the rush has 5,000 waiters for each gateway, and 2,000 files to spare. Not built. |
| A signed ticket | The gateway would keep nothing, and so could not count who has given up. Three clients would have to store it, and released ones could not. Not built. |
| **A turn kept by address and citizen** | No new request, and released clients keep their turn too. A connection every 2 to 8 s for each waiter. |
| A signed pass for those inside | Needs a signature for each login, renewing, and a bound on copies, and a cheating witness could mint them. Not built. |
| The citizen's last action as that proof | Leaves out observers and idle players, and anybody can follow any citizen. Not built. |
| **Believe `resume`** | A changed client passes the line while the reserve lasts. One network gets no more by that than its share. |

Telling players who act from streams that only watch would not raise the attacker's price, since one address may create hundreds of citizens.

## Wrong guesses

- **The line's pace is that of its admissions.** They lag seconds behind the places that come free, so a young line promised 41 s to somebody who waited 2. The pace is now that of the places.
  With ten leaving and twenty coming each second, every first estimate is within a quarter of the wait and 3 s (`gateway/tests/places.rs`).
- **Among equals the newest connection should lose.** With 560 files left for HTTP, browsers' idle connections would then shut out the players who reconnect. The quietest loses now.

## Three more feedbacks

In `box-city` gateways mostly proved old ticks, and observers saw ticks 30 s late. These causes were found by reading, and none was measured by itself.
With the first two removed, `box-city` still collapsed on a full machine without IFMA. Citizens who have fallen out of memory still need history, which rebuilds a whole tick for one proof.

- 15,000 streams that have fallen out of memory need 25,000 old ticks a second to stay level, and the budget was 20,000. It is now three times what all streams need.
- 256 MB are 17 kB for each of 15,000 streams. Beyond that a gateway cut off players whose updates waited, and each came back for whole scenes. The default is now 32 kB a stream.
- An observer who fell behind waited for those rebuilt ticks too, only for their certificates. A gateway now keeps the last 1,024 certificates, with a budget of their own.
