# Where the slowest 1% lost their time

**Decision.** A busy lane seals four times a tick, so its closing batch holds only 60 ms of actions, and its lead is the one that would have cost least in the last 32 ticks.
The door spends its small pools on that seal. A round that serves the oldest action first gained nothing alone, and stays in ceaecdf8.
**Reason.** Over 1% of all actions missed their cut, and the oldest could then get the round's last update.
At a quarter of `box-deep` the p99 fell from about 1,280 ms to 1,200. Witnesses took 5 to 16% more processor time at that size, a third of it for the round's order.
At a quarter of `box-city` one run of three met its 1,300 ms.

## The problem

The floor is 1,090 ms. We split the rest with the bots' records, the witnesses' stages and a log of each seal.

| Part | Measured |
| --- | --- |
| Bots send late | 2 ms at the median, and 15 to 20 at the p99 |
| The lead | 110 to 127 ms among 4, where a hop takes 100 to 105. Among 64 machines a closing batch took 125 ms to arrive and 19 to check |
| A closing batch misses its cut | The old rule allowed 2 in 17, less its margin. Each had a fifth of the lane's actions |
| The door wakes late | A lane closes 30 to 40 ms after the round begins, when every core is taken. With a window of 60 ms, 19 of 162 closing batches were empty |
| Syncs, checks and jitter in four hops | 38 ms among 4, and 99 among 64 machines |
| The round and the bots' checks | up to 120 ms in `box-deep`, in an order that had nothing to do with waits |

The gateway's naps were not timed apart. They end before the closing seal.

## The design

- **The order, which was not kept.** A tick's actions came over 600 ms. If the oldest go first, a shorter round adds next to nothing to the longest wait. A stream remembers when its last eight actions came, and the order is planned while the certificate is awaited.
  Only 64 streams of a network go first, and only for actions that they sent. Otherwise anybody could get ahead by following a busy citizen.
- **The seals** are 400, 200 and 60 ms before the closing one. The second is then claimed before the proposal, and with hops of 100 ms none shares the link with a vote. The third needs 32 actions, so thin lanes send no more than before.
- **Middle batches are checked 200 ms before the boundary**, not 120. On 64 machines the last hop took 11 ms longer at the peak than at half of it. We infer that those checks fell on the certificate.
- **The lead** minimizes itself plus 15 ms for each sample that it would have missed. A tick gives one sample. A heavy lane's several closing batches used to give one each, so its 16 samples covered only a few ticks.
- **The door** halves the time to the closing seal again and again. With four threads or more it no longer yields to other threads.

## Figures

Four witnesses on 8 cores of a busy virtual machine with IFMA, modelled links, and measured phases of 14 or 15 s. The loads are a quarter of the workloads', with 200 and 400 MB of state. f8a06289 has a switch for each change.
Its row "switched off" already seals at 400 and 200 ms, so its closing batch is larger than d66bea8a's. Each cell lists the wait's p99 of every run, in ms.

| | `box-deep` | `box-city` |
| --- | --- | --- |
| d66bea8a, four threads | | 1,579; 1,409 |
| Switched off, two threads | 1,299; 1,259; 1,281 | 1,665 |
| The order alone | 1,279 | 1,749 |
| Order, third seal and lead, two threads | 1,200; 1,636; 1,202 | 1,503 |
| The same, four threads | 1,211 | 1,239 |
| And the door (4e983265), four threads | 1,200 | 1,228; 1,389; 1,445 |

In the run of 1,636 three ticks took 680 to 1,040 ms, with execution as quick as ever. We suspect the shared disk. The last two runs of `box-city` were in turn with d66bea8a. Their slowest ticks took about 800 ms, against 520 and 590, which we did not trace.
The p99 until the boundary fell there from 970 and 850 ms to 800 and 760. The door alone took 20 to 30 ms off that leg. The third seal and the lead were not timed apart, and the order was not timed on a capped link, for which it is meant.

**The price.** In those two pairs the witnesses took 2.61 and 2.72 cores, against 2.32 and 2.34. Side by side on the same 4 cores, at 5,000 actions a second, they took 5 and 7% more.
Half of that is on the runtime's threads, probably for a fourth batch and smaller pools. A third is the gateway's, which now reads the trees in a worse order.

## What failed

**Bots at a low priority** (b21f0b7a). On one machine their checks starve the door. If a tick is late, they also fall on the next one's execution, which is then late too. Real players cannot do that.
On 12 cores at three eighths of `box-city`, the p99 was 12,245 and 4,002 ms with a niceness of 0, 4,900 with 4, 7,321 with 8, 1,299 and 6,966 with 19, and 1,278 with the idle policy. With all changes off it was 1,324.
Those runs had 10 s to warm up, and the same execution took from 30 to 400 ms, so they show little. But with 19, single threads of bots fell seconds behind while ticks were on time, so it was taken out. Try the idle policy again on a quiet machine.

**We expected the order to gain most.** Alone it gains nothing, since actions that miss their cut set the p99.

## What is left

No symbol of the gateway has 1.5% of a witness, and half of its time is the kernel's. We found nothing there that would bring `box-deep` to half of 93ed34e's processor time.
