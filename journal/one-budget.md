# One budget for a client's connections

**Decision.** While its witness talks, a client pays every connection from one budget. `busy` is no miss: a door that gives the player a share is kept, and one that lets nothing through is left. In a standing refusal only the newest actions are sent.
**Reason.** Each refusal counted as two misses, so most players moved in an overload, and the oldest actions were sent first. Both made work out of lateness.
**Cost.** A cheat that rations a player keeps it for 24 to 48 s, where it was left within seconds. A door that refuses all is left up to two ticks later.
[client-policy.md](../docs/reference/client-policy.md) has the rules.

## The problem

At twice a processor's capacity, 6df7ebea's players opened 0.2 connections a second each, and 86 to 96% of them moved. Three things did that.
A `busy` refusal was blamed at once. Five reasons for a connection each had a backoff with free tries of its own. And a rival that was told to wait was replaced without any backoff but the one for lost connections.

## How can a client see room?

A cheat can always say `busy`, so the word cannot be believed, and a player must get away from it within about 3 s. But one connection from each of 2,400 players is already four times what a rush of 22 s may cost. So no timer does both: the client needs evidence.

| Evidence | Why not, or why |
| --- | --- |
| The work in a tick, against the cap | A header has neither. Adding them changes every certificate, and doors hold ticks far below the cap on slow machines. |
| The siblings in the receipts' proof, as a count of those who acted | Free, and certified. But it has a few bits a tick, and nothing says what the world could bear. Not built. |
| Ticks that are on time | They are on time in a well-run overload too. |
| Refusals signed by a third of the witnesses | Sound, but a new message with a signature that each refused player must check. Not built. |
| A courier that asks another door | A fair door lets a newcomer in first, so it would always find room. Not built. |
| **The player's own certified receipts** | Chosen. A fair door serves first whoever has gone longest without, so it refuses nobody everything for long. |

So "certified ticks show room" came to mean two things. Ticks with nothing of the player's show that its share lies unused, and the same bytes go to another witness. Ticks without a refusal show room for what was held back.

## One count, three depths

[An earlier single budget](client-policy.md) failed because a halt spent what a censor later needed. Here a reason may draw on the count only down to its own depth, and the troubles that look like an overload have the least.
Five backoffs went. Those for lost connections and for silence stay, since failover must not wait.
The pause is 24 to 48 s, and not the 30 to 60 that was proposed: a test demands that a witness which refuses a third of a player's actions is left within 29 s. Its player has the shortest pause, and others take up to 48 s.

## What failed

All on seven witnesses with real packets and three shared cores, one run each. The rush is that of `box-overload-cores`, under a cap of 3,000.

| Step | What showed |
| --- | --- |
| Shut after 2 refusing ticks, and after 1 behind a shut door | 31 connections a second, and 43 in `box-overload-crowd`. Light players are refused twice running as a rush begins. In a later run, 181 of 424 shut doors were those with one chance. At doors that serve whoever comes first, 719 connections where 6df7ebea had 512. |
| Room after a lull of one tick for each held action | A tenth of all that applied was 3 to 7 s old. A client that has halved its rate meets such lulls all the time. |
| Room after a lull of 10 ticks | Those fell to a third. But a burst of one second then held actions for 6 s: a wait of 10.4 s in `players.rs`. The lull now grows with the spell. |
| Six ticks for every door that still holds an action | An action expired at three flooders in a row. The door after a shut one now gets three. |
| Behind those flooders, last calls still waited for a lull | With the final door, one action expired again, two ticks after its player had found an honest witness. That witness's first receipt now ends the wait. |
| Refusals in a halt counted towards a shut door | After a halt of 90 s, 59 of 120 players moved. |
| A rival for blame also put off the check for sliding behind | A player with a spent budget stayed at two cut-off witnesses for over 8 s. |
| Lateness after a halt waited for the budget | Players stayed 17 ticks behind at a gateway that replayed the halt slowly. Until a tick is timely, that now counts as silence. |
| Two dead gateways passed without a pause, after one that is not ready (3ad20658, reverted) | It spared unlucky players 4 s, but brought all back in a denser herd. One of the ten seeds of [N79](bugs/N79-behind-after-a-halt-beside-the-dead.md) then missed its limit on the wait. Without it all ten pass, but by about a second: a player who meets both dead witnesses in a row can still fail one. |

## What it gains

On pretend clocks, in `gateway/tests/`. These doors serve whoever comes first, except in the last two rows.

| Story | 6df7ebea | Now |
| --- | --- | --- |
| Six times the load for 25 s, 120 players: connections; refusals; actions that expired of 15,635 | 179; 2,614; 5,668 | 6; 1,750; 6,368 |
| 1.8 times the load for 30 s: connections; actions sent | 512; 3,726 | 387; 3,818 |
| Every action is 1.5 s late, 130 players: moves | 426 | 307 |
| The own door is shut and all others are full: connections in a minute | 27 | at most 7 |
| Fair doors, 21 players at four times their share: connections in 23 s | 17 | 0 |

With real packets, on a shared and busy machine, one run each, with the brake as it was just before its last fixes. "Half" has 6df7ebea's client, by `--half-played-by`. Figures are for the rush, a second.

| Workload and seed | Players | In time, of certified | Connections: all; new half; old half | In time: new half; old half | In time afterwards |
| --- | --- | --- | --- | --- | --- |
| `box-overload-cores` under a cap of 3,000, 8101 | all new | 3,012 of 3,421 | 34 | | 98.8% |
| the same | half | 1,972 of 2,954 | 179; 42; 137 | 974; 998 | 98.7% |
| `box-overload-cores`, 8104 | half | 2,422 of 3,823 | 151; 29; 122 | 1,218; 1,204 | 96.9% |
| `box-overload-crowd`, 8102 | all new | 4,030 of 4,479 | 35 | | |
| the same | half | 3,951 of 4,989 | 124; 19; 105 | 2,018; 1,933 | 100%, 10 s later |
| `box-overload-link`, 8103 | half | 2,578 of 2,945 | 34; 8; 26 | 1,284; 1,294 | 100% |

No run had a late tick, broke a promise or stayed collapsed. The new client opens a third to a sixth of the old one's connections, and has as many actions in time. The old one gets more actions applied, all of the surplus late.
**Missed:** the limits of 25 and 10 connections a second, also with new clients alone, and the goodput that the headers ask for in the mixed runs. With half on the old client, the capped run kept only 65% of its goodput.
The warm-up of the mixed `box-overload-link` had 365 connections a second and 88% in time. Both halves opened most of those in the first seconds after their logins, so a storm of logins on a narrow link still brings rivals.

The rules for connections and for actions were not measured apart.
