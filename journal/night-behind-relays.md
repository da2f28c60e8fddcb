# What the record night lost behind its relays

**Decision.** The feed and the way of actions stay as they are. We fixed how clients leave a late gateway, how they search after a move, and one of two ways in which a stall made a relay's link seem full.
**Reason.** A relay passes 11,000 actions a second on without delay, and applies a full tick in 23 to 36 ms, before its certificate. The time was lost at a few gateways, whose players could not leave.
[The night's report](record-night.md) had no figures by gateway, so its causes are inferred, and were reproduced small. The report now has `gateways` and `connections_for`.

## The connections

The count has only bots with a citizen, so neither spectators nor hostile links. Bots make no lookups. Most connections are probes for a near gateway: up to 10 after a login, and until now [up to 10 more after each move](bugs/a-search-after-every-move.md).

| Seconds of the night | A second | Why |
| --- | --- | --- |
| 25 to 29 | 700 | Calm |
| 30 to 41 | 41,000 | 100,000 logins, and their probes |
| 61 to 63 | 62,000 | Doors refused up to 312,000 actions a second. 125,000 players moved by the 65th, with rivals and couriers. |
| 66 to 73 | 8,000 | Their budgets paused. |
| 83 to 95 | 20,000 | Those who had landed far away searched anew, and searches that the refusals had put off went on. |

`bench/workloads/relay-night.toml` has 8 relays on the night's map. Simulated, with 2,500 logins, players opened 7,690 probes and no rival. With `scale = 16` its relays cannot keep up with the first logins, and 7,119 players move.
Once it has recovered, 19,644 of the last phase's 21,717 connections were probes, beside 92 logins. With the fixes they were 18,674: these are first searches that the overload had put off, and 8 gateways leave a second search nothing to measure. So that fix's gain at full size is not measured.

## The slowest 1%

From the 76th second on they were 7 to 12 ticks behind, which is what a [trailing](trailing.md) stream is. The wait was alike on all three kinds of line, and had begun to grow 30 s before the first hostile player.

| Suspect | Finding |
| --- | --- |
| Players who stay | **Yes.** [A refusal paused their budget](bugs/players-who-stayed-at-a-late-gateway.md), and trailing is just short of the lag that ended such a pause. |
| The measured pace | **In a small trial.** [A witness that stalls halves it](bugs/a-stalling-witness-slowed-its-relay.md). A [stall of the relay's own](bugs/a-stall-counted-as-a-full-link.md) counted as a full link. |
| The witness that was a minute behind | No. A witness stops serving 2 s behind, and its relay then sends everybody away. |
| The first relay's fourfold share | Only in the first seconds. At the peak, the gateways that lost most had 1.3 to 1.6 times the mean of actions. |
| The link | The median spectator had a tick 160 ms after the median player, with about 10 MB between them. That is 500 Mbit/s, of which the mean relay's players need 150. Spectators get the rest, and are late first. |
| The feed | Not its processor time. For 114,000 actions and 3,900 players it has 2.5 MB. Writing took 39 and 32 ms in two runs of `feed_cost`, and applying 36 and 23 ms on 4 threads. A third of that is compression. |

**Not explained:** the median player had a tick 350 ms after its first certificate, and half a round and the way explain about 150. Much of the rest was probably [a bug of the lab](bugs/the-lab-hid-the-upcoming-tick.md).
With `RUST_LOG=hollowmere_relay=debug`, a relay now logs how long after each certificate it was ready.

## The busiest door

Four witnesses on one busy machine, 6,000 players, and `gateway_skew = 8`. For 6 s the load was 12,000 actions a second, and the first gateway began to shed players. One run each.

| | Its actions a second | In time | Until the boundary, p99 | The wait, p99 |
| --- | --- | --- | --- | --- |
| At the witness | 9,480 | 100% | 730 ms | 1,194 ms |
| At its relay | 10,850 | 100% | 660 ms | 1,260 ms |

## What remains

- A relay that is itself steadily late does not ask its players to leave. They go by themselves once ticks are 1.3 s old, or 2 s after a refusal.
- All who log in at once also probe at once, about five times each. A slower search would keep far players 200 ms slower for longer, and was not tried.
- In a real trial of `relay-night`, on a machine with three times as many threads as cores, relays used only half of their pace at the peak, and sent spectators away. A pace saves up only 4 ms, so a thread that wakes late leaves the link idle.
