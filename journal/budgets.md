# Budgets for a large world, and the cost of each peer

**Decision.** Budgets and buffers follow from the founded cap and the witness's link, in `crates/protocol/src/capacity.rs`. The default cap stays at 26,000 units a core.
A leader names a busy world's closing batches although it can pass them on only to a few relays, since otherwise they would all wait a tick.
Probes ride in reports, light lanes seal less often, and doors hold back when even the least cap is too much.
The constants had been chosen for 30,000 actions a second, and refused or delayed several times that.
No run of 64 machines has tested these figures yet.

## The cap

300,000 actions a second are 264,000 units a tick, and the doors' headroom needs about 312,000. So 8 cores get 320,000, where they had 208,000. That is what the load needs, and no measurement of what a core bears: the brake covers the difference.
In the closed loop of `lanes/tests.rs`, a world founded for 2 cores still has no room for 2.6% of 75,000 a second on lanes with a skew of 0.5. Found it for 4.

## What a leader can pass on

25 MB for 21 lanes and 63 voters are 19 kB a lane. An average closing batch has that much at 75,000 a second.

| Option | Verdict |
| --- | --- |
| Trust a lane until it is caught | Not built. 21 owners could put 98 MB on each honest leader's link. |
| Erasure-coded pieces, or requests that the leader hands on | Not built. The second lets a cheating leader make every witness send 25 MB a tick. |
| **At least 8 secret relays, found by the usual sweep** | Chosen. It needs no new message, and allows 149 kB a lane. |

The price falls only on a busy world whose owners withhold: by arithmetic the vote comes about 6 hops after the boundary, of the 7 allowed, so a lost packet then ends the term. A unit test checks the leader's bound. No simulated cheat has reached the relays.

## Each peer

| Change | Gain, by counting |
| --- | --- |
| Probes and their answers ride in reports | 3 of about 11.5 messages to each peer in a tick |
| No early batch of fewer actions than peers | one more message, and half of the claims, in a light lane |
| A lane is searched for missing batches only when a new one is widely claimed | at most the 1.1% that the search took in an overloaded witness |
| Pools of at least 2,048 signatures while nothing waits; verbs stay in the batch's buffer | fewer threads woken, and one allocation less for each action |

The gain in time is small and not established. 24 witnesses shared 4 cores of a busy machine, with modelled links of 200 ms and 1,000 actions a second. The busiest took 0.146 cores at 93ed34e, 0.145 at 45eb8ef and 0.137 with these changes and packing, but without the verbs' change.
In two more rounds all three builds filled the cores, with 1 and 1, 9 and 0, and 1 and 26 late ticks. We had guessed that the engine's 193 seats were dear, but its own functions take 0.3%. The profile is flat.

Writing the log with `RWF_DONTCACHE` took 2.2 to 2.4 ns of processor a byte, against 1.9 to 2.1 without, in three runs each. So the log is as it was.

## Overload

With 16 witnesses on 4 cores and a rush of 14,000 a second, ticks took up to 19 s and were still late 10 s after it. Execution starved for seconds behind gateways of a higher priority, and the brake could not go below a quarter of the cap.
Doors now go down to a sixteenth. On simulated machines that cannot bear the least cap (`lab/tests/overload.rs`, one seed, against 45eb8ef), late ticks fell from 34 to 5 and the slowest from 5.2 to 2.4 s.
But 405 actions a second were certified where 458 had been, and 1,647 were refused as expired where 577 had been. Players waited for a minute in both.

A rule for full links lost: see [its bug](bugs/batches-full-links.md).

## The default cap went back

The 40,000 units a core above lasted until the first whole test run. Three tests of [a flood's memory](bugs/H14-costs-beyond-their-bounds.md) then kept 928 to 1,115 MB, where 900 are promised, and [a serial tick](flat-state.md) at that cap took 639 ms.
We had raised the cap for what the load needs, and not for what a machine bears. So the default is 26,000 again. A world that wants more names its cap at the founding.
