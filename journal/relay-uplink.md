# A relay measures its uplink, and its feed does not yield

**Decision.** A relay paces its players by the rate that it measures towards its witness. Requests for the feed pass all others, and the link's window stays open for 100 Mbit/s.
**Reason.** Players overflowed an uplink that was slower than declared. The feed's link took that queue for congestion, the relay fell 2 s behind and disconnected everybody, and their logins kept it behind.
**The price:** on a path that really has under 100 Mbit/s, a relay's link is unfair to other traffic.

## How it showed

[On 36 machines](falling-behind.md), eight relays said `not_ready` 860,000 times after a rush of logins. Their uplinks carried about 500 Mbit/s, and were declared with 1,000. The link's window had fallen to 19 to 30 kB, and a question to the witness took 1.5 to 2 s, since it waited behind actions.
The open window and the order of requests cured that rush. After a witness's death the round trips still reached 1.2 s, so the relay got the witness's gauge too.

These are the actions in time, in percent, with 8 witnesses, 8 relays, 45,000 players, 22,000 spectators and 70,000 actions a second. One run each.

| | Start | Logins | Peak | One dead, one cheat | Return |
| --- | --- | --- | --- | --- | --- |
| Before | 99 | 72 | 4 | 5 | 7 |
| With larger places, and silence passed on | 99.9 | 96 | 39 | | |
| The window and the order | 98 | 99.8 | 99.1 | 58 | 54 |
| **And the gauge** | 100 | 100 | 99.8 | 96.2 | 99.8 |

The last kept every promise. Two builds that failed left 1.4 million and 296,000 actions without a fate at the end of the drain.

No trial had shown it, since the lab told each relay its true rate. `declared_mbit_s` now reaches relays.

## On one machine

`bench/workloads/relay-narrow.toml` offers each relay about 25 Mbit/s. One run each, on 12 cores of a busy machine. The figures are the last phase's, but for the connections and refusals.

| The link, Mbit/s | | In time | The wait's p50, ms | Connections | `not_ready` refusals |
| --- | --- | --- | --- | --- | --- |
| 40 | before | 99.9% | 1,159 | 3,245 | 0 |
| | the window and the order | 100% | 1,130 | 3,419 | 0 |
| 20 | before | 2.5% | 25,480 | 57,170 | 13,674 |
| | all three | 47.6% | 2,787 | 20,482 | 0 |
| 12 | before | 0.3% | 52,520 | 89,205 | 11,785 |
| | all three | 0.3% | 7,414 | 37,193 | 254 |

At 12 Mbit/s, bots skipped ticks 219 times before, which breaks `certified_only`. All other runs kept every promise.

## What remains

A relay that is offered more than its link carries uses only half to two thirds of it, and serves most players late instead of fewer in time. Unlike a witness, it does not ask for a lower cap.
A test shows that the pace follows the witness's readings. None pins the window or the order of requests: run the workload.
