# What a door spends on an action

**Decision.** The door checks signatures in about ten pools a tick, of which the last ends just before the lane seals. Actions wait in a plain queue while there is room for all, and in the fair one only when there is not.
**Reason.** A lane takes actions only three times a tick, so checking every 5 ms made pools small and gained nothing. Fairness matters only when something is short.
The door's thread went from 29 to 12 µs an action, and the wait did not grow. Reading an action from its socket costs about what it did.

## Measured

Four witnesses on 7 cores of a busy virtual AMD EPYC with IFMA, modelled links of 200 ms, 6,000 players and 12,000 actions a second. The builds ran in turn, and a time limit cut off the third pair.
25db66f5 also has quicker hashing and proofs, which count in the gateway's threads. Those threads send the updates too.

| | Door's thread, µs an action | Gateway's threads, cores | Wait p50 / p99, ms |
| --- | --- | --- | --- |
| 93ed34e | 29.0; 30.4; 27.7 | 1.00; 1.01; 0.91 | 1,055 / 1,483; 1,070 / 1,531 |
| 25db66f5 | 12.3; 12.3 | 0.93; 0.86 | 1,056 / 1,429; 1,052 / 1,383 |

An earlier form (6d85e790) slept for half of the time to the seal, where it now sleeps for three quarters. It woke 1.6 times as often and took 18.8 µs, in one run under the profiler.
The other changes were not timed one by one: hash tables for allowances and copies, no nodes in the fair queue for a sender that is alone in its network, and paying for eight messages at once.

The door alone, with warm caches and no socket (`cargo test --release -p hollowmere-gateway --test door -- --ignored --nocapture`). The earlier figures are those of [fair-door.md](fair-door.md), from another day.

| An action that is | Before, µs | Now |
| --- | --- | --- |
| admitted alone | 24.6 | 18.8 |
| admitted among 24 | | 7.9 |
| admitted in the largest pool | 13.9 | 5.3 |
| queued and refused | 3.0 | 1.7 |

The floor is about 4 µs. Most of what a running witness pays beyond these figures is cache misses. A refusal also costs a write to the socket, so in all it is not much cheaper than an admission.

## What failed

**Resting before waiting for sockets** (c1c6dcad). Waking threads is 15% of a witness's profile in `box-deep`. With 3,000 actions a second at one gateway, a rest of 3 ms cut the switches from 2,849 and 2,526 a second to 960 and 984.
The gateway's threads took 0.215 and 0.162 cores, against 0.194 and 0.240, and the door's thread varied in step with them. So no gain was shown. Two threads in place of eight gained nothing either.

## Overload

A door used to hold every action for 900 ms before it refused one, so in a lasting overload those that got in had waited nearly as long. Now it holds one tick's room once it has had to refuse.
On a pretend clock, with 2,400 actions a tick for a room of 1,000, it admits 1,000 and refuses 1,400 at once. That was not run on real processes.

## HTTP lookups

6d85e790, with 50 callers at once on 3 busy cores. An answer about the present also waits 200 ms for its round among the witnesses.

| | Processor, µs |
| --- | --- |
| a certificate, receipts, an entity, the status | 120 to 220 |
| a page of actions, a usual scene | 350 to 620 |
| `/v1/openapi.json` | 1,394 |

The description is now written once. A crowd's scene is written once a tick for each viewer, on a thread that serves no stream. Neither was timed afterwards, and a crowd's scene was not timed before.
