# The ordering engine

The engine is still the one chosen here. Who leads, the proposals between boundaries, the timeouts and the refusals have since been replaced: see [leaders](leaders.md) and [censorship](censorship.md).

## The problem

64 strangers must agree on each tick's inputs in three hops, through a leader's death, and we may not write our own consensus.

## The engine

| Option | Figures, 64 nodes at 200 ms | |
| --- | --- | --- |
| CometBFT | certified p99 2.07 s at 500 actions/s at best; see [cometbft.md](cometbft.md) | the result is signed a block later |
| Malachite | not built | a dead proposer costs a whole timeout and two hops, every time; no deterministic runtime |
| `simplex`, rotating leaders | 324 ms healthy; worst tick 2,034 ms with 21 dead | the dead keep their turns |
| **`simplex`, a stable leader, a proposal every 300 ms** | 323 ms healthy; worst tick 1,468 ms with 21 dead | chosen |

The `simplex` rows are from simulations made before this code, without lanes or execution.

## What we built around it

**The proposal between boundaries is the parent's digest again.** It exists only so that timeouts can be shorter than a tick. As a real cut it
would need sending and syncing, and a long split vote would leave a chain of thousands for a newcomer to walk. As a repeat it needs no data,
and the chain holds only cuts that close ticks: at most 128 beyond certification. We do not use the engine's `marshal` for that reason.

**Timeouts grow by slowing the engine's clock.** They never grow by themselves, and at 300 ms a hop nothing was ever final. A watchdog
that restarts the engine with longer ones would lose the votes in memory on all witnesses at once. So the engine gets a context whose clock runs up to 17
times slower after five leaders have failed although they proposed. (At first any live leader counted, so 21 mute ones in a row were taken for a slow network and cost 50 s.) Our first version came back one level at a time, which took 20 s after an overload; it now drops straight to what the last 12 views needed.

**The engine's journal goes through our log.** It makes, syncs and removes a file for every view, and the batches needed a sync of their own before it.
Its files now live in memory and its writes in the lanes' log, so a vote costs one sync, which covers what it vouches for.

**Routine quorums go to 9 peers, not 63.** Everybody makes its own from the votes. The copies were 2.8 KB each, four a tick on every link.

**Execution yields to voting**, by thread priority. A vote needs microseconds, and was waiting behind four busy cores.

| Milliseconds after the boundary, p50, on 4-core machines at 30,000 actions/s | proposal judged | final | certified |
| --- | --- | --- | --- |
| 8 witnesses, before those three changes (`5ea5005`) | 126 | 369 | 483 |
| 32 witnesses, after (`c7e56be`) | 113 | 346 | 458 |
| The links alone (200 ms and up to 10 of jitter) | 100 to 105 | 300 to 315 | 400 to 420 |

The two runs differ in more than these changes (the committee, and a quicker executor), so the table does not apportion the gain.

**Witnesses are kept out of step.** In `box-peak` the leader was replaced every 24 ticks, exactly. All 64 log the same bytes, so all began a new segment and freed an
old one in the same tick, on the path of the vote. Each now draws its own segment size, and frees old ones beside the writer (`598915d`).

**Checkpoints were the first bottleneck, twice.** On separate machines one large sync of 60,000 scattered pages held up every vote's sync for seconds (wait p99 6.8 s,
`5c95c43`), so they are now written a little at a time. On one machine we blamed the processor for `box-peak`'s 3.5 s, and pooled checks and changed priorities to no effect
(`30e42da`). The stage times showed syncs of 40 to 100 ms from the first checkpoint on. Writing pages in long runs gave 1.8 s (`78a7014`).

**A refusal is `false`, not silence.** The engine asks that `false` be kept for what all would refuse. Lagging and censoring are local judgements, but
they only ever become more true, and the engine treats `false` as a timeout that came early. Staying silent would cost 800 ms for each cheating leader, against about 300.

**Nobody is banned.** The engine's bans close the link, which also carries the peer's lane and its way back. A peer that sends something false is not heard on the engine's channels for up to 2.4 s.

## A halt is not a slow network

The audit found ticks 5.9 s late with a bare quorum, and one witness's timeouts at 750%. Pausing three of seven processes six times in a row brought
them to 1,700%, and the logs showed three causes.

1. **Every halt ends a term**, often two or three while links come back, and each counted as a strike. Now a term that ends over 2 s after the last
   final view is no strike, and if the next view is quick, the ones that followed it are forgotten. On a slow network terms go on failing, and still count.
2. **Pings that had waited out the halt** were answered in a burst, and read as round trips of up to 1.6 s. The next strike then added a level to that, and kept it.
   Now an answer in a burst counts for one round less, and the distance is judged after the burst.
3. **After a pause each link stalled for exactly 1.25 s.** The p2p library limits its own pings, and stops reading a link when two arrive together. Any hold-up
   of 2.5 s or so queues two. It now pings once a year, and an empty message keeps the link alive. The simulator has no such pings, so it could not see this.

| Worst tick when two leaders die 2, 3 and 4 s after nine halts (simulated, 7 witnesses, 20 ms) | ms |
| --- | --- |
| before (`d9772ec`) | 1,407; 3,108; 2,520 |
| the halt's own term is no strike (`0330b3d`); timeouts still reached 225% | 1,307; not run; not run |
| and the terms after it are forgotten (`d123d45`); they stayed at 100% | 308; 307; 609 |

We had guessed that timeouts fell too slowly, and that the stall was a link being dialled anew. The first test of the stall passed without the fix: its
holds were in step with the pings.

**Slow disks were not taken for slow.** With 700 ms for every sync, each leader's proposal left after its term had ended, so it seemed mute and was no strike:
the worst tick took 82 s (simulated). Counting leaders who had sent a cut gave 51 s. Now any failed term counts while the witness's own last sync was slow,
which no cheat can bring about: 30 s. At 1.5 s a sync it is still 83 s.

## What remains

We gave a view 680 ms to be notarized, not the 550 of the first simulations, so that one fetch of a withheld batch fits inside it. The price is that a leader
who proposes something that cannot gather a quorum costs about 800 ms. The README gives the worst cases.

An elector that skips leaders who are silent closes the gap for crashes (846 ms for 21 in a row, in the first simulations). It needs `elect` to be impure, which the
engine's contract forbids, so we left it.
