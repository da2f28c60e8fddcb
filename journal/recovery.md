# Players are back as soon as the world is

**Decision.** A stream that is 16 ticks behind skips to the newest, and the citizen's record proves which receipts the gap holds.
An action is tried for 20 ticks, and new actions go before old ones. A client spends credit to send, and moves only on evidence.
**Reason.** Every queue in which a player could be stuck now has a bound that does not depend on how long the trouble lasted: 16 ticks of
stream, 12 s of backlog, and one second connection in 6.5 s once the world has shown itself to be slow.
[client-policy.md](../docs/reference/client-policy.md) has the rules. Those for moving have since been replaced: see [control-loop.md](control-loop.md), which also traces the misses below.

## The problem

After a split of 20 s on 13 machines, ticks were on time 6 s after the heal and players 44 s after it, while the witnesses idled. At full size they never came back. There were three feedback loops.

- **Behind.** The stream had no gaps. An old tick was rebuilt from history, and the session that waited for it sent no heartbeat. So the player moved, and began again further behind.
- **Backlog.** An action lived for 58 s and was sent oldest first, at a rate that refusals had cut. A new action waited behind all of that.
- **Rivals.** Every late tick made every player open connections, which made the next tick later.

## Being behind

| How a client that skips learns its fates | Verdict |
| --- | --- |
| Read every tick of each pending action's life | Sound, but after a long halt that is up to 100 certificates for each of 40,000 players. Kept as the fallback. |
| A hash chain of receipts in the citizen's record | The cheapest to check, with no old certificate at all. It costs every tick a hash for each acting citizen, and every record 32 bytes. Not built. |
| A count of receipts in the record | It says how many were hidden, but no fate is known until all are found. Not built. |
| **The windows of used numbers that the record already has** | Built. An unused number proves at once that the action did not apply, and the newly used ones are exactly the receipts to look for. |

The witness keeps no index. It looks through the range with one binary search a tick, and the client stops asking when it has every number. Own actions apply within a few ticks of
the gap's start, so waking after 30 s and after 5 minutes reads the same few ticks (`recovery.rs`). A witness that passes a tick over is not convicted. The client asks for each tick by itself, and that cannot be lied about.

Windows have one hole. After 100 ticks a revoked key can be forgotten and added again, empty. So the new window counts only if the citizen's last action came too early for that.
Another device's receipts are recalled only after gaps of up to 256 ticks, since finding them costs as much as the gap is long. A caller that needs them all asks for every tick.

History rebuilds the wanted ticks in sweeps, and each rebuild serves all who wait for it. Before, a waiter looked in the cache when its turn came, by which time the tick could be gone. Recent ticks get every other turn.
The lookups have their own budget in the gateway, and a stream goes on with new ticks and heartbeats meanwhile.

**Why 16 ticks.** That is what a witness holds in memory. A lower bound would cost a player ticks after a run of bad witnesses, and even at 16 each witness tried in vain adds three.

## Old actions

The life is a compromise that an estimate fixes within a few ticks. A halt of 3 s lasts about 5 s for a player, and its backlog takes 3 s more, so 16 ticks are too few for one who acts twice a tick.
An overload's backlog is as long as the life, and must be gone 10 s later, so 25 are too many. Old actions go oldest first, which loses the fewest after a short halt. Once one has expired
they go newest first, and none past half its life. That last rule came after the first run of `mid-step` on real machines, whose wait was normal only 12 s after the overload.

How the rate grows back was chosen in `recovery.rs`, with 120 players:

| A refusal leaves; the nth quiet tick adds | Rejected by a halt of 3 s | In the overload: doors used | Refusals for 15,635 actions |
| --- | --- | --- | --- |
| a half; an eighth of the rate | 100 | | |
| a half; n / 20 | 4 | 97% | 1,194 |
| 0.7; n / 33 | 8 | 98% | 1,380 |
| 0.7; n x n / 100 | 0 | 99% | 1,698 |
| **a half; n x n / 50** | 0 | 97% | 1,530 |

The first row is from before the test's doors were mended (they counted a sealed tick's actions as waiting). With it the busiest players still waited 9.7 s, 10 s after a halt.
A refusal that also forgave the overdraft gave 5,381 refusals against 1,914. Not built: a door that says how long to wait, since a cheat would say "for ever".

## Before and after

Simulated at 1:100 with the simulator's charges: 7 witnesses (4 for the pause), 400 players (600 for the step) and 300 actions a second. One run each, before (4c0972d) and after (a09968f).
The wait is the p99 of the 15 s that begin 15 s after a halt, 10 s after the step, 20 s after the power is back and 7 s after the pause. Connections leave out the logins.

| | Wait, ms | Refusals | Connections | Moves | Never applied |
| --- | --- | --- | --- | --- | --- |
| a split of 3 s | 1,277; **1,260** | 966; 186 | 1,783; 1,166 | 114; 36 | 0; 0 |
| a split of 20 s | 7,721; **1,251** | 5,253; 1,162 | 4,861; 2,400 | 1,181; 0 | 0; 4,354 |
| a split of 90 s | 11,749; **1,252** | 5,792; 1,640 | 7,796; 6,519 | 461; 42 | 28,158; 26,282 |
| no power for 10 s | 1,379; **1,254** | 2,867; 2,036 | 7,330; 6,544 | 911; 652 | 0; 494 |
| six times the load for 25 s | never; **1,281** | 6,312; 15,515 | 30,034; 1,071 | 3,505; 1,071 | 35,412; 10,848 |
| every witness paused for 2 s | never; **1,339** | 0; 0 | 15,420; 400 | 52; 0 | 6,610; 0 |

The price is plain: what is sent into a halt of more than about 10 s is now mostly rejected, where it used to apply up to a minute late.
And in the step a third of the actions meet a refusal, which is not a small share. Nor are the connections in a halt few: a client cannot tell a halt from a run of bad witnesses
until it has tried two thirds of them, so it opens 6 to 10 in the first 20 s. A loss of power of 10 s costs about 16.

## What I had wrong

**The first design (8d898d7) still collapsed.** It passed every story in `recovery.rs`, which charges nothing for a connection. With the simulator's charges, a pause of 2 s at 10,000 players a witness
gave 38 late ticks and no recovery, and on real machines `mid-step` opened 653,000 connections. A rival streams every tick a second time, and five in a row were free.
The missing rule was that a rival which is no quicker is itself evidence, against the world. So is having tried more witnesses than can be bad. Either now ends the search for 6.5 s.
I first took that number for a third (20ad5ba). The test with twins on both sides of a split then skipped ticks: cheats and cut-off witnesses add up, to two thirds.

**It did not help against cheats either.** 7 of 22 witnesses withhold, censor and flood for 9 s each, in a phase of 62 s. The wait's p99 was 4,038 ms before, 3,928 ms with the first design, and is 2,996 ms now.
A miss was noticed 0.6 s sooner, but a late receipt or a `busy` then bought the *next* witness three ticks of slack, and a flooding door holds an action for a second before it refuses. Now only a witness that has let something through earns slack.
`box-cheats` has the same faults in 165 s. Simulating it takes over 18 GB, so it was left for real processes.

Four more holes came from reading, and each has its test: a censor could fake one stall after another, a cheat could earn a stay by delivering just as a rival was opened, a door could throttle a player for ever by refusing one action in three, and a slow login was begun again at a witness that was just as slow.

## On real machines

13 witnesses of 4 cores and 10 machines of bots, at de30169, three runs each. The [reports](../bench/README.md#where-we-stand) have the rest.

| | Wait p99 afterwards, ms | Wait normal, s after the ticks | Connections, with 42,000 to 62,000 logins | "Busy" |
| --- | --- | --- | --- | --- |
| a split of 3 s | 1,213 to 1,233 | 2.3 to 4.4 | 122,000 to 133,000 | 9,000 to 22,000 |
| a split of 20 s. At 7101467: 11,846 ms | 1,229 to 1,248 | 5.5 to 6.7 | 406,000 | 193,000 to 219,000 |
| a split of 90 s | 1,237 to 1,245 | 5.7 to 7.2 | 827,000 | 240,000 to 252,000 |
| no power | 1,225 to 1,239 | 4.5 to 5.2 | 669,000 to 692,000 | 63,000 to 92,000 |
| six times the load. At 7101467: 17,530 ms | 1,229 to 1,252 | 9.0 | 302,000 to 318,000 | 917,000 to 1,143,000 |

So the players come back, but connections and refusals are not yet a small share of the load.

**`box-pause` is missed.** The pause itself went as designed: 40,010 connections for 40,000 players, and a wait of 1,250 ms. But about 60 players opened a second connection and moved 5 s after it.
We suspect actions that went to a rival just before it was closed, for which the own witness is then blamed. And the run's first five seconds, in which all log in at four witnesses, moved 16% of the players.
We suspect the gateway's 100 MB/s, of which the busiest uses 73 at the peak. Neither was traced.

**`box-cheats` got worse**, from 3,144 to 3,759 ms, though the flood is now stronger too. Under `withhold` and `censor` the slowest 1% still wait 7 to 8 s, since a player tries bad witnesses one after another.
Under `flood` 369 actions expired. Sending a swallowed action to two witnesses at once would shorten such runs, and was not tried.

**The loop is not small.** It can be stated in a paragraph, but `links.rs` and `pending.rs` hold some twenty constants, and several of them answer one story each.

## What a review with the source found

Each was a failing test first, in `gateway/tests/liars.rs`. Both clients had all four.

| Attack | What happened | The missing invariant |
| --- | --- | --- |
| A key is revoked, forgotten and added again in a gap, and another device counts from 0 | **An applied action was reported as expired**, by an honest witness too. The test for a forgotten window was that it had lost a number, and the new device had used that number again. | Forgetting takes an action over 100 ticks later, and the record has the tick of the last one. That test is exact, and shorter. A number is unique only within an action's life, so only a receipt there ends its search. |
| A stolen key acts under number 2, and then under 1,000 | The first receipt was never shown, though an honest witness had sent it. | A window that slid past the old one lists nothing for certain, so every tick is asked for. Any proved tick with receipts is shown, once. |
| A gateway sends two ticks every 1.28 s | The second of each pair counted as catching up, so no rival was ever opened. The player was over 2.4 s behind for 91 of 120 s, and fell further without bound. Now 0 s. | Catching up means being younger than *every* tick of this spell. |
| A gateway is late beside accomplices (3 of 12 rivals), and quick beside honest rivals | It earned one backoff after another: over 2.4 s behind for 62 of 120 s. Now 18 s, and then it is left. | A rival's word is evidence against the world only if the rival is honest, so a link is excused for two spells in 10 minutes. Counting only the stays failed (35 s): trials without any tick also raise the backoff. |

Left as they are: a gateway that delivers just as each rival is opened keeps its players up to 2.3 s late. Counting those spells too would move honest players at every third late tick.
A client whose clock is over 1.3 s ahead sees no timely tick, so it counts no spells. And a hole in the old window that slides out in a gap is not searched for, since every expired action leaves one.

A throwaway fuzzer then ran 160 stories of five gaps each (17 to 300 ticks; keys added, revoked and replaced; jumps of numbers; hiding and censoring witnesses). All 1,183 fates were right.

These failed, by reading: an update that is not verified because the other link was quicker cannot move a link past the client's last tick; a skip must be complete, so the record after a gap is always
proved; a second gap keeps the first one's searches; and a recall outside the range asked for is a lie.

## The price of staying

From one connection, a paused witness and a paused world look alike, and so do two paused witnesses. To outlast a pause of 2 s with one more connection, the first rival gets 3 s. The table of [failover.md](failover.md), again:

| 21 of 64 are | p99 before, ms | p99 now | Longest before | Longest now |
| --- | --- | --- | --- | --- |
| killed, with the leader | 1,990; 2,240 | 1,990; 2,240 | 2,100; 2,350 | 2,100; 2,350 |
| paused, with the leader | 2,560; 2,550 | **4,720; 4,660** | 10,470; 5,910 | 11,070; 7,210 |
| cut off | 2,790; 2,630 | **3,420; 3,370** | 8,070; 4,530 | 9,870; 6,220 |
| three ticks stale | 2,530; 2,520 | 2,840; 2,840 | 2,890; 2,890 | 2,900; 2,900 |
| swallowing actions | 4,060; 4,180 | 3,010; 3,090 | 12,870; 9,360 | 9,270; 6,800 |

With a third of the witnesses failed at once, a run of about eight bad ones outlasts an action's life. That happens to one player in 22,000.
`narrow-link` was not run again. A rival on a narrow line competes with the own link for up to 3 s, once in 6.5 s at most.
