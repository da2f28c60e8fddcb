# How votes go before players, when nobody knows the link's rate

**Decision.** A witness times its own uplink's queue one way, by stamps that go with its votes and batches, and takes the median peer.
A wait and the bytes that were sent before it give the link's rate in one step. Players are paced just below that, after votes and batches.
On a link of 12 Mbit/s that was declared as 40, this alone raised goodput from under 600 to 2,991 of 3,000 actions a second.
[docs/internals/network.md](../docs/internals/network.md#sharing-the-uplink-with-players) has the rules.

## The problem

The gateway paced by `link_mbit_s`. If that was too high, each round overflowed the provider's queue, the witnesses' windows shrank, doors shut, and refused players moved and fetched whole scenes.
Serving QUIC first in the queue cured it, but the queue is not ours. Two earlier pacers followed QUIC's round trip and fell to 5 Mbit/s: a round trip includes the peer's queue and held acknowledgements, and a delay does not say whose bytes caused it.

## The measure

If a mark that was sent at *t* waited *d*, then all bytes since any earlier *s* passed within *t − s + d*. The largest such rate is a lower bound for the link, and is the link's rate if the wait was in its queue.
So a batch that waits behind itself shows the true rate, and calls for no cut. That is what a pacer by delay cannot tell. Without drops, the figure was within 3% on the first two late marks. Headers and acknowledgements that are not counted lower it by just what they take.

## The designs

All four are in 9fed8639, chosen by `HM_DESIGN`, on the same stamps and the same gateway. The two losers had one tuning each.

- `declared`: the old rule.
- `delay`: a fifth down in each round trip with 25 ms of queue, else 2% up.
- `window`: no pace, but a bound on the players' bytes beyond the last mark that was heard of, moved by the same rule.
- `rate`: the one that ships.

| Packets in virtual time: the slowest 5% of votes in ms, and the players' Mbit/s | `declared` | `delay` | `window` | `rate` |
| --- | --- | --- | --- | --- |
| 12 Mbit/s declared as 40; players want 6 | 207; 6.1 | 12; 6.0 | 35; 2.2 | 14; 6.0 |
| players want 9 | 425; 9.1 | 2; 0.3 | 35; 2.3 | 13; 9.0 |
| declared as 1,000, a queue of 2 s; players want 40 | 2,377; 11.2 | 2; 0.4 | 40; 2.2 | 25; 9.4 |
| 20 Mbit/s beside a TCP upload, a queue of 150 ms; players want 8 | 137; 8.0 | 92; 0.3 | 97; 0.3 | 83; 7.7 |

| `box-overload-link`, real packets, seed 7101, one run each | `declared` | `delay` | `window` | `rate` |
| --- | --- | --- | --- | --- |
| Goodput in the rush, of 3,000 | 491 | 1,056 | 1 | 2,943 |
| In time after it | 71% | 91% | 1% | 100% |
| Peers' packets dropped in the rush | 9.4% | 0 | 0 | 0 |

The losers ran on a busier machine. `delay` takes each burst of batches for a reason to cut. `window` fails because the news takes 300 to 500 ms: a window that fills the link is also a burst that overflows it.
Its run left actions without a fate at the end of the drain. Clocking by the players' own acknowledgements was not built. It needs a system call for each socket, and slow or hostile players would set the pace.

## What it gains, and costs

With the old gateway, door and clients, the first version of the gauge gave 2,991 in the rush and 100% after it, with 2.3 connections a second (seed 63, one run).

These runs compare 6c431b9d with dec10a58, which also has the new gateway, door and clients. They ran in turn on a quiet machine of 32 cores, three workloads side by side. `box-deep` had 800 MB of state, 70 s and 16 cores.

| | Before | After |
| --- | --- | --- |
| `box-overload-link`, new seeds: goodput in the rush | 387; 597; 438 | 2,501; 2,632; 2,769 |
| after it, of 1,500 | 598; 844; 570 | 1,499 each |
| late ticks | 5; 5; 7 | 0 |
| `wire-harsh`, wait p99 in ms: the download | 2,278; 1,242; 1,249 | 1,249; 1,268; 1,253 |
| five die | 1,638; 1,404; 1,319 | 1,500; 1,482; 1,482 |
| a bare quorum | 1,228; 1,228; 1,233 | 1,224; 1,225; 1,229 |
| `box-deep`, wait p99 in ms | 1,481; 1,457; 1,583 | 1,514; 1,437; 1,486 |
| its first 40,000 logins, p99 in s | 0.8; 0.4; 0.7 | **25.8; 24.8; 24.9** |

The rush lost goodput at that commit's door. The logins were put off by a gateway that took the first, low pace for the link's rate (changed in 79d8cd57).

At a561bea0, on a busy machine, three new seeds of `box-overload-link` gave 2,896, 2,918 and 2,796 in the rush and 100% after it, with at most 5.3 connections a second. No packet was dropped, and no queue exceeded 52 ms. One run at each other load:

| Offered, to 1,500 players | 1,500 | 2,250 | 4,500 | 6,000, to 1,900 players |
| --- | --- | --- | --- | --- |
| Goodput | 1,500 | 2,250 | 3,140 | 2,325 |
| Seconds until the wait was normal | 0 | 0 | 2 | 6 |

No tick was late. The last figure is 74% of the best, and so misses the aim of 80%.

**Measuring costs something where the link is ample.** Four witnesses with 10,000 players on loopback, at 9fed8639:

| | `declared`, two runs | `rate`, two runs |
| --- | --- | --- |
| Wait p50 and p99, in ms | 834, 1,178; 893, 1,199 | 917, 1,205; 917, 1,210 |
| All log in as the witnesses start: p99 in s | 0.3; 0.3 | 8.3; 8.3, and 5.4 at a561bea0 |

The pace stays within twice what the link has carried, which draws a round out, and it takes about 4 s to climb from 10 to 400 Mbit/s. Remembering the rate across restarts, or doubling at first, were not tried.

## A busy host

On [16 rented machines](where-the-time-goes.md), seven hosts took 2 to 4 of a witness's 8 cores, in stalls of tens of milliseconds. Two late marks within two ticks were then the rule. Each pair ended the climb or cut the pace,
which stood at 50 to 350 Mbit/s on links of 1,000 for the whole run. Rounds took 500 ms, and the cap fell to its floor.

The test stalls the links' thread and the packets' way out, each for a third of the time. Its quick link is declared as 200 Mbit/s, so the ceiling is 180. Its slow one has 12 Mbit/s and a queue of 100 ms.

| Rule | The pace on the quick link | The slow link: players' Mbit/s; the slowest 5% of votes, ms |
| --- | --- | --- |
| Two late marks | 48 | 6.2; 88 |
| Marks that arrive together count as one | 48 | 6.5; 88 |
| And a wait counts only beyond the thread's own longest recent stall (0b217b07) | 180 | 6.5; **1,527** |
| Two late marks, and none since that was too quick for their rate | 67 to 72 | 7.2; 88 |
| **Three such, or one and an overflow** | 180 | 9.1; 94 |

Measuring the stalls was the obvious cure, but the allowance hides any queue that is shorter than a stall. The marks themselves tell the two apart: a queue that the pace causes cannot vanish while the pace goes on.
Three marks alone were too slow for a queue of 40 ms, which overflows first.

**The price** is one more mark before a cut. Beside another program's upload, in a queue of 40 ms, the slowest votes take 203 ms where they took 69, and the players get 8.0 Mbit/s where they got 6.5.

On 64 machines the median pace then stood at 440 Mbit/s, and grew by only 0.4% a second. Links' round trips were 25 to 35 ms over the path's, so we infer that most marks showed the 10 ms which count as a first sign of a queue.
A short wait now counts only beyond the mean of the last ones. With 25 ms of jitter, a pace of 30 Mbit/s is back at its ceiling of 90 within 15 s, where it had reached 34 after 36 s.
Taking that mean only from marks without players' bytes ahead of them gained nothing: while the pace is too low, there are none.

## Logins after a start

A shortened `box-deep` had logins of 8.4 s at the p99, where 6df7ebea had 0.36. The pace's climb took only 4 s of that. The gateway took the climbing pace for the link's rate, and put a third of the newcomers in line, whose far end returns after 8 s.

While the pace grows by its largest steps, waiting for it now counts for nothing: not for logins, places or the cap. And the first pace is a hundredth of the declared rate, if that is over 10 Mbit/s.
With 16,000 logins in 2 s at four gateways, the p99 went from 8,521 to 358 ms, in one run each. The two changes were not measured apart, and that trial declares 100 Gbit/s. With the default of 1,000 Mbit/s the climb remains.

Bursts as probes were weighed. A new connection's window holds most of a login back, so they would prove up to three times too much, and what is left is no quicker than doubling.

## Wrong guesses

- **Starting at the declared rate,** or at a 16th of it. What the queue drops stays in the players' sockets, and the kernel sends it again at no pace of ours. Resent stamps then seem late by a round trip. Saturated, votes stayed 1 to 8 s late. The pace now starts at 10 Mbit/s and has to prove each step.
- **Reading a rate from an overflowed queue.** It is too high by what was dropped, and too low if the stamp was resent. The pace now falls to an eighth until a mark finds the queue empty.
- **Going back to the declared rate when answers stop.** Behind a deep queue they stop because of us.
- **Taking whatever is left after the pause for another program's queue.** On real packets it was the players' resends, and the pace went from 11 to 21 Mbit/s. Now the pause must have failed to shorten the queue.
- **That the pause would show another program's TCP.** It drains its own queue as soon as we stop, and the players fell to 2.2 of 8 Mbit/s. Hence the bound at three quarters of the best rate carried.
- **Stamps on every link at all times.** In an outage they piled up beyond the peer's quota, and a split took 2.6 s to heal. Now at most 14 are unanswered, and only a witness with players sends any.
- **Judging a stamp by half of the peers.** A third of cheats that answer first were then the median. It takes two thirds.

## What remains

- On a link that was declared correctly, players still add at most 5 ms to a vote. On one that has to be measured, the limit is looser: a cut takes a queue of 25 ms, and the tests allow 40.
- A queue of 10 ms, shorter than one batch, loses votes whatever the players do. Players got 6 of 9 Mbit/s there, and the slowest votes took 500 ms. Pacing batches by the same rate might cure it.
- When a link falls from 100 to 12 Mbit/s at once, votes are 1.6 s late for about 7 s, and up to 7 s late for about 15 s behind a queue of 2 s. Players then get little for some seconds.
- If the way to most peers grows by over 200 ms, that passes for a deep queue for up to 20 s.
- The rate replaces the gateway's two guesses. Each link's congestion window stays, since it guards against one peer's narrow path, and so does the door's limit by those windows' backlogs (`ordering/src/uplink.rs`). Players no longer set either off, except in an overflow.
- Followers have no peers to answer stamps, and go by `link_mbit_s`.
