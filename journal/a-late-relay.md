# A late relay keeps its streams, and takes fewer new ones

**Decision.** A relay's requests for ticks overlap. One that falls behind goes on serving the streams that it has, puts hellos in line, and sheds streams only slowly. Its intake follows its feed's lag.
**Reason.** A goodbye to 6,000 streams cost far more than the late ticks did: each dialled, logged in and fetched what it had missed, [which put the next relay behind](bugs/relays-do-not-recover-from-a-storm.md).
**The price:** players at a relay that stays behind get late ticks until their clients leave, or for up to 30 s.

## Figures

Simulated, with 4 witnesses, a relay each, 120 players and 40 spectators. The simulator has no packets, so it shows the loop's parts and not the storm.

| | | Goodbyes | Players' connections | In time | The wait's p99, ms |
| --- | --- | ---: | ---: | ---: | ---: |
| All relays stop for 4 s | 119c0249 | 159 | 935 | 44% | 6,776 |
| | now | 0 | 332 | 63% | 5,019 |
| The feed's round trip is 800 ms | 119c0249 | 151 | 3,422 | nobody was served | |
| | now | 0 | 382 | 77% | 2,144 |

The last two columns are of the 10 s around the stop, and of the last 14 s of the slow feed.
With the 4,800 players of `relay-pause`, the simulated stop moved all of them before and 13 now, and 35% and 52% of the actions around it were in time.
338 seeds with relays and up to 10 witnesses passed, from 2000000000000100 on. Five had the known late ticks on slow links.

[`relay-pause`](../bench/workloads/relay-pause.toml) ran with real packets on a machine with three to five times as many busy threads as cores. Both programs were late from the first second, with 0.1% and 2.5% in time at the end, and both broke the limit on fates. Relays got a fifth of a core, so those runs say nothing about the fix.
The second did show that a witness's call waits at the relay's public port.

## Options

None on the right was built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is a tick asked for? | When the certificate before it comes. The tick then exists or is the next, so only one request ever waits at the witness. | By the clock: in a halt, 16 requests would wait for a witness's two turns. A feed that the witness pushes: a new protocol, and a list of ids at both ends. |
| What does an early request build on? | The ids that the one before named. If the witness has left some out, that one tick is asked for again. | No base, which sends every row and sibling. |
| What is a hello told? | To wait in line. A line of 5,000 opens 700 connections a second, and its waiters learn their fates. | `not_ready`, after which 6,000 opened 2,300 a second. |
| When does a relay give up? | After 50 unanswered questions. | After so many seconds, which its own stall would use up. |
| Are handshakes limited? | No. In the night a relay caught up while they went on, and stalled when it took streams. | Accepting slowly: the kernel answers anyway, and its queue would hand out connections that their clients had given up. A reset: the client learns no time to return. |

## What remains

- The hellos that a late relay takes go to whoever comes first, and not by the line's order.
- Ticks that have left the witness's memory come without entities, so after a stall of over 4 s in a large world each stream still needs history, and then whole scenes.
- A witness's call still needs one of the relay's open files, and a turn among its messages.
