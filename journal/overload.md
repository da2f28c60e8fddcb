# More than it can do

**The problem.** Offered three times the peak on 4 cores, [the world collapsed](full-size.md#the-surge): 85 million refusals, a million changes of witness, and half of the actions never certified.
And when one bots' machine was starved, its players' links timed out 615,000 times and [152 actions got no fate](full-size.md#the-outage). In both, the cure that works for one player made things worse for all.
We first blamed the client alone. There were four causes.

## A refused client sent more

The pace below, and the stays of the last section, were replaced by one loop: see [recovery.md](recovery.md).

It sent every refused action again within a tick or two, and all of them to the next witness. Now it halves its rate, as TCP does, and moves less and less often (`client/src/pace.rs`, and the same in TypeScript).
A full door also says "busy" before it checks the signature.

| 120 simulated players offer 54 actions a tick to doors that take 30, for 30 s | Actions sent | Admitted | Connections |
| --- | --- | --- | --- |
| before | 33,541 | 1,500 | 2,649 |
| down to one action in 8 ticks | 3,680 | 1,500 | 736 |
| **down to one in 4**, which recovers sooner; a backlog goes at the allowance | 3,806 | 1,500 | 621 |

The first form (`4c2ae27`) let a backlog go at once when the doors opened. On real machines that gave 1.6 million refusals for the allowance, each of which counted against the witness.
Not built: a door that says how long to wait. A cheat would say "for ever".

## The throttle swung, and execution starved

The throttle is gone: [a cap on each tick's work](work.md) replaced it, and cured the miss at the end of this section.

[`overload`](../bench/workloads/overload.toml) gives 16 witnesses of 2 cores 20,000 actions a second, then 70,000 for 30 s, then 20,000 again. Each had a machine of its own, whose tunnel took
about a quarter of it and its host 9 to 18%. One run each ([reports](../bench/results/overload)):

| | Late ticks | The worst, ms | Of the flood, certified in the end | Refusals, millions | Moves | Median wait 40 to 60 s later, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `32d8ba1`: the client's pace only | 42 | 6,882 | 63% | 4.2 | 404,000 | 31,190 |
| `de99f27`: the door opens as far as execution has time, with faster execution | 27 | 4,236 | 87% | 1.3 | 185,000 | 14,794 |
| **`337a70f`**: it opens more slowly, and execution goes before the connections | 13 | 4,129 | 93% | 1.1 | 167,000 | 1,613 |

- The old throttle went only by the backlog, which shows what was admitted three or four ticks ago. It kept cutting until nothing came in, and then grew until ticks were 3 s late, every 19 s.
  Now it stops cutting once the backlog shrinks, and grows by how long the last tick took to execute. Its trigger is the same, so it does not fire at the peak.
- Execution had a lower priority than the players' connections. So it got a fifth of a core while refusals were being sent, and a tick's cost jumped from 230 ms to 900. The two changed places.
  That and the slower opening went in together, so we cannot say which did more.
- Changing places also moved execution nearer to voting. With 64 witnesses on one machine, `box-outage` and `box-cheats` then had a late tick each (`80d04f2`). Both times every honest vote was needed, the machine was
  nearly full, and an honest leader lost its term. So since `3a4dc7d` execution is back where it was, and the connections go behind it only on a witness with several threads. We did not prove that the priority was the cause.
- After these runs, a review found that the throttle's test had been eased to pass. The limit now creeps on until execution takes 85% of a tick, and the test has its old floor. `overload` was not run again.

The review also found that a cheat could keep a refused client for ever, by making every other tick late (`70996f1`).
And a held `RevokeKey` waited behind older actions. Both clients now send changes of keys first, at the same pace. Adding counts too, or a revocation could overtake the key that it names, and fail.
The price: what a key still has waiting when it revokes or replaces itself will expire.

**Still missed:** the 13 late ticks are the first seconds. A step to three and a half times the load is admitted for about four ticks before anybody knows. After that the median witness saved each sampled tick within 1.8 s.
A limit from the measured cost of an action would not have caught it: at 20,000 a second that predicts room for 120,000.

## A move throws away what is on its way

[`narrow-link`](../bench/workloads/narrow-link.toml) has 3,000 players who need 110 Mbit/s. We put all that 7 witnesses send them through one link of 170 (`tc`, `htb`, a queue of 8 MB), and cut it to 30 for 5 s.
Logging in fills it too. One run each, on a busy machine; the variants are in `b61ac89`.

| Wait p99, ms | Logging in | The 20 s with the cut | The 20 s after | Moves |
| --- | --- | --- | --- | --- |
| as it was, two runs | 24,784; 23,383 | 18,692; 17,900 | 3,482; 3,273 | 32,100; 29,500 |
| never leave an open link, as a yardstick (it broke `exactly_once`) | 8,387 | 7,965 | 1,335 | 0 |
| longer rests between rivals | 27,747 | 17,600 | 2,804 | 22,500 |
| those, and forget them slowly | 27,756 | 16,644 | 2,181 | 19,900 |
| a rival must deliver a tick to win | 20,460 | 17,658 | 4,450 | 24,500 |
| after each move stay 0, 3, 8, 16 s | 17,900 | 12,716 | 1,346 | 12,000 |
| that, and a rival must deliver | 23,467 | 15,998 | 1,350 | 11,200 |
| stay 0, 8, 8 s, and rest after a silent rival | 15,945 | 12,555 | 1,335 | 11,800 |
| stay 3, 8, 16 s, and the same | 15,168 | 11,122 | 1,334 | 9,100 |
| **stay 2, 6, 16 s** (`211bf50`) | 14,046 | 9,346 | 1,360 | 9,900 |

To a client, a frame that is half here is silence. So it left, and the next witness began the same bytes again. I expected longer rests to cure that, but one timely tick ends them.
Staying halves the wait in the cut, and leaves [the figures for failed witnesses](failover.md) exactly as they were. Its price: a witness that falls silent just after such a move is left only when the stay is over (but see below).
A closed link, a lie and a swallowed action still make a client leave at once. The TypeScript client already grew more patient with each silence, and is unchanged in this.
Ticks were seen late in every run, since the observers were behind the same link.

### A stay has an end

After three moves, a witness that gave nothing could keep a player for 20 s. How soon can a stay end? The same trial on 6 cores of a very busy machine, so the first row was run again:

| A stay ends after | Wait p99 in the 20 s with the cut, ms | The worst p99 of the two phases after | Moves |
| --- | --- | --- | --- |
| its full time, two runs | 12,139; 11,765 | 1,600; 1,369 | 10,700; 10,500 |
| 3 s of silence | 14,452 | 7,478 | 17,500 |
| 5 s of silence | 13,489 | 11,384 | 16,300 |
| 8 s of silence, two runs | 11,819; 12,320 | 1,334; 1,375 | 10,900; 10,900 |
| **8 s without a tick**, two runs | 10,670; 12,293 | 1,384; 1,439 | 10,500; 11,100 |

Below 8 s the running about came back, in one run each. We count ticks and not frames, since a witness that is cut off, or cheats, still sends heartbeats.
A cheat that gives one tick every 7 s can still use the whole stay. No tick is lost by that: the next witness sends them all.
