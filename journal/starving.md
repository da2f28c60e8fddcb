# Fetching what cheats withhold

**Decision.** After one quiet try, a witness *sweeps*: it asks every likely holder for everything that it lacks, each starting at a different batch. A batch's name is a hash over its parent's name,
so a peer can prove the names in a chain without sending it, and the chain then comes from many peers at once. What peers serve is unchanged.
**Reason.** A fetch must use every honest holder's budget, in one round trip, whoever lies. Asking one peer, then 5, then 25 did neither: it lost whole tries to liars, and then spent the honest budgets on copies.
**What it does not solve:** a cheating leader can still name more bytes than those budgets add up to.

## The problem

Two seeds of 3,000 had a late tick under `dawdle`. Its leader gives its cut and its accomplices' batches to a bare quorum. The accomplices attest nothing, so the certificate waits for the slowest of the honest third that was starved.

| Seed, at 654f982 | What the trace showed | What was missing |
| --- | --- | --- |
| 3200950: 64 witnesses, 2,033 ms | Tick 8 was final at 0.95 s. Of the 21 starved, 8 had executed it at 1.14 s, 5 more at 1.53 s, 7 at 1.82 s and the last at 1.96 s: a step for each try. A third of the peers hold the cut, so five of them all lack it in one try of eight. | Among 21 fetchers, somebody is always unlucky. A fetch that a certificate waits for must not rest on luck. |
| 3202510: 18 witnesses, 2,304 ms | Each cheat's lane was a long chain. Only its head has a known name, so it came from one peer at a time. | All honest holders must be able to send different parts. |

Both are frozen, as `starved-voters-need-three-tries-for-a-batch` (shortened, and among the long ones) and `starved-voters-fetch-a-chain-from-one-peer`. Seed 3002500, which once recovered too slowly on links of 862 ms, passes at 654f982.

`cuts/backlog.rs` had shown the same waste from the other side: [voters demanded more than an honest leader could fetch](censorship.md#what-peers-can-serve), and its test for 22 and 64 witnesses was ignored.

## Results

Batches of 672 that come too late for an honest leader, in that model with 64 witnesses. Each cell spans three or four runs, and the first row is from [censorship.md](censorship.md).

| | Batches of 60 kB | of 130 kB |
| --- | --- | --- |
| One peer, then 5, then 25 | 264 to 280 | not run |
| Sweeps. Those who delivered since the last one get the oldest wants | 2 to 7 | not run |
| And no single tries while sweeps go on | 0 | 67 to 97 |
| The same, but no peer is preferred | 0 to 4 | 29 to 47 |
| **Those who delivered in the last two sweeps are preferred** | 0 | 0 to 2 |
| The same, if liars answer every third sweep in order to be preferred | 0 to 1 | 0 |

Preferring the last sweep's helpers was worse than preferring nobody: a peer that has just sent 130 kB has no budget for the next sweep. These runs were made before the helpers' hands came to cover all wants.

The slowest tick in ms, over eight worlds each, when a third dawdle for 7 s, are next to each other in the line of leaders, and fill their lanes all the time. The cap is about 49,500 units.

| Witnesses, round trip | One, 5, 25 | Sweeps | Sweeps and links |
| --- | --- | --- | --- |
| 7, 200 ms | 2,163 to 3,100 | 1,977 to 3,212 | 1,882 to 2,320 |
| 18, 200 ms | 2,021 to 4,223 | 1,929 to 4,630 | 2,172 to 3,259 |
| 18, 300 ms | 3,082 to 5,041 | 2,930 to 4,751 | 2,647 to 4,088 |

The world's id changed before the last column, and with it the tickets. **A wrong guess:** we took both seeds for bad luck with small batches, so we built the sweeps first. Against long chains they gained nothing, since all holders
began with the same batch, and 3202510 still took 2,043 ms. With links its slowest judged tick takes 1,962 ms, which is little to spare.

With sweeps and links (59fd1e0, built just before its last rebase), the 974 fresh seeds from 3300000 to 3300999 that have at most 24 witnesses passed. In 80 failovers of 22 witnesses, with 7 killed and 1% of packets lost,
no tick was late before or after. The slowest took 1,620 ms at 654f982 and 1,827 ms now, and the mean of each run's slowest was 1,127 and 1,133 ms.

## Fetching ahead

The frozen seed still had a tick of 2,098 ms, which a later fault happened to excuse. We logged every batch that one starved voter got. **Half of the bytes were copies**, and not because sweeps deal badly: the voter knew too few names.
Before a cut is final it asked for 256 KiB of a lane at a time, which is three of the cheats' batches in 280 ms, while their heaviest lanes grew by nine in a tick. The rest piled up until the cut came, while the holders' budgets went on copies.
**A window must hold what peers can serve.** It is now one peer's share of a tick, if that is more: 512 kB with 18 witnesses, and unchanged from 35 on.

The slowest tick in ms, with 18 witnesses 200 ms apart, of which the next five leaders dawdle for 7 s with full lanes:

| | Six worlds | Twelve worlds: the median, and the worst | The frozen seed |
| --- | --- | --- | --- |
| A window of 256 KiB | 1,736 to 3,042 | 2,632; 3,214 | 2,098 |
| **512 KiB** | 1,647 to 2,644 | not run | 1,960, at a later commit |
| 2 MiB, which lets heavy lanes crowd out light ones | 1,630 to 2,652 | not run | not run |
| 256 KiB, and sweeps every 2.2 hops | 2,047 to 2,674 | not run | not run |
| 256 KiB, the neighbours' hands in random order, and no single tries for 600 ms after a sweep | not run | 2,583; 3,214 | 2,099 |
| The same with 512 KiB | not run | 2,298; 2,934 | 1,692 |
| The same with 2 MiB | not run | 2,148; 2,640 | 1,725 |
| The same, and voters complain after 5 hops of lateness in place of 10 | not run | 2,184; 2,642 | 1,749 |

Only the window helped, and the frozen seed still has little to spare. Replacing the leader sooner did not, since one heavy cut is enough, and its heir is the next cheat.

## Knowing the names in time

The frozen seed still sat on an edge: with round trips of 150 to 164 ms in place of its 156, three or four runs of eight had a late tick. **We first took that for the limit on serving**, since each tick was slower than the last.
Then we logged one starved voter's batches again. The cheats sent 2 to 3.6 MB a tick, where its holders may serve 4.1, and the first sweeps after a cut often knew only two names. Two invariants were missing.

- **A fetch can begin as soon as an honest witness holds the bytes.** Claims went out once a tick, so batches that were sealed just after one report stayed unknown until the next, and the holders' budgets lay idle. Now 256 KiB of one lane are reported at once.
- **No name that was known is lost.** Claims are dropped when a cut is final, and what lay beyond the window was then asked for as a chain. Every holder sent its head, and a whole sweep brought two or three new batches. Now those claims become wants first.

The slowest tick in ms, in the frozen seed's first 5 s with 4 s of dawdling. Each cell is one run.

| Round trip, ms | 150 | 154 | 160 | 200 |
| --- | --- | --- | --- | --- |
| Before | 2,256 | not run | not run | 1,817 |
| A window eight times as large | 1,768 | not run | not run | 1,693 |
| Heavy lanes are claimed at once | 1,827 | 1,484 | 1,365 | 1,685 |
| And a final cut's claims become wants | 1,476 | 1,487 | 1,371 | 1,567 |
| And a new cut starts no sweep while one is under way | 1,459 | 1,552 | 1,486 | 1,775 |
| **The same, but that sweep follows when the answers are due** | 1,286 | 1,527 | 1,540 | 1,659 |

**A wrong guess.** We first left the last rule out, since it gained nothing here. Then the frozen seed with 64 witnesses failed. A cut that came unasked began a second sweep 150 ms after the first, and two thirds of what the two brought were copies.
The tick that this seed judges took 2,355 ms so, and takes 1,672 ms with the rule. **That seed still has little to spare**: its cheats send more than holders may serve, so the same tick takes 1,894 and 2,095 ms
with round trips of 190 and 210 ms. The tick after it takes 2,026 ms, and only the seed's next fault excuses that.

## What remains

This section is history: peers now serve four times as much, and a cut's heaviest lanes are bounded. See [T6](bugs/T6-starved-voters.md).

**A cheating leader can still make ticks late**, as those tables show, and no way of asking can prevent it. The starved third has 22 honest holders, and each serves 230 kB a second: 5 MB a second in all, or 3 MB a tick.
A valid cut may hold 16 MB. There are three ways out, and each has a price that we did not pay.

| Way | Price |
| --- | --- |
| Voters refuse a cut whose heaviest third of the lanes exceeds 3 MB. | By arithmetic, 90,000 actions a second with the workloads' skew put 3.8 MB there. The rule cannot be kept for batches that voters lack: to a voter that holds one, 21 starved peers look just like 21 liars who say that they lack it. |
| Voters hold their votes for bytes that a third do not claim. | With 21 liars, one honest voter decides whether a cut fails. So an honest leader would have to hear what each voter has heard, which costs heavy lanes a tick, also while a witness is merely down. |
| Peers serve more, perhaps only while a certificate is overdue. | 21 greedy peers could then draw more than the 4.2 MB a tick that the flood test allows. |

**One starved voter is enough** for the attack, since without the cheats' attestations a certificate needs every honest one. So no rule for voters can tell it from one liar.
At 04fef12, three worlds of 18 witnesses with five dawdlers in a row had slowest ticks of 1,862, 2,552 and 2,583 ms. Once the lanes were full, most ticks took about 300 ms longer than the one before, as a queue does that is served too slowly.
**With all of the above but the rule on sweeps under way, they took 2,607, 2,451 and 2,703 ms**, which is no better, and in the first world worse. We did not trace why. A likely cause is that a cheating heir [no longer fails by accident](leaders.md#where-the-time-went-in-box-cheats).

A fourth way has no such price, and was not built. **The starved could serve each other**, within the budgets that they already have. They now all fetch the oldest batches first, and so have nothing to swap.
If each began elsewhere and said what it had, each would draw on 42 honest peers and not 22: by arithmetic 5.8 MB a tick in place of 3. That needs claims for batches that are final, and it still falls short of a full cut.

Attacks on the sweeps were tried by reading only. A false link names no batch that is wanted, and a partial `Links` leaves a want for the rest of the chain. A cheat that is preferred as a helper takes no hand from the others.
But cheats can keep sweeps going, and a new want that names no holder then waits up to 2.8 hops for the next.

A sweep also costs more than five requests did. One batch that stays missing for 2.8 hops can come from every holder, within their budgets. That was not measured on a busy machine.
