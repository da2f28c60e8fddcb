# The doors at the record's load

**Decision.** Three rules changed, and no message or hash did. A door no longer counts what its leader leaves for the next cut in every tick. The brake no longer takes execution for a queue. A witness that has the ticks much later than the others asks its players to move.
**Reason.** The first two refused a load that the machines bore: by a tenth on one machine, and by half on 64 busy ones. The third is the tail: a ninth of those machines had their ticks 0.6 to 3 s late, and most kept their players.

## The question for many machines

In [the record night](record-night.md), ticks took 0.4 s while the typical action waited 810 ms for its tick, and a tenth were refused. Three things can hold a door back: the cap that the brakes ask for, the lane's share of it, and what a leader leaves out of its cut.
One machine cannot tell which did, since its phantoms have equal lanes, equal distances and no brake. So 64 witnesses on the night's map took the night's actions for a minute, without relays and with 112,000 players, and each logged its lane's figures at every cut.
[`night-doors`](../bench/workloads/night-doors.toml) ran once, on 4686c3ad, which has a draft of the first rule and was compiled incrementally. A second run with a far larger cap was planned, and dropped, since the world never came near the cap that it had.

## Held-up work

A leader names only so much that some voter may lack ([why](relays.md)). At 190,000 actions a second a lane sends 240 kB a tick, and the limit is 276 kB, or a quarter of that after a slow tick. So a leader often leaves a lane's last third for the next cut, tick after tick. Those are the youngest actions, and lose little.

The owner had to guess why a batch was left out. If the cut had had room for it, the door went on. If not, the door took it off the next tick's room. But a cut that begins with last tick's third, and so names a whole tick, has no room for the next third once the load is over 81% of the share. The door then admitted a third less, although every cut could carry all that came.

| Refused of 114,000 actions a tick, under a cap of 208,000, in the closed loop of `lanes/tests.rs` | |
| --- | --- |
| As it was | 2,800 to 27,000, by turns |
| **The owner remembers how much a cut with room left out, and counts only what exceeds that** | under 114 on average |

`box-record` showed the same by accident. When its model led, whose copied claims are late, the typical wait was 1,316 ms and 2.15% were refused, at ticks of 354 ms. With the real witness leading they were 946 ms and none.

**What failed.** Behind a full door such an allowance becomes a standing queue, so the draft let it fade by an eighth in each full tick. On 64 machines that wasted a fifth of the cap: while any allowance is left, the lane holds a little more than its share, and the cut leaves a whole batch out.
So the allowance now stays whole, and is dropped after four full ticks. The next cut then shows whether the leader still holds work up.

## The brake took execution for a queue

[That run](../bench/results/night-doors/2027-01-10-4686c3ad.json) had busy hosts, which took 1.7 of the middle witness's 8 cores. **It certified 92,900 of 190,000 actions a second, at ticks of 541 ms, on machines that waited for half of the time.** The cap stood at 70,000 to 106,000 units, where the load needs 171,000.

| An action, ms | Typical | Slowest 1% |
| --- | ---: | ---: |
| Until its tick's boundary | 920 | 2,400 |
| From there until it is verified | 720 | 2,480 |
| **The wait** | never | never |

| Step | Half | 90% | Last | Computing | Sending | Disk | Waiting | Cores | Link out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The 600 ms before the boundary |  |  |  | 43% | 5% | 5% | 47% | 3.7 | 16% |
| The proposal arrives, with its batches | 97 (337) | 681 (1,112) | 1,767 (4,848) | 32% | 8% | 6% | 55% | 3.3 | 18% |
| Execution, beside the votes | 241 (541) | 1,137 (1,524) | 8,084 (12,147) | 79% | 1% | 2% | 18% | 5.4 | 11% |
| Two rounds of votes | 372 (651) | 971 (1,416) | 2,184 (5,464) | 53% | 3% | 2% | 42% | 4.2 | 11% |
| Previews match, and it signs | 407 (691) | 447 (756) | 660 (923) | 33% | 4% | 3% | 60% | 3.2 | 12% |
| The certificate | 541 (854) | 580 (893) | 664 (1,219) | 39% | 3% | 5% | 53% | 3.5 | 13% |
| The record is synced | 552 (869) | 1,231 (1,613) | 8,270 (12,367) | 41% | 6% | 12% | 41% | 3.7 | 17% |
| The round to players | 608 (940) | 1,218 (1,482) | 2,409 (2,960) | 49% | 25% | 4% | 21% | 4.0 | 57% |

The mean witness used 2.90 cores. The five that were most often last lost 2.4 to 3.6 cores to their hosts, and executed in 250 to 360 ms where the middle one took 155. The clocks were not set.

The limit that bound was that of [delay](busy-cores.md#ticks-that-are-late-for-other-reasons). A tick was saved later than an idle one by 2.8 µs for each unit, however long the load lasted, and the witness's own execution was 1.5 µs of that. Execution was excused only beyond 300 ms.
So an ordinary tick used up most of the 240 ms, the cap hardly grew, and any slow moment cut it: the first rush, and one change of leader.

A model replayed that run's 100 ticks in a closed loop, with each tick's own deviation from those slopes. With the old rule it gave 95,000 units, where the run had about 80,000.

| Execution that counts as delay | Growth a tick | Thousand units a tick, of 171 | Beside a hidden limit of 135: units, and those in time | The test of a hidden limit |
| --- | ---: | ---: | --- | --- |
| The first 300 ms, as it was | 2.5% | 95 | 95, 94 | passes |
| The first 100 ms | 2.5% | 105 | 104, 102 | passes |
| | 6% | 120 | 106, 104 | fails |
| | 10% | 141 | 109, 104 | fails |
| **None** | **2.5%** | **166** | **119, 114** | passes |
| | 6% | 168 | 119, 98 | fails |
| | 10% | 168 | 121, 87 | fails |

**Cost.** A world whose machines are short may now settle at ticks that are up to 300 ms longer. A slow leader must delay ticks by up to 340 ms to lower the cap, where 240 did.
**Left.** A cap that has fallen still needs 20 s to double, and quicker growth overshoots. The limit also stops at the work that executes in a quarter of a tick, so a hidden limit below that is held only by the rule on uncertified work.

## Witnesses that trail

In that run seven witnesses saved their ticks 1.1 to 3.8 s after the boundary, where the others took 0.54 s, and four more took 0.67 to 0.84 s. A client leaves by itself only beyond 1.3 s. One witness's players are over 1% of all, so no target for the slowest 1% holds while any stays.

| Option | |
| --- | --- |
| A lower limit in the clients | Not built. A client cannot tell a late witness from a late world without a second connection, and that is the storm. |
| The time from knowing a certificate until the tick is saved | Built first, and it never fired. A witness cannot add up a certificate without its own header, so it learns of one only from a later report. |
| The same from a quorum's attestations | Not built. Cheats who attest falsely would make every honest witness seem late. |
| **The part of the time in which a quorum has attested a tick that is not yet executed here** | Chosen, with a third as the limit. The 22 quickest honest witnesses never trail. |

The gateway then has no share, and says `Crowded`, which clients of 0.2.0 know. A relay learns it from the lane's load in its witness's pulse, and one of 0.2.0 [follows late](bugs/a-blip-emptied-an-older-relay.md) and keeps a 16th of its places. A witness that stalls whole or saves slowly [does not trail](bugs/a-stalled-witness-keeps-its-players.md).
Among seven simulated witnesses, of which one was about 300 ms late, that one kept all 57 players before, and now loses them.

## The phantoms' leader

`box-record` was meant to be led by a phantom, and in every large run it was not. Loading the state made the first ticks overdue, the first term failed, and the draw went to the real witness or the model.
Founding the world later failed too: a first term is lost if witnesses meet long before their world is founded, which costs its first tick half a second. The phantoms now stay silent until the founding.

## Tests

`a_leader_that_always_leaves_the_newest_batches_for_the_next_cut_has_nothing_refused`, `ticks_that_are_later_in_step_with_their_work_are_no_queue` and `a_witness_that_has_the_ticks_much_later_than_the_others_sheds_its_players` were each seen failing with the old rule.
The brake's model now adds execution to a tick's time. Its expected failure, of a slow leader, needs a delay of 400 ms in place of 300.

A tester (model) found two of the brake's tests too lenient. That of a hidden limit left the model's new execution out of its bound of 1,600 ms, and now counts it. It passes with less room: **the worst tick is 1,442 ms later than an idle one, where the old rule gives 633**, at 49,000 units a tick against 50,200.
The test of ticks that are later in step with their work had a fixed delay, and now has 3 µs for each unit in a closed loop. The old rule fails it, at 53,000 of 80,000 units.
