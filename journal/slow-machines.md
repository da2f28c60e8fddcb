# When some machines are slow

**Decision.** A tick's cap is the most that a *quorum* can bear, and no longer the median. Each witness also brakes by how fast certificates come, and by the speed of light ticks.
A leader that checks signatures 200 ms more slowly than most, twice in a row, resigns.
**Reason.** A certificate waits for the slowest of a quorum, and every action waits for the leader's check. The median witness shows neither.
With 6 slow machines of 13, an overload made 6 ticks late before, and none after. **We have not run this on 64 machines**, so [that miss](full-size.md#the-peak-on-two-cores) stands until somebody does.

## The problem

`full-peak` on 2 cores had two spells of overload and 7 late ticks. Its report shows two faults, one after the other.

- **From 120 to 124 s the median wait rose from 1,160 to 3,260 ms, while ticks took at most 705 ms and no door was busy.** So most lanes' batches were left out of punctual cuts. A leader names only what it has checked, and voters
  complain only after 1.6 to 3.4 s. We infer that the leader's checks had fallen behind; its own times were not kept. Logins were steady. Checkpoints are spread at random, so one could have slowed the leader, but not all.
- **From 176 to 182 s ticks grew from 995 to 2,332 ms** while the backlog came in, and the brake let that go on for ten ticks.

The simulator had shown neither, since all its machines were alike. With `slow = { count, scale, work_ms }` it shows both, in worlds of 7 witnesses ([`lab/tests/work.rs`](../crates/lab/tests/work.rs)).

## The brake

Late ticks, simulated, one seed each. The load steps to 1.5 times the cap for 25 s. A quick machine executes a full tick in 340 ms. The variants are settings of 0a410c6.

| Design | 3 of 7 take 840 ms | 3 take 1,180 ms | The same, and 2 stuff | All take 840 ms | 2 are dead, and 1 takes 840 ms |
| --- | --- | --- | --- | --- | --- |
| The median, as before | 18 | 40 | 45 | 2 | not run |
| The median, and the certificates' pace; aiming at 450 ms | 0 | 18 | 0 | 0 | 0 |
| What a quorum bears, judged from every tick | 0 | 0 | 0 | 0 | 15 |
| That, and the certificates' pace; aiming at 450 ms | 0 | 0 | 0 | 0 | 0 |
| The same, aiming at 600 ms, and lower while ticks queue (d21a78f) | 0 | 0 | 0 | not run | 1 |
| Aiming at 600 ms, and letting go by 1/32 of the cap in a tick (dc21600) | 0 | not run | not run | 0 | 0 in three seeds, but later 1 in the test |
| **That, and two uncertified full ticks halve the cap** (b708839) | 0 | 0 | 0 | 0 | 0, in three seeds |

- **Light ticks must count.** A step is admitted for three or four ticks before the first of them is timed. While only ticks of over 150 ms, or of a sixteenth of the cap, counted, a step from a light load made 3 ticks late. Now all over 20 ms count.
  That underrates a machine, but a tick of under 150 ms still allows four times its work.
- **Aiming at 450 ms** gave 14 to 19% fewer receipts, and was not needed.
- **Letting go faster** swings: by 1/8 in a tick there were 2 late ticks in the three seeds, and by 1/16 one.
- **The first ticks of a flood** left no slack with a third dead: the test's slowest took 1,910 ms, and after other changes 2,013 ms. To count a tick whose certificate is overdue (f6de888) gave 1,992 ms, and was taken out.
  To brake from 1.5 caps of uncertified work, and not from 1.75, gave 1,528 ms. It costs 10% of the receipts where all machines take 840 ms.
- **Only heavy ticks' certificates may count** (484a4ed). At first all did, and we had reasoned that a lost packet would cost little. But with a third dead and 1% loss the cap halved with nobody lying, and slow checks made doors busy at the peak.
- **The price:** 21 liars can now lower the cap to what the slowest honest machine bears. They could already make every certificate wait for that machine.

On 13 machines of 4 cores, with 6 of 8 cores for the bots. All runs shared their machines, each was made once, and no history was replayed. The reports say `6d24ec1-dirty`, the draft of 0a410c6 that gathered them.

| Program | [`slow-machines`](../bench/workloads/slow-machines.toml) at 90,000/s: late ticks; slowest tick; receipts a second | `mid-step`: slowest tick; receipts a second; wait p99 afterwards |
| --- | --- | --- |
| 0a410c6, set to the old brake | **6**; 2,121 ms; 52,406 ([report](../bench/results/slow-machines/2027-01-02-6d24ec1-dirty.json)) | 1,500 ms; 96,297; 1,228 ms (`-2`) |
| 0a410c6, a quorum's cap and the certificates' pace | 0; 1,101 ms; 41,551 (`-2`) | 1,215 ms; 94,166; 1,273 ms ([report](../bench/results/mid-step/2027-01-02-6d24ec1-dirty.json)) |
| **A draft of dc21600** | **0**; 1,033 ms; 48,334 (`-3`) | 1,187 ms; 89,106; 1,239 ms (`-3`) |

So an overload now serves 7 to 8% fewer actions. With the last program `mid-triple` had a wait p99 of **1,676 ms** at 90,235 receipts a second, and no late tick. It was 1,885 ms before, but on other machines. These runs came before the game's new rules, and before the brake's last two changes. **So `mid-step`, which needs 80,000 a second, must be run again.**

## The leader

| Option | Verdict |
| --- | --- |
| The leader names batches that a quorum claims, unchecked | Not built. A claim is made before the check, so one false batch would end an honest term. |
| Voters complain sooner | Not built. The wait is what a leader may need to fetch a withheld batch. |
| Voters complain of a leader who is slower than they are | Not built. 21 cheats and one quick machine could then depose every other leader. |
| The leader resigns when it is slow | Not built. In a general overload all would, one after another. |
| **The leader resigns when most peers say that they are 200 ms quicker** | Chosen (689e34f). A `Pong` carries the figure. |

Simulated, with a leader whose every job takes up to 800 ms, the wait from 10 to 30 s fell from 1,519 to 835 ms at the median, and from 2,431 to 1,145 ms at p99. Before, that leader was never replaced. The first 3 s were still bad, at up to 3,080 ms. The leader has since come to resign [a round sooner](bugs/T11-eased-tests.md).

On real machines we slowed the leader in five runs, and **only once did its checks fall that far behind**. Then the run looked like the full-size one: ticks on time, and a median wait of up to 1,620 ms. The leader resigned after 5 s, and the median
was 940 ms a second later. In the other four the phase's wait p99 was 1,297 to 1,481 ms, and [`slow-leader`](../bench/results/slow-leader) says nothing for or against the design. A limit of 100 ms would have acted sooner,
but the recorded times of overloaded witnesses pass it two to four times as often. The resignation has since moved to between two views, which we have only simulated.

## What 64 lanes add at three times the peak

A leader may have to pass on at most 25 MB for batches that voters have not claimed. 13 lanes never reach that, and by arithmetic the closing batches of 64 do. We simulated 64 witnesses with a fiftieth of that load and of that budget.

| Budget | Earlier seals, ms into the tick | Wait p50; p99 at 90,000/s | At the peak |
| --- | --- | --- | --- |
| none that binds | 240, 480 | 851; 1,137 ms | |
| **25 MB** | **240, 480** | 963; 1,257 ms | 851; 1,137 ms |
| 25 MB | 220, 440 | 1,003; 1,298 ms | 883; 1,273 ms |
| 25 MB | 200, 400 | 1,038; 1,336 ms | |

So the budget costs `full-storm` 120 ms. We had guessed that the second batch is claimed too late, and that an earlier seal would help. It only makes the closing batch larger.

## Attacked

**The brake took lost packets for work.** A light tick with a slow certificate gave a low cap, and a low cap gives light ticks. We simulated 13 witnesses, of which 4 die, with 1% of packets lost and about a third of the cap offered.
As liars, the four first ask for a cap of 0, which stays in force. One seed each, in two builds.

| Certificates count | Nobody lies: lowest cap; `busy` refusals; wait p99 | Four lie |
| --- | --- | --- |
| never | whole; 0; 2,111 ms | whole; 0; 1,933 ms |
| of every tick | a half; 136; 2,416 ms (7,655 ms in the other build, where the four reserved room) | a quarter, for good; 9,430; never |
| **of ticks with at least half the cap** | whole; 0; 2,272 ms | 45%, and it recovers; 1,129; 6,570 ms |

A floor of half the cap as well changed neither figure. With a third dead and one slow machine, no tick was late in two seeds, before or after; without this brake 7 and 10 were.

**A burst could make an honest leader resign.** Its figure was the median over all closing batches, of which one lane may send any number, and batches were checked in the order of arrival. A lane may save up four shares, and send them to the leader alone.
Now each lane counts once, and lanes take turns. Unit tests show both faults; we have not played the whole attack.

## What remains

- If a third is down and the quorum needs a machine that takes well over 840 ms for a full tick, a sudden flood makes ticks late before the first certificate shows it: 3 ticks at 1,180 ms.
- A machine that is too slow still serves its own players late, until they move.
- At 1.5 times the cap, the three tests of the brake first failed the simulator's rule that players are back. It knows an overload only by the number of actions, so the tests now excuse those 12 s, and also run at three times the cap.
  Players do badly in them: with a third dead and one slow machine, the median wait is 9 s, and 99% of the players move.
