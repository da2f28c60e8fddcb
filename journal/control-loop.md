# One budget of connections

**Decision.** Every connection that trouble causes is paid for from one token bucket, and every copy of an action from the client's credit. A rival that brings nothing is kept until the next
can be paid for. A witness may tie with a rival twice, and gets slack only for what it delivered itself. A swallowed action goes to two new witnesses at once.
**Reason.** While trouble lasts and any witness answers, a player opens at most 8 connections and then one in 12 s, whatever the witnesses do. Before, that followed from no single rule, only from a backoff table, patience and opinions together.
[client-policy.md](../docs/reference/client-policy.md) has the rules. They replace those for moving in [recovery.md](recovery.md). Those for slack and blame have since been replaced: see [patience.md](patience.md).
**Neither `box-pause` nor `box-cheats` has been shown to meet its limits with this.** See "On real processes".

## What was traced

**The rush at the start of `box-pause` was the gateway's budget.** It is not the logins. All 40,000 bots travel home in the first 3 s, and each then needs its whole scenes. In the records of a trial of 9 s,
the busiest gateway (14,214 players) sent 107 MB in each of two seconds, against its limit of 100 MB/s. Running streams get only half of that while scenes wait. Its players fell up to 3 ticks behind, and about 970 a second left it.
With the default at 300 MB/s, nobody opened a connection or moved in the first 30 s of two runs.

**Actions sent to a rival.** While the own link was silent, actions went to the rival *instead*. Closing the rival lost those that it had not read, or its refusals of them, and 5 s later the own witness was blamed.
That was found by reading, and matches the time of the 60 moves. The missing invariant: **a witness is blamed only for an action that it was sent.** Now the own link gets every action, and a rival only copies.

**Long waits under cheats were mostly inherited slack.** A late receipt gave three ticks of slack to whichever witness came next, and a change of leader that took 1.8 s counted as a stall, worth six.
Now a receipt counts only for a witness that alone had the action, and a stall is a gap of 2.2 s, which breaks the world's promise.

**Seed 3200238 was the lab's own queue.** Two of its three bots had stopped reading, and the third may take 3.3 actions a second of the 5 that were scheduled. For a phase's first 10 s the lab queued the rest, as if bots were still logging on.
Actions were up to 2.8 s old when the client first saw them.

## Two forms that collapsed

Both passed nearly all of the gateway's stories, which charge nothing for a connection. This is `mid-step` at 1:100, with 7 witnesses and 600 players. Connections include about 800 logins.

| | Connections | Moves | Wait normal, s after the ticks |
| --- | --- | --- | --- |
| Before (654f982), four seeds | 2,446 to 3,128 | 878 to 949 | 4 to 8 |
| Every tick earns connections, and a late action counts like a refusal (close to cf448c7) | 9,585 | 5,743 | never |
| Only timely ticks earn, and each action has its own deadline | 6,126 | 3,381 | 22 |
| Only ticks without any trouble earn, and every copy costs credit | 3,563 | 1,438 | 7 |
| **The same, with slack after two overloaded witnesses (ec22d04), three seeds** | 2,291 to 3,415 | 1,056 to 1,274 | 4 to 5 |
| The same, and ticks may be 3 s later once half the budget is gone, three seeds | 2,304 to 3,075 | 1,004 to 1,128 | 5 to 6 |

The last row is the old patience. Its gain is within the noise, so it is gone.

I had two things wrong. An overloaded world's ticks are mostly on time, so ticks alone refilled the budget at one connection in 4 s, and that much keeps the overload going.
And a move used to send all that was on its way again for free. Behind a slow gateway that is many actions, so each move made the next gateway slower. **No copy is free** is the missing invariant.

## Against cheats

Simulated: 7 of 22 witnesses cheat for 9 s, with the leader among them. Each cell counts the actions that waited over 3 s, of 7,200, for three seeds.

| | Before | Now |
| --- | --- | --- |
| `withhold` | 51, 35, 53 | 14, 10, 13 |
| `censor` | 216, 352, 425 | 114, 176, 203 |
| `flood` | 48, 43, 94 | 38, 40, 93 |

In the table of [failover.md](failover.md), with 21 of 64 swallowing actions, the p99 fell from 3,010 and 3,090 ms to 2,040 and 2,070 ms, for 0.9 connections a player. The other rows' p99 moved by 20 ms at most.
The second copy goes over a connection without a hello, so it costs the witness no stream. A flooding door refuses, as an overloaded honest one does, so it gets no second copy, and `flood` gained nothing.

## On real processes

At 84ff5be, on one machine of 32 cores that is slower than the one of the earlier reports. The old code was not run on it, so these figures say nothing about the change.

| `box-pause`, two runs | First | Second | Limit |
| --- | --- | --- | --- |
| Players who moved | 4.3% | 6.4% | under 10% |
| Most connections by one player | **4** | **3** | 1 |
| Connections from 33 to 36 s, after the pause | 5,561 | 3,468 | |
| Wait p99 of the measured phase | **1,701 ms** | 1,320 ms | 1,500 ms |
| Actions sent in the 7 s from the pause that never applied | **164** | **11** | |

The doors said "busy" 28,540 and 20,713 times, against 1,785 in the earlier report. Nearly all moves were for silence, 1 to 3 s after the witnesses woke, so a gateway with that backlog seems to take seconds to reach all its players. That was not traced.
In the simulator with gateways a fifth dearer than usual, the new loop is back after 2.4 s and the old after 4.6 s. With two fifths neither keeps up, even before the pause.

The long waits after the pause are the backlog at a full door, with either loop. Simulated with 2,400 players and 1,800 actions a second, where the pause cost 3.9 s, doors said "busy" 3,378 times before and 3,209 times now,
and the wait's p99 in the 7 s from the pause was 8,810 and 8,472 ms. But 7 actions expired, where none did before: the slowest 0.1% wait over 11 s of their 12 with both.

In a smaller trial, the players with several connections that were looked at had all logged in during or just after the pause. Their first tick closed the rival without a stay and was itself old, so they opened another.
That now counts as a tie, which was not timed. One who logs in just after a stall cannot know of it, and still leaves a door that refuses.

`box-cheats` overloaded that machine in its `flood`: 33 and 32 late ticks, of up to 5.3 s, and bots that left frames unread for 2 s. The wait's p99 was 11,748 and 13,255 ms, and 2,540 and 2,270 actions never applied.
Under `withhold` and `censor` the worst second's p99 was 6.0 to 6.2 s in one run, and 5.6 to 8.2 s in the other.

## What an attacker found

**A witness could keep one action out for good, and never be blamed.** It delivers all the player's other actions, and refuses the one just before its slack runs out. A refusal ended the miss, and any receipt ended the run of refusals.
Eight refusals would have counted, but an action's life is over after five. In the gateway's stories the action expired, and the player stayed. The missing invariant is that **nothing that a witness says or delivers puts off
an action's own deadline**. An action that was refused may now cost eight ticks at one witness (`a_witness_cannot_keep_one_action_out_by_refusing_it_slowly_and_delivering_the_rest`).

| What counts towards the eight | The longest wait of the one action | Honest overloads |
| --- | --- | --- |
| all the time since it was first sent | not kept | three stories of recovery fail: 726 moves in the step, of 120 players |
| only ticks in which the witness had it | 5.3 s, but it still expires if the refusal is a prompt `busy` | pass, with 192 moves |
| the same, or three refusals | 9.5 s | a halt of 3 s moves a third of the players |
| **ticks in which it lay unanswered, and two for each refusal** | **4.7 s, and 10.1 s after `busy`** | **pass, with 184 moves** |

That has a price. With the step at 1:100, on three seeds, connections rose from 1,934 to 2,151 to between 2,623 and 2,778, and the wait was normal again after 7, 7 and 8 s, where it was 7 s each time. A pause of 2 s came out the same to the digit.

**Censors after a halt kept their players.** A halt of 20 s emptied every budget. With 4 of 13 witnesses censoring from then on, 16 of 130 players lost 92 actions, and waits of over 3 s went on for 46 s.
The missing invariant is that **doubt about the world never spends what evidence against a witness needs**. The last quarter of the budget now pays only for leaving a witness that lets no action through.
In `a_halt_that_used_up_the_connections_does_not_leave_players_with_censors` the lost actions fell from 77 to 0, and a halt costs two connections fewer. The price is that a client asks six witnesses, and not eight, before it must wait 12 s for the next.
Letting the budget be overdrawn by four cured it too, but broke the bound of eight connections and then one in 12 s, whose test failed.

One attack still works in the gateway's stories.

- **Delivering everything late.** A witness that slows down by degrees keeps its slack for as long as it delivers. It held each action of a player who acts every 300 ms for 1.5 s, for a minute: the median wait was 2.2 s, and the player stayed. One who acts every 1.3 s left.
  An overloaded honest witness does just the same, and to count late actions like refusals is the first form that collapsed above.

## What a budget cannot buy

- **A halt costs 6 connections, and then one in 12 s**: 7 for 20 s and 13 for 90 s, where it was 9 and 19. A witness that is cut off says just what an honest one says in a halt. So a client that asks k witnesses
  is wrong with a chance of about 3^-k, and with 6 one player in 5,000 is. Fewer would need a signed proof of the halt.
- **A paused third is still left in 4.7 s.** One player in nine finds both its witness and the first rival paused, which looks just like a paused world. One more connection must outlast that pause, so it is given 3 s.
- **A standby link at all times** was not built. It doubles the open connections, and 40,000 players at four witnesses already have 14,000 at one, of the 18,000 allowed.
- **Refusals are no fewer**: about 10,000 for the 45,000 actions of the simulated overload, before and after. The credit's rules were not changed.
- **The stay and the count of ties remain.** Keeping a rival open in a slow world, in place of a stay, would double the streams just when they are too many.
