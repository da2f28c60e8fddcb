# One queue: a cap that returns, and room for what lanes reserve

**Undone. The design is in f020f605, and what follows describes it.** It was merged before it had run in the simulator. There, on slow machines, [players never caught up](bugs/players-are-back-later.md) after 12 of 24 rushes, against 5 without it.
Beside stolen cores it also had [more late ticks](bugs/stolen-cores-in-a-bare-quorum.md), in runs that were not in turn, and it needed a weaker test. A cap that returns slowly is the lesser bug. Our guess, not traced: the queue that it lets stand takes the time that gateways on the same cores need.

**Decision.** One rule answers late ticks. It sets the cap to the rate at which ticks get through, lets a queue of 240 ms stand, and lets go within about five ticks once that queue has gone.
Busy cores only foretell a limit, and leave room for the lanes' reserves. The brake has 19 constants where it had 24, and no format changed.
**Reason.** A fallen cap needed 20 s to double, and two rules took their own refusals for a shortage.
**Cost.** On one core the median tick of a rush takes about 90 ms longer. **Still missed:** `box-peak` does not certify all of its load.

## Why a queue must stand

Only more work shows whether a hidden limit is still there, and a cap binds three ticks late. A rule that empties the queue must therefore probe, and either returns slowly or overshoots.
While a short queue stands, its going is the sign that the cause has gone.

These are figures of the model in the brake's tests, with a hidden limit of 55,000 units. Delays are beyond an idle tick's.

| Rule | Worst delay, ms | Of the limit | Ticks until the cap is back |
| --- | ---: | ---: | ---: |
| 85% of the work, and then 2.5% more a tick, as it was | 1,450 | 89% | 21 |
| The rate, from a smoothed delay, with steps of 8% | 1,856 | 99% | 5 to 7 |
| **The rate, from each tick's delay, with steps of 4%** | 546 | 100% | 4 to 5 |

The second rule drained the queue, took that for the cause's end, and filled it again, for ever. Predicting the queue from the caps that do not bind yet gained nothing that paid for its constant.
With random delays of 100 ms on average, the worst tick is 1,110 ms late, where it was 1,018.

## Busy cores

In `box-peak` the limit for cores binds while no tick queues at all. The 64 lanes have about 100 units each, and fill only 72 to 80% of a cap that is too short. The load needs about twice its work.
On one core, seven lanes in a flood fill about 90% of the cap, and any room becomes a queue.

All ran on a rented AMD EPYC of 32 cores, with several trials side by side. `box-peak` ran alone, and in the first two rows measured 25 s.

| Room above the load | `box-peak`: certified, of 7,500 | `vcpu_wait_s` | `box-overload-cores`: goodput | Runs with late ticks |
| --- | --- | --- | --- | --- |
| 50e60266 | not run | | 1,080 to 1,848 | 0 of 12 |
| 8% above the last cap, and 1.3 or 2 times a light load | 7,166; 7,139; 7,236 | 3.0; 7.7; 1.6 | 609 to 1,498 | 3 of 12 |
| Up to 125%, earned while cores are over 80% busy, by 4% or 8% a tick. The second `box-peak` allowed 350% | 5,420; 7,484; 6,044 | 20.3; 6.5; 23.7 | 991 to 2,222 | 1 of 24 |
| **14 square roots of each lane's work, halved by a queue** | 6,458; 7,421; 5,540 | 61.9; 94.9; 186.2 | 1,228 to 2,139 | 0 of 12 |

The first draft let a queue stand on the one core, which certified more and served less in time. In the second, refusals seem to have taken the cores under 80%, which ended the room and kept the refusals.
The host took far more from the last row's runs than from the others, so they neither show a gain nor rule one out.

In turn, three times each. The runs of 50e60266 had a `vcpu_wait_s` of 1.9, 7.5 and 8.0, and the others those of the last row above, which include `box-peak`. No tick was late.

| Goodput | 50e60266 | Now |
| --- | --- | --- |
| `box-overload-link` | 2,008; 2,166; 1,953 | 1,995; 2,054; 2,028 |
| `box-overload-crowd` | 8,410; 8,493; 8,476 | 8,459; 8,484; 8,448 |
| `box-overload-cores`, four at once | 866 to 1,956, and 1,549 on average | 1,228 to 2,139, and 1,564 on average |

**Cost.** A sudden flood takes the reserves for three ticks. In the model, 64 lanes with 9,500 units on cores that bear 12,000 then queue for about 1.35 s.
So the test of what cores foretell keeps its bounds only with the seven lanes of `box-overload-cores`, and a new one bounds 64 lanes at 1.5 s. A second reader (model) called that weaker. The old test is back.
