# How late an action may be

**Decision.** An action may always miss one tick. Beyond that a client works like TCP's timeout: late receipts lengthen its *slack*, each blame doubles it, and it fades once nothing is late.
No slack excuses 7 ticks without a receipt, or 33 ticks of lateness. After a refusal, the rate of sending does not grow while actions still miss their ticks.
**Reason.** A slow leader makes every lane miss a tick, and no honest witness can prevent that. The old rule blamed the first miss, so players moved just when the world was short of time.
**The price** is one more tick at a censor. [client-policy.md](../docs/reference/client-policy.md) has the rules, which replace those for slack and blame in [control-loop.md](control-loop.md).

## The problem

`full-peak` had 25,753 moves without any fault, and all but 137 were in its first 10 s. They were no scattered accidents. For four seconds the *median* wait was 1,400 to 1,500 ms, a tick more than usual, while every tick was on time and nothing was refused.
So nearly all lanes missed their cut at once, which only the leader can cause. Every player who saw that blamed its own witness, opened two connections, and sent two more copies.

Our guess had been that a lane which has been idle has no advice on when to seal. That does not hold up.

| Old client | Wait p99, ms | Moves |
| --- | --- | --- |
| Six earlier starts of `full-peak` and `full-outage`, with lanes just as cold | the median was at most 1,200 in each of the first 12 s | not counted then |
| Five starts with 13 witnesses on real machines | at most 1,330 | 0 |
| Simulated at 1:100: cold lanes | 1,440 in the first second | 0 |
| The same at a round trip of 300 ms, where the first advice is too short | 1,810 in the first second | 0 |
| Warm lanes, and each check takes a random time of up to 60 ms | 1,459 | 3 of 400 players |
| The same with up to 150 ms | 1,777 | 10 |

A lag that varies is enough, since the advice follows the median of 16 ticks. **Why the leader of that one run lagged is still not known**, because its records were not kept.

## Options

| | Verdict |
| --- | --- |
| The witness tells its player that the action is sealed | Not built. A censor says the same. |
| A second witness says that it holds the action in a batch | Not built. It is real evidence, but costs the connection that we want to save, and a cheat that shows a batch to all and never has it ordered would be believed. |
| Send a copy at the first miss, and move at the second | Not built. It keeps the old wait at a censor, and also the old connections and copies. |
| One slack, from receipts alone | 1,088 moves in the step, against 1,453. After a stall, each of a run of censors was borne for 10 s. Hence the 7 ticks. |
| A refusal multiplies the slack by four, and any receipt beside a miss earns slack | 545 moves, but several times as many long waits under cheats. A part of that was my workload, whose fault came 10 s after a stall. |
| A door that queues for 2.5 or 3.5 ticks, and not 1.5 | Hardly fewer refusals (11,697 and 11,432, against 12,653), and a median wait of 2.8 and 3.4 s against 2.3. |
| The rate grows a quarter as fast | 9,407 refusals. |
| **The rate does not grow while actions miss** | 7,383 refusals. Without a limit in time, a player at a slow gateway could stay throttled, and 10 actions expired in three simulated storms. So it holds for 10 ticks after a refusal. |

Two holes showed only in the simulated pause. Copies had gone to a rival, so no receipt counted as the own witness's, and it seemed to deliver nothing. And who logs in just after a stall knows nothing of it, so a client now begins with some slack, and treats an old first tick as a stall.
That first tick also used to open a rival after 300 ms, which cost a third of the players a connection in every simulated start.

A third showed without any fault. A slow gateway sent one tick 1.3 s late and read an action as late, and the player left. So an action that has waited through such a tick now counts as a late receipt.

## Before and after

Simulated, at 04fef12 and at d472601 without the market. Connections leave out the logins.

| | Before | After |
| --- | --- | --- |
| `box-pause` at 1:100, eight seeds: most connections by one player | 2 or 3 | 1, but **3** in one seed |
| moves | 7 to 55 | 0 to 2 |
| `mid-step` at 1:100, three seeds: connections | 1,695 to 1,792 | 418 to 443 |
| refusals, for 54,000 actions | 13,422 to 13,985 | 8,107 to 8,582 |
| 800 players log in on top of 400, and the load triples; three seeds: moves | 229 to 394 | 240 to 250 |
| waits of over 3 s or expired, of 20,400 | 218 to 326 | **256 to 454**, and 4 expired in one seed |
| 7 of 22 witnesses cheat for 9 s; mean number of waits over 3 s: `censor`, six seeds | 73 | **147** |
| `flood`, three seeds | 39 | 46 |
| `withhold`, three seeds | 6 | **20** |

About 190 of the step's connections before were those rivals at the start. At this load, the 1% of `box-cheats` would be 495 actions. These three cheats took 118 of them, and now take 213. **`box-cheats` itself was not run.**

The one bad seed of the pause had two moves *before* the pause, when an overloaded gateway made an action miss twice. The test of the pause then failed in the same way. Its two misses were two ticks that came 60 ms apart, from a gateway that was catching up.
The missing invariant: **two ticks that come together are one chance.** While the slack is under 2, the second of them now blames nobody. All figures here are from before that rule.
An honest witness that is suddenly two ticks late is still left, so moves without a fault are rare, but not impossible.

A witness that slows down by degrees to 1.5 s is now left within 30 s, where before it kept a busy player for the whole minute that we tried. One that is always just one tick late still keeps its players.
The test first allowed 30 s, and failed. A player who acts every 300 or 700 ms left after 17 or 19 s, but one who acts every 1,330 ms needed 36 s. The tick of a late receipt now counts as a late one too, and the test allows 30 s again.

## On real machines

One run each, with 13 witnesses of 4 cores and 8 machines of bots. The reports say 9ac86a5, which is d472601 before the market was merged under it. In brackets are the earlier runs, on other machines, at de30169, or f90a53f for the step.

| | Wait p99 afterwards, ms | Wait normal, s after the ticks | Connections, with the logins | Moves for late actions | "Busy" |
| --- | --- | --- | --- | --- | --- |
| `mid-step` | 1,217 | 8 (8) | 273,000 (367,000) | 45,207 (109,538) | 1,001,000 (1,427,000) |
| `mid-heal` | 1,215 | **10.1** (5.5 to 6.7) | 326,000 (406,000) | 1,866 | 237,000 (193,000 to 219,000) |
| `mid-heal-3s`, with no action rejected | 1,221 | 4.4 (2.3 to 4.4) | 123,000 (122,000 to 133,000) | 3 | 26,000 (9,000 to 22,000) |
| `mid-heal-90s` | 1,219 | 7.1 (5.7 to 7.2) | 583,000 (827,000) | 117 | 237,000 (240,000 to 252,000) |
| `mid-heal-power` | 1,207 | 5 (4.5 to 5.2) | 549,000 (669,000 to 692,000) | 14 | 44,000 (63,000 to 92,000) |

All met their limit on the wait, and the step gave 103,273 receipts a second. The fewer connections in the halts are the work of [the budget](control-loop.md), which came after de30169.

**`mid-heal-power` failed all the same.** One witness signed again after 20.9 s, where 20 s are allowed. Its machine took 240 to 480 ms to execute a tick even before the fault, and others under 100 ms.
It needed 7.4 s to load, and 12.8 s for the 69 ticks since its checkpoint. [Checkpoints now come sooner](signing-again.md) on such a machine.

**`box-pause`** ran once with 4 witnesses and 4 machines of bots, of 8 cores each. The wait's p99 was 1,393 ms, 0.4% of the players moved, and no action expired. **Three players opened two connections**, where one is allowed.
Each had a second silence: two of 1.3 s, long before the pause, and one of 4 s just after it. We infer lost packets, since the slowest ticks of that run were late by multiples of TCP's 200 ms.

## Still missed

- **The two simulated tests in `lab/tests/players.rs` use seed 2, and their limits do not hold for every seed.** Of seeds 1 to 8, just before 4ae9488, a player opened two connections in the pause with 3 and 7. Without a fault, one player moved with seed 3.
- **Refusals are not a small share of an overload.** The step had 22 for every 100 actions, and 5 connections. Half of its moves were for late ticks, whose rules did not change.
- **Signing again after a pause of 60 s** took 10.3 s, and 22.6 s with full ticks. Nothing here touches that. To execute 100 full ticks in 10 s a witness would need seven times the world's pace, so it would have to fetch the difference of the states instead.
