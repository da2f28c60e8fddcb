# Three times the peak on four cores

**Decision.** Execution keeps the cores that it has: its threads are no longer niced, they meet at 4 barriers instead of 15, and heavy signature checks wait until the tick is certified.
Short inputs are hashed side by side. A door counts the bytes that it admits, and the usual cap is 104,000 units.
**Reason.** Execution is the one stage that cannot overlap with itself, so its time on the clock bounds the world. A busy witness gave it less than one core while a quarter of the machine was idle.
Saving work helped less than that, since the profile is flat. `mid-triple` is now met, in one run and with little slack. On 64 machines that load is [still missed](full-size.md#the-storm).

All runs had 13 witnesses on machines of 4 cores, and 6 to 8 machines of 8 cores for the bots. **The machines differ:** the same work takes up to 1.8 times as long on one as on another, and each set that we were lent differs from the last.
So compare only runs that are said to share their machines. Each figure is of one run, and no history was replayed.

## The problem

At 654f982 the world gave 82,000 to 88,000 receipts a second of the 90,000 that were asked for. Neither the cap nor the shares refused the rest: in the closed loop of `lanes/tests.rs`, 96,000 units carry this load on 13 lanes without a refusal.
We infer that it was the brake. A tick took 422 ms to execute at the median and 644 ms at p95, although it needed only 360 ms of processor time, on four threads.

| Cores, mean of four witnesses | execution | freeing | signatures | the runtime's other tasks | gateway | door | the machines' tunnel | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 654f982, in overload | 0.60 | 0.10 | about 0.3 | about 0.4 | 0.45 | 0.13 | 0.55 | 0.92 |
| f90a53f, at 90,000 a second, on other machines | 0.48 | 0.09 | 0.62 with the other tasks | | 0.33 | 0.11 | 0.49 | 1.50 |

The rows add up to less than 4, since the hosts take time that no sample sees.

## Less work

| Step | Gave |
| --- | --- |
| Hash entities, receipts, pages and scenes of any length in the vector lanes (27d38b9) | 262 ms of processor time for a tick of 54,000 actions, against 298 ms. Two runs each, side by side on a busy machine, before the fix below added a copy |
| Let actions gather at the door for 5 ms (d74872e) | Little: the door's thread went from 0.139 to 0.128 cores. A check of 35 signatures is still mostly overhead |
| Let large pools of signatures wait 135 ms too (b025c6e) | Not timed alone |
| Those three, and the gateway's prepared updates | On the same machines, `triple-small` had a wait p99 of 2,253 ms against 7,687 ms, and executed a tick in 185 ms against 411 ms |
| Prove a receipt from the root down (bb25d91) | Not timed alone. It was the gateway's largest function, at 0.036 cores |
| jemalloc, again | 240 and 246 ms against 255 and 237 ms. Not kept |
| Fat link-time optimisation with one codegen unit | 189 and 191 ms against 203 and 201 ms, which is 6%. The build took 16 minutes of processor time, and every test program would pay a part of that. Not kept |

That was not enough. On the next, slower machines the whole `mid-triple` **collapsed to 70,015 receipts a second** at 95ff9bf, which is worse than before we began.

## Less waiting

Sorting the samples by their time since the boundary showed idle cores in the middle of execution. A tick is a chain of steps that each end when their slowest thread does. At niceness 8, a thread that shares its core with a signature check
gets a seventh of it, and the other three wait. These three runs of `triple-small` shared their machines. They were built from a draft of f90a53f with the settings in variables, and their reports say `5eb872c-dirty`.

| Niceness of execution; of the gateway | Waves of turns | Early batches wait | Execution, p50; p95 | Receipts a second | Wait p99 |
| --- | --- | --- | --- | --- | --- |
| 8; 12 | about 15 | 135 ms | 357; 644 ms | 85,326 | never |
| 0; 12 | about 15 | 135 ms | 246; 530 ms | 87,184 | 4,907 ms |
| **0; 4** | **about 4** | **335 ms** | **184; 316 ms** | 89,302 | **1,732 ms** |

We did not tell the last row's three changes apart. The longer wait applies only while there is a full pool for every thread, which the usual peak does not reach on 4 cores.
Its price is that a slow witness is still checking when the proposal comes, and votes up to 260 ms later. A witness with one thread keeps its niceness, since it probably shares its machine.

## The cap, and 64 lanes

The closed loop showed a limit that 13 machines never reach. A door may fill half of its link, and it reckoned 160 bytes for each unit of work, where the usual mix has about 90.
So the busiest of 64 lanes was refused about 1,300 actions a tick at three times the peak, whatever the cap. A door now counts real bytes (2e05991). Then a cap of 96,000 still refuses about 700 a tick, since every lane's headroom counts against it, and 104,000 refuses none.

| `mid-stuff` | Cap | Late ticks | Slowest tick | Wait p99 in its three phases |
| --- | --- | --- | --- | --- |
| 95ff9bf | 120,000 | **6** | 2,178 ms | 2,993; 5,918; 8,715 ms |
| f90a53f, on quicker machines | 104,000 | 0 | 705 ms | 1,845; 1,815; 1,743 ms |

The brake did not save the first run, and cannot. It follows the median witness, which executed a tick in 357 ms, while a certificate needs the ninth of 13, which took about 600 ms. Four slow witnesses look the same as four cheats.
So the cap must leave slack for them. We took the least cap that 64 lanes need, and did not try 120,000 again with the new priorities.

## Results at f90a53f, with a cap of 104,000

| | Limit | Measured |
| --- | --- | --- |
| `mid-triple` | wait p99 2,000 ms | 1,885 ms at 90,302 receipts a second, and no late tick. The 10 s after the step up, which are not measured, had 2,317 ms |
| `mid-step` | 80,000 receipts a second; 1,500 ms afterwards | 97,486 a second; 1,215 ms |

These shared their machines with the second `mid-stuff`, and those were quick: a tick of the usual peak took 42 ms to execute, against 58 ms on the set that had collapsed. The slowest of the 13 was 88% busy, and its players are the slowest 1%.

## What each of 64 peers costs

A profile of `box-peak` at 654f982, in shares of a witness: execution and freeing 22%, signatures 15%, sockets and wake-ups about 20%, writing history and checkpoints about 12%, the gateway 8%, and reports of held batches 4%.
Each peer sends about nine messages a tick, and no function outside the signatures has over 6%.

We built two designs against it. One is the hashing above. The other let a lane with fewer than 64 actions skip a tick's first seal, which saves every peer a message (856361e).
With it, three equivocating leaders in a row made a simulated tick take 2,027 ms, where it had taken 1,684 ms. We did not find out why, and took it out again.

**The aim of 0.7 times the processor time of 7101467 is missed.** We ran `box-peak` with 8 witnesses on each of 8 machines of 8 cores, once for each version, in turn ([reports](../bench/results/box-peak-spread), which count each witness as a machine).
A witness used 0.275 cores at 7101467 and 0.281 cores at f90a53f, on average over the measured phase. The waits' p99 were 1,307 and 1,324 ms.
With the skipped seal (296c3fb, a draft of c62a9dd) it was 0.268 cores and 1,283 ms. A try on one busy machine collapsed at 7101467 and was given up.

### A second try

We profiled 64 witnesses on one busy machine at only 1,000 actions a second, so that little but the peers was left. A witness took 0.10 cores, which is over a third of its 0.28 in `box-peak`.

| Sending | Receiving from the socket | Reading claims | Signatures of batches | The engine's votes | Adding up a certificate | Execution | Probing the links |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12% | 6% | 8% | 7% | 6% | 3% | 7% | 1% |

The rest is mostly tasks that wake each other, and no symbol outside the signatures has over 3.3%. Two more designs, each timed twice in the simulator, side by side with the code before it:

| Design | Processor time, s | Kept |
| --- | --- | --- |
| No report of claims for a batch that was claimed on arrival. Every witness had sent a second report in each tick, which nobody had intended (a draft of 132a542; 64 witnesses, 1,800 actions a second) | 28.0 and 29.2, against 30.9 and 30.3 | no: a closing batch is then claimed a tick later, and the story `starved-voters-fetch-a-chain-from-one-peer` twice had a tick of 2,250 ms. That story [was on an edge](starving.md) without it too |
| Batches are parsed and checked in place, with no allocation for an action (13f9a81; 7 witnesses, 7,500 a second) | 21.1 and 21.7, against 21.3 and 22.0 | no: 1% does not pay for a second parser |

**The aim is still missed, at 1.01 times.** We ran `box-peak`, cut to 35 s, on 32 AMD cores without IFMA, in turn with 7101467. The program had both designs and [the new brake](slow-machines.md), and the game's new skills and dice but not yet its auction. The reports were not kept.

| | A witness's mean cores | Wait p99, ms | Late ticks | Time that the cores waited for their host, s |
| --- | --- | --- | --- | --- |
| 7101467 | 0.434; 0.364; 0.370 | 7,320; 2,012; 1,439 | 2; 0; 0 | 24; 1; 6 |
| The new program | 0.373; 0.380; 0.374 | 1,385; 1,414; **never** | 0; 0; **4** | 5; 1; **131** |

In the last run the host took the machine away, and the brake then refused a seventh of the actions. We see no way to 0.7 but fewer messages for each peer, or fewer signature checks, which the measure forbids.

## The crowd

`full-peak` misses its limit by 4 ms with the crowd, and we had no profile of that. [`crowd-small`](../bench/workloads/crowd-small.toml) has the same crowd on 13 witnesses and 6 machines of bots. Its wait p99 was 1,227 ms without the crowd and 1,241 ms with it, in one run.
In [its profiles](../bench/results/crowd-small/2027-01-02-6d24ec1-dirty-profile.txt) two witnesses had 1.8 and 2.7 cores idle, and their gateways took 0.34 and 0.19 cores, with five times the players that they have at full size.
**The bottleneck is the players' own check.** A bots' machine spent about 1 core on applying and hashing the crowd's scenes, which is 0.5 ms for each player and tick. A real player pays that once, but here 1,170 share 8 cores and get their updates together,
so the slowest 1% lay unread for 156 ms, against 13 ms without the crowd. The designs that were built against this cost are [deltas and thinning](crowds.md), [scenes as tries](scenes.md) and hashing side by side. We built no further one, and the miss stands.

## Wrong guesses

- **That BLAKE3's function for many inputs takes any inputs.** Its AVX-512 code for four reads up to 48 bytes past the first. The library's own inputs lie end to end, so that is harmless there. Ours were separate buffers, and three test
  programs died when one ended at the end of mapped memory. The inputs are now joined first (bb07a02). Scenes had been hashed that way since 986bc54. No test provokes it, since that needs control over the memory map.
- That a flat profile leaves only small savings. It hides waiting, which a profile shows only when it is sorted by time.
- That execution must yield for votes to be quick. At the usual peak the inputs were final after 327 ms, against 331 ms before.

## What remains

- **On 64 machines [`full-storm` is missed](full-size.md#the-storm)**, with 87,987 actions a second certified. We had expected the busiest gateway to fill, but the players spread out, and a gateway took about 0.2 cores.
  The runtime's other tasks and the signatures took 1.3 to 1.6 cores, against 0.62 cores here, and a fifth of the machines fell behind.
- A slow leader and a slow third of the machines have [their own entry](slow-machines.md), where `mid-triple` has 1,676 ms.
- An overload still feeds itself: refused players move and send copies, and the gateway and the tunnel then take a third more.
- Checkpoints and the archive run at the same priority as execution.
- We did not run the players' attacks again with the gateway at niceness 4, nor with the larger cap.
