# One witness under the whole load

**Decision.** A trial can run one real witness among 63 phantoms. One phantom is a whole shipped witness, and the others repeat what it says with their own keys, while the shipped ordering seals each one's lane.
No rule of the protocol is written twice, and the product has no hook for it.
**Result.** On 8 cores without IFMA the witness holds 160,000 actions a second at a p99 of 1.46 s. It carries 190,000 on 6.7 cores, but then 14% of its players' actions are late.
Execution is slow there mainly because signature checks have its cores. No run at full size had IFMA.

## The problem

On 64 machines, 96,000 actions took 254 ms to execute, where the benchmark does 120,000 in 100. Each look at that cost a cluster.
A small world on one machine has neither 64 lanes nor 63 peers, and 64 witnesses on one machine cannot bear the load.

## The design

| Option | |
| --- | --- |
| Phantoms written by hand, which sign the hash that the witness previews | Not built. Leading, shares, claims, probes and sealing would be written twice, and every certificate would wait a further hop for the witness. |
| Actions signed beforehand | Not built. Players who do not see the world cannot choose actions that change it, so the phantoms need a world anyway. Signing as they go also needs no shifted clock. |
| 63 whole orderers | Not built: each would check every signature. |
| One whole witness that leads, and is copied | Not built. A leader seals and reports 100 ms later than others. Its copied claims would miss each proposal, and the leader would leave batches out. |
| **A model that does not lead, a leader that only orders, and 61 orderers that hear only proposals and finalizations** | Chosen. It takes 16 to 19 cores without IFMA, and 98% of its actions change the state. |

The model is a second witness with the same load, so the real one's hashes are compared with an independent result before the replay checks them.
The price is that every certificate waits for the model, which has no cores of its own. The report shows its times beside the real witness's.

Four faults of the phantoms showed only under load:

- When the model became the leader, no other phantom heard its proposals, and 61 lanes stood still.
- Copied reports lacked each phantom's claims in its own lane, by which a peer finds a lost batch. This was found by reading, while looking for the first.
- An action that met a full door was dropped, where a gateway lets it wait. That lost 5% of the load: runs 1 to 3 below.
- No phantom answered a request for another lane or for history, so a witness that fell behind never came back: run 6.

## Every run at full size

`box-record`, on rented machines with 32 virtual cores of an AMD EPYC without IFMA. Runs 1 to 3, 4 to 6 and 7 to 8 each shared a machine. The witness had 8 cores. Times are p50/p99 in ms.
"Stolen" is how long the virtual cores waited for the host's, over the whole run.

| Run | Commit | Offered | Applied | Wait | In time | Execution | Cores | Stolen, s | |
| --- | --- | ---: | ---: | --- | ---: | --- | ---: | ---: | --- |
| 1 | 49969ea1 | 190,000 | 180,171 | 1,243/2,005 | 99.0% | 145/257 | 5.86 | 11 | |
| 2 | | 190,000 | 181,066 | 1,300/2,270 | 98.3% | 151/277 | 5.82 | 2 | profiled |
| 3 | | 120,000 | 119,239 | 1,056/1,327 | 100% | 80/99 | | 7 | steps of 20 s |
| | | 160,000 | 158,903 | 1,106/1,456 | 100% | 110/183 | | | |
| | | 190,000 | 181,172 | 1,294/2,040 | 98.9% | 140/190 | | | |
| | | 218,000 | 201,167 | 1,688/5,868 | 89.1% | 160/370 | 6.44 | | |
| 4 | 0b4d1472 | 190,000 | 176,893 | 2,494/never | 22.5% | 388/608 | 6.84 | 108 | profiled; 5 late ticks, 5 changes of leader |
| 5 | | 190,000 | **190,498** | 1,615/3,494 | 86.3% | 276/414 | 6.74 | 14 | |
| 6 | | 190,000 | | never | 0% | | | 20 | real packets: fell behind for good |
| 7 | 2cb7e366 | 190,000 | | | | | | 46 | the profiler crashed, and took the report with it |
| 8 | | 190,000 | 168,946 | never | 0% | | | 57 | real packets: fell behind, and signed again after a download; 143 late ticks |

Runs 1, 2, 3 and 5 kept every promise, the replay included. The witness had 7.2 to 8.2 GB, and in runs 1, 2 and 5 sent 331 to 343 Mbit/s.
The bots left a frame unread for 14 ms at the p99 in runs 1 to 3, and for 114 to 179 ms in runs 4 and 5. The phantoms were at most 222 ms behind in runs 1 and 2, and 518 ms in run 5.

Runs 4 and 5 executed about twice as slowly as 1 and 2. The machine, the commit and 5% of the load changed at once, so the cause is not known. The model slowed down alike.
Real packets held 96,000 a second, and why the witness falls behind at 190,000 is not known either: it asked for batches 853 times in 15 s, which it hardly does with modelled links. In run 8 the lab's own forwarders were late afterwards.
An earlier run with 2 GB of state, on a machine with IFMA that had 78 runnable threads for 32 cores, collapsed at 109,000 a second.

## Processor time

Run 2, by `bench/profile_witness.py`. The estimate and the floor are for a machine with IFMA, and were derived from a world of 4 at 30,000 a second and one of 64 at 1,500.

| Stage | Cores | µs an action | Of it kernel | Estimate | Floor | Largest parts, µs |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Signatures | 3.29 | 18.2 | 0.2 | 5.7 | 4 | the sum of points 8, square roots of points 6, the door 0.4 |
| Execution | 1.22 | 6.7 | 0.5 | 4.4 | 2.2 | turns 2.7, entities 1.1, the allocator within those 0.9, scenes 0.7, reading ahead 0.6 |
| Copies, packing, log | 0.79 | 4.4 | 1.0 | 5.4 | 1 | history 2.2, log 0.5, checkpoints 0.4, ordering 0.3, unpacking batches 0.25 |
| Gateway | 0.22 | 1.2 | 0.6 | 1.0 | 0.5 | sending 0.5 |
| Links, votes | 0.23 | 1.3 | 0.5 | 0.65 | 0.25 | sending 0.4 |
| **All** | **5.77** | **31.9** | **2.8** | **17** | **8** | |

With the estimate's signatures in place of these, 190,000 a second would take 3.7 cores. Loopback spares the kernel a network card's work.

## Execution's wall time

In run 2 a tick of 109,000 actions took 160 ms on average, which is 1,280 ms on its 8 threads:

| The threads | ms | |
| --- | ---: | --- |
| work | 636 | 80 ms if spread evenly |
| **wait for a core** | **489** | Meanwhile signatures ran for 275 ms, history for 65, links for 40, the gateway for 17, reading ahead for 15 and the door for 13. |
| sleep at a barrier | 125 | the remainder |
| spin | 30 | |

| Step | Wall, ms | Of it with 1 or 2 threads working | Processor, ms |
| --- | ---: | ---: | ---: |
| Turns | 60 | 6 | 291 |
| Entities and their tree | 22 | 2 | 123 |
| Sorting the inputs | 16 | **11** | 32 |
| Scenes | 15 | 2 | 79 |
| Receipts | 6 | 1 | 30 |
| The plan | 5 | 2 | 15 |
| Serial turns and the settlement | 4 | 1 | 18 |
| Other steps, and tasks without a name | 14 | 5 | 49 |
| No thread is sampled at work | 19 | | |

In run 4 the same tick took 349 ms. Its threads worked for only 738 ms, but signatures ran beside them for 1,025, and for 86 ms no thread worked.
A late tick meets the next tick's checks, which make it later still. The waits of both runs were counted a few seconds too long, into the drain, so 489 ms is an upper bound.

**Cold pages were a wrong guess** here: no sample in execution read a page, page faults took 6 ms of processor time, and locks 10. But all 12 GB were in the kernel's cache.
The serial turns were another. The one large serial part is the sort.

## What to fix, in order

The gains are bounds from the profile. [A later entry](record-load.md) has what came of the first three and the fifth.

1. **Let execution have the cores.** Checks for the next tick, and history, should yield to it. Up to 60 ms of 160, and the feedback of run 4.
2. **Check closing batches sooner.** They took 266 ms from arrival to verdict, so the vote left at 170 ms in place of 110, and the inputs were final at 418 ms in place of 300. This and the first compete for the same cores, so make signatures cheaper too.
3. **History, at 2.2 µs an action.** Its busiest functions unpack, decode and hash records that this witness has just made.
4. **The allocator in execution:** 94 ms of 636.
5. **Sort each batch as it arrives,** and only merge in the tick: up to 11 ms of wall time.
6. **Sending,** at 0.9 µs of kernel time for links and gateway together.
