# Who leads

**Decision.** The engine's only leader is a ghost that each witness plays for itself, and our own pacemaker decides whose proposal the ghost repeats. After a failed term every witness
bids. The heir's bid wins at once, and otherwise the lowest lot. Each tick has deadlines, counted in measured hops from its boundary.
[The protocol](../docs/internals/ordering.md) has the rules and the argument.

**The problem.** At 7101467 the engine chose leaders in a fixed order, and had to wait for each in turn. So failures added up: 21 dead leaders in a row took 3.4 s, 21 mute ones 9.8 s and 21 spoilers 17.9 s.
Its timeouts were for a view and not for a tick, so a leader could stay just inside them for ever. To lengthen them we slowed the engine's clock, by [rules](ordering-engine.md#a-halt-is-not-a-slow-network)
that had gained a case with each failing test. An outside review found all this. Our seeds had excused it.

## Options

The slowest tick in ms, with 64 simulated witnesses 200 ms apart. A healthy tick takes 425 ms. The old rule was run at 7f88697, which is 7101467 with the new cheats.

| | The old rule | The review's prototype (549299e) | Chosen |
| --- | --- | --- | --- |
| the leader is killed | 545 to 846 | 545 to 848 | 522 to 824 |
| 21 dead in a row | up to 3,354 | 923 to 1,226 | 804 to 1,118 |
| 21 mute in a row | up to 9,793 | 914 to 1,213 | 1,097 to 1,098 |
| failovers with a late tick, with 21 killed at random and 1% of packets lost | 50 of 100 | 7 of 24 | 17 of 100 |
| one cheat behind a dead leader | 1,332 to 1,638 | 1,670 to 1,971 | up to 1,612 |
| failovers with a late tick, with 21 spoilers at random | 34 of 200 | not run | 19 of 200 |

The prototype has the ghost, the heir and the lot, and we kept those ideas. We rebuilt the rest, since it still timed views and not ticks, and took whichever bid was best at the end of a wait, so that one late
bid could split the voters. We did not build an elector that skips the silent, which the engine's contract forbids, or a consensus of our own, which the brief forbids.

## How it got there

Somebody who wrote none of it aimed cheats at each version, and somebody else [model-checked](model-checks.md) it. Each row names the invariant that was missing.

| Version | What broke it | What was missing |
| --- | --- | --- |
| 4b3e75a, the first | One cheat backed a late bid to exactly a third of the voters, and made a tick take 2,323 ms. | All honest bids must be in before anybody backs one. |
| | Five spoilers in a row took up to 4.8 s. Each had an empty cut notarized, which made the next its heir. | Only a term that lasted has an heir in the line. |
| | One unasked `Pong` set any witness's hop to 2 s. | A hop is measured from the answers to one ping. |
| 57aa7b3 | With a bare quorum and 1% loss, 8 of 8 failovers had a late tick. Every stage then waits for a resend. | A slow view must not hold up the next, so leaders and voters run one view ahead. And a view that nobody opposes will become final, so it gets more time. |
| 27474cc | A cheating heir made a tick take 2,141 ms. Voters who followed others gave it a drawn leader's longer deadlines. | All give a term the same deadlines (ec98374). |
| | One leader kept its batches from a third of the voters and withheld its attestations. Cuts were final in time, ticks took up to 5.3 s, and nobody complained. | The promise is about certificates, so a tick that voters had to fetch counts until it is certified. |
| ec98374 | Two spoilers in a row took 2.5 s, and 16 of 40 failovers were late in a small committee: worse than the old rule. Each paid for a draw as well as for its term. | A draw need not be waited for if its tickets came a term earlier: the deputy (679a4a3). |
| 679a4a3 | Seed 2001115 had a tick of 4 s. A cheat voted ahead for the next term, and was mended. 50 s later its honest vote conflicted, and got it muted while the quorum needed it. | Muting only bounds work, so it begins only once a peer has caused some. One budget replaced a set and a counter. |
| 13b540d | On real processes after a heal, all refused an honest leader's second view. It had bid twice, and built on the wrong bid. | A leader runs ahead only from a parent that it is sure of. |
| 3707cc1 | In `box-cheats`, 17 flooders were not signing 10 s after they were mended. Nobody had answered their requests, so one missed batch had cost each a download. | A mended witness must be able to keep up. A shunned peer now gets an eighth of its share. With all of it, the slowest 1% waited 3,395 ms. |
| a0fd5f1 | Seed 3001646 halted for 6.6 s. A cheat had signed a vote for a view far ahead. Mended, it was shown that vote, and waited for that view. | Such a vote needs a new nonce, and not its view (689c374). We first just deleted the wait (e1426e8). The attacker showed that a lost log could then vote in a halt after its twin had stopped, and that the vote kept the log from being pruned. |
| 73e7481 | Two older tests failed. Three equivocators took 1,977 ms, since bidders asked one peer at a time for their parent. After a crash everywhere, a view whose votes were lost got a draw's deadline. | A cut is small, so five peers are asked at once. A start in mid-term waits for one resend (453cc15). |

**Wrong guesses.** We thought that one resend in each deadline would cover 1% of lost packets. With 43 voters left and all of them needed, nearly every stage loses one. We thought that drawing a leader would help against spoilers:
it only bounds the run of them, and makes each dearer. And we judged leaders by finality, because that is what the engine reports.
We blamed probation for seed 3000400, and cut it from 30 s to 5 s. The run did not change by a bit. We kept that, since it removes a constant.

## Results

`hollowmere-lab leaders`, with 64 simulated witnesses 200 ms apart. The first table is of [453cc15](../bench/results/leaders/2027-01-02-453cc15.csv), and the rest of
[a0fd5f1](../bench/results/leaders/2027-01-02-a0fd5f1.csv).

| | Runs | With a late tick | The slowest tick, ms |
| --- | --- | --- | --- |
| 1 to 21 dead leaders in a row | 105 | 0 | 1,118 |
| 1 to 21 mute ones | 105 | 0 | 1,099 |
| the leader and 20 others killed, or paused; 0.1% loss | 100, 100 | 0, 0 | 1,641 |
| the same at 1%. The old rule had 50 and 59 | 100, 100 | **17, 16** | **2,550** |
| 21 spoilers at random. The old rule had 34 | 200 | **19** | **3,536** |
| one `spoil`, `usurp` or `dawdle` behind a dead leader, with 0 or 19 others dead | 60 | 0 | 1,638 |

With nobody down, two runs of ten minutes at 1% loss changed no leader. At 300 ms a round trip, the slowest tick took 1,638 ms with 21 dead leaders in a row and 1,804 ms with 21 mute ones.
At 1 s a healthy tick takes 2.0 s, and those failures 5.3 and 6.3 s.

| The slowest tick in five minutes, ms; one run each, with the leader among the cheats | 1 cheat | 21 cheats |
| --- | --- | --- |
| `wrong_hash`, `rush_clock`, `lie_to_clients`, `bad_snapshot` | 428 | 431 |
| `mutate` | 642 | 876 |
| `withhold` | 825 | 1,099 |
| `hoard`, with quotas of 15,625 and 1,024 actions. With 21 full lanes the simulator ran out of 32 GB | 826 | 1,107 |
| `equivocate` | 641 | 1,174 |
| `censor` | 637 | 1,268 |
| `flood` | 970 | 1,292 |
| `usurp` | 1,369 | 1,650 |
| `spoil` | 1,158 | 1,954 |
| `dawdle`, with a quota of 64 actions. At 3707cc1 the 21 had 3,022 | 1,076 | **2,010** |

At 453cc15 one minute of `dawdle` had 1,075 and 1,720 ms. The five minutes were not run again.

On real processes, `box-cheats` keeps every promise but **misses** its limit on the wait: see [bench/](../bench/README.md#where-we-stand).

### Seeds

| Seeds | At | Failed |
| --- | --- | --- |
| 3000000 to 3002999 | 3707cc1 | 3000400, 3002500 and 3002752 |
| the same | a0fd5f1 | 3001646, 3002500 and 3002752 |
| 3100000 to 3102999, which led to no fix | 453cc15 | 3101369 and 3101977 |
| 3200000 to 3202999, which led to no fix | de30169 | 3200238, 3200950 and 3202510 |

None gave a wrong answer. 3000400 and 3001646 were the made-up view above, and 3002752 was a bid that waited for its parent. Those three pass at 453cc15. These failed then:

- **3002500.** On links of 862 ms with 21 equivocators, five terms in a row fail after a heal, and the recovery takes 12.4 s.
- **3101977.** With three spoilers of eleven, two terms in a row fail, and a tick is late. A partition began 2.3 s after its boundary, within the 3 s that it was allowed.
  The judge was wrong: it gave the tick a further second, but asked for a healthy quorum only during the first two. The seed is frozen as `split-begins-after-two-spoiled-terms`.
- **3101369.** A cheat signed a vote that its log lacks, lost power, and was shown that vote. To its new start the log looked old, so it rightly stayed out of a halt, and its side of a split had no quorum without it.
  The judge was wrong to call it healthy. Such a start now counts as one on a damaged log. The seed is frozen as `mended-cheat-restarts-in-a-split`.

At de30169, 3200950 and 3202510 each have a late tick, of 2,033 and 2,304 ms, under a third who dawdle. In 3200238 the players waited up to 3,760 ms for 3 s. The first two are [traced and frozen](starving.md).

[The failovers were run again](../bench/results/leaders/2027-01-02-de30169.csv) there. Dead or mute leaders in a row took at most 1,117 ms. Of 200 failovers with 21 down, none had a late tick at 0.1% loss, and 24 at 1%.
With 21 spoilers **at 0.1% loss, 69 of 200 had one**, against 19 without loss: two spoilers in a row take 1,950 ms, so one resent packet makes them late.

### Three equivocators in a row

The test allows three equivocators of ten 1,950 ms at 240 ms a round trip, which is 15.6 hops. We ran its story with other seeds, at each of its three moments.

| | Runs | Over 1,950 ms | Over 2 s | The slowest, ms |
| --- | --- | --- | --- | --- |
| at 1a054ba | 270 | 6 | 6 | 2,773 |
| with [a cut asked of 25 peers at once](starving.md), and other tickets | 222 | 6 | 4 | 2,294 |
| with the [tick's seed](seed.md), in 50 worlds | 150 | 4 | 3 | 2,295 |
| at 04fef12, whose new rules give those worlds other ids | 150 | 0 | 0 | 1,920 |
| that, with the first form of the two rules below | 150 | 0 | 0 | 1,726 |
| **as they are now** | 150 | 0 | 0 | 1,725 |

**A wrong guess.** We had argued that no rule could hold this limit for every draw, since nothing marks a cheat before it has led. That is true of cheats who wait for their deadlines. But these do not wait,
and the traces of the four slow runs showed time that was lost for no reason.

- **There was often no deputy.** The best ticket was the last leader's or its failed heir's, who may not lead, and nobody took their place. So all waited 2.6 hops for a draw.
  The missing invariant: **whoever ranks last is not in the draw for deputy.** We first left out every leader that a witness had itself chosen since the last final view, so that none could fail twice.
  But after a split draw those differ, and in `two-gateways-replay-a-halt` they split the next term too. Now only certificates decide, and a deputy who fails without a notarization can be drawn again.
- **Those who got the losing cut had to ask for the winning one**, after they had learned that it was notarized. Their bids and their next votes build on it, so both came two hops late.
  The missing invariant: **whoever learns of a notarization can build on it.** The cut now goes unasked to each peer that voted otherwise, and arrives with the notarization. It is charged to that peer's budget for answers.

The mean of each run's slowest tick fell from 1,593 to 1,369 ms. The two rules were measured only together. Three `spoil` cheats in a row are still late.

### Where the time went in `box-cheats`

In the report of de30169, the slowest 1% of a second waited over 3 s for 9 s under `withhold`, for 9 s under `censor`, and for 14 s under `flood`, which also has all 369 actions that expired.
We simulated those three and `equivocate` with 22 witnesses, 7 cheats, 600 players and no hostile ones, at 04fef12. Of 845 actions that waited over 3 s, 685 were under `censor`, 128 under `flood`, 26 under `withhold` and 6 under `equivocate`.

**Under `censor`, replacing the leader made its honest heir fail.** A voter complains of a cut as it votes for it, and 22 complaints come sooner than 43 votes. So everybody gave the view up, bid on its parent, saw it notarized 8 ms later, and bid again.
Voters were split between the heir's two bids, and the lead went to a deputy, who is a censor one time in three. We had known this as something that a cheat might arrange, and had missed that it was the usual case.
The missing invariant: **a term that ends by choice ends between two views.** Complaints now leave a view that is under way one hop to be notarized.

| Eight worlds of 22 witnesses, of which the leader and six others censor for 9 s | Before | After, with the first form of the deputy's rule |
| --- | --- | --- |
| Each world's slowest tick, ms | 743 to 1,610 | 430 to 435 |
| Actions that waited over 3 s, of 12,496 | 566 | 175 |

We did not have voters hold their vote until the complaints are in. An honest heir could then put the censored batches into the same tick, but each further censor would add to that one tick's delay.

**The rest is not ordering's.** The first censor still costs its victims the inclusion time. Under `withhold` and `flood` every slow action was first sent to a cheat's door, and its player then tried several cheats in a row,
or stayed through many refusals, since a flooder's full door looks like an honest one. After a move, the client's credit let the backlog out over 4 to 5 s more.

### Clocks that are behind

The [audit](audit.md) saw two witnesses whose clocks were an hour behind take four terms in a row, and a tick take 2.18 s. They won with bids that closed no tick. The missing invariant was that a witness bids only if it could lead.
One whose clock has not reached the parent cut's last tick now makes no bid. With four such leaders of 13 in a row, the slowest tick of twelve simulated runs fell from 2,145 ms to 1,193.
We did not rank empty bids last: an honest heir's bid is often empty, and a cheat could always win by bidding later.

### An heir with two bids

Seed 3301404 had a tick of 2,094 ms under one censor of six. Complaints ended its term while a view was being notarized, so the honest heir bid on two parents. Its second bid reached the voters 4 ms after they had chosen the first,
but the heir chose the second itself, and the censor did not vote. The missing invariant: **an heir does not know which of its bids the others took.** With two that both stand, it now follows their votes.
That costs a hop, and only if its vote is needed. We first applied it to every winner, and the model check showed that this only made a draw a hop longer. Voters can still be split between the two bids, though [complaints no longer cause that](#where-the-time-went-in-box-cheats). The seed is frozen as `heir-votes-for-its-other-bid`.

Seed 3301767, the only other failure from 3300000 to 3302499, was the simulator's. The twin of a mended cheat went on flooding, and used up the answers to its key's roll calls. It is frozen as `twin-floods-after-its-fault`.

## What remains

- Two cheating leaders in a row take about 2 s, and three are late. No rule avoids that altogether.
- The model shows [three ways](model-checks.md#what-it-found) in which one cheat can fail an honest witness's term. The first can recur in every draw. A wait of 2.1 hops for bids closes it, and would cost
  every draw 100 ms. We left it open, since a deputy needs no draw, and since every wait grows after eight failed terms.
- Who ranks last follows from a witness's own newest final view. Cheats who release a finalization in mid-draw can so split that draw, if the leader before last is the deputy or has the lowest ticket. And a leader whose view was both
  notarized and nullified escapes the last rank by bidding on the older parent. Both were found by reading. The first costs a term in about one such draw of 32, and the second still needs the best ticket.
- A cheat whose ticket would make it deputy can show that ticket to only some, who then differ about the deputy. That costs a term. We found it by reading, and have neither modelled nor run it.
- **A leader that starves voters can make a tick late before it is replaced.** Its certificate needs every one of the starved, so the unluckiest fetch sets the time. Asking five peers for a cut took one such leader behind 20 dead
  from 2,029 ms to 1,478. Batches are still asked of one peer first, though [not of their owner](peers.md#a-test-that-failed-and-was-right-to). [starving.md](starving.md) goes on from there.
- A mended cheat that is shown a made-up vote *in a halt* can still be kept out, or keep its log from being pruned. No test covers the dropping of such votes by itself.
- With full lanes, the first tick of such a leader took 2,175 ms with 5 cheats of 16 at fd88acf. Our runs of `dawdle` with 64 witnesses use small lanes, because full ones take over
  ten minutes for each simulated minute.
- After a long halt under load, the backlog takes a busy machine longer to check than a deadline allows. Leaders are then replaced several times over, to no purpose, until it is done.
