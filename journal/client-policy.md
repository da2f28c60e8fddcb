# One policy for all clients

**Decision.** Retrying and changing witness is one state machine in whole numbers, with traces that all three clients must repeat. Each reason for a connection has its own exponential backoff.
**Reason.** Three hand-kept copies had drifted apart. Their one budget of connections was too small after a halt, and was bypassed in an overload.
**Cost.** It is no shorter: the fault stories pin nearly every old rule, and the line, spreading and couriers are new. A halt beside dead witnesses costs a player up to 18 attempts where it cost 13.
[client-policy.md](../docs/reference/client-policy.md) has the rules. They replace the budget of [control-loop.md](control-loop.md). Five of the seven backoffs have since become [one budget](one-budget.md) again.

## The problem

A halt spent the budget, so a witness that died next cost seconds ([N75](bugs/N75-sent-away-with-a-spent-budget.md)). Each such bug had added an exception: a reserve, a refill at login, a grant after a halt, three free opinions, a retry every 2 s.
In an overload the exceptions applied all the time. And a handshake that took over a second was begun anew, so a slow gateway did work that nobody waited for.

## What was built

Seven instances of one `Backoff` replace the budget, its exceptions and the stay. Credit and slack are hundredths, since floats would differ between languages. The ports matched the first traces at their first run, and Python also matched 800 more.
A shared WebAssembly build was not tried: it would put a Rust toolchain and a runtime into a Python package of a few files.

All figures are simulated, on pretend clocks.

| Story | Before | After |
| --- | --- | --- |
| Every witness is two ticks late: connections in the first minute, and in the next four | at most 13, and 20, by the old bound | 4, and 4 |
| Every action is 1.5 s late: the same | the same bound | 6, and 4 |
| Six times the doors' load for 25 s, 15,635 actions: refusals; moves | 1,998; 173, as recorded in [T4](bugs/T4-expiry-after-a-pause.md) | **2,614; 179** |
| An action at 21 censors in a row | expires | applies |
| The pause of `players.rs`: seeds with a second connection; with a wait over 1.5 s | 5; 2, of the seeds 1 to 72, as recorded in [T11](bugs/T11-eased-tests.md) | 8; 6, of the seeds 1 to 300 |
| Four gateways at 1:250, whose 200 players double for 40 s; seeds 1 and 2: connections, with 400 logins | 1,001 and 1,256 | 448 and 528 |
| The same: wait p99 in the rush, ms | 7,457 and 10,355 | 2,404 and 3,610 |

In the last three rows, "after" also has packed updates, which lighten the gateways' links. The policy's own share of those gains was not measured.
Without packed updates, an earlier form of the policy missed the pause's limit on connections with 6 of the seeds 1 to 80, and that on the wait with none. The rules for the first ticks were changed after that.
A sample of 37 other seeds then had no miss at all, which was luck. On the wait, 2% against 2.8% shows no gain.

## What failed

**No rule for gaining.** We dropped "open no rival while ticks grow younger", since the backoff bounds the cost. Three of six seeds of the pause then opened a second connection at login. It is back.

**More attempts after a halt.** [N79](bugs/N79-behind-after-a-halt-beside-the-dead.md) blamed the spent budget, so we expected free attempts to cure it. They made it worse. A simulated connection costs a gateway as much as eight frames, a rival streams the backlog twice, and all gateways were busy.
The real load was the backlog itself: a hello in the halt asked for 24 spare ticks, so nobody skipped until 40 behind.

| Seeds 8205139 to 8205141 | Seconds in which players were not back |
| --- | --- |
| The old policy | 1, 0, 0 |
| Free attempts, and one rival after the halt | 5, 2, 5 |
| Eight scouts, which only ping (9dcd4e28) | 7, 5, 4 |
| The same, with no spare ticks in a halt | 0, 1, 1 |
| No spare ticks, and no scout or two | 0, 0, 0 |

Two scouts stayed, since a player whom a halt left at a slow witness must still leave it. Spare ticks are dropped only on the word of over a third of the gateways, or of eight, because a run of bad witnesses must cost no tick.

**Timeouts that were free.** The first form paced only connections that were lost. After a loss of power on slow machines (the regression `slow-machines-replay-a-long-interval`), unanswered ones, silences and scouts then added up:
668 to 775 connections where the old policy had 339 to 475, late ticks with 8 seeds of 8, and up to 1,048 expired actions where it had 100. No pretend-clock story showed it, since those charge nothing for a connection.
Now an unanswered connection counts as lost, a halt's end pauses the backoff for silence, and only a client that waited the halt out at one witness sends scouts. That gives 395 to 429 connections, no late tick in 6 seeds, and 23 to 182 expired actions. The three were not measured apart.

**An excuse for every door.** The patience after a stall was at first given to doors that neither deliver nor refuse too. Beside two censors of seven, the wait's p99 rose from 4.0 to 4.7 s to between 6.4 and 7.2 s. Only a door that refuses gets it now, and the wait is as before.

**The rate after a refusal** ([T11](bugs/T11-eased-tests.md)). Each change alone, on the pause's seed 13 and in six times the load:

| | Wait p99, ms (limit 1,500) | Refusals (limit 3,127) |
| --- | --- | --- |
| As it was | 3,773 | 2,100 |
| The rate grows while actions miss | 1,430 | 2,100 |
| A refusal takes a quarter off, not half | 1,310 | 2,574 |
| A receipt gives half a credit back | 1,305 | 2,345 |
| A whole credit | 1,334 | 2,977 |
| Three quarters, and new actions ignore the pause | 1,301 | 4,833 |

We kept three quarters and the growth. A receipt is proof that the door has room, as an acknowledgement is in TCP.

## Why bots skip ticks in an overload

By reading: a gateway skips any stream that is 16 ticks behind, whatever the cause. The checker excuses a skip only after late ticks, or where doors said `busy`.
A gateway whose link or processor is full, or a full house that keeps a player out, puts players behind with neither. So the skips are real and allowed by the protocol, and they measure the gateway's overload. Second streams added to it.

## Still missed

- After a halt in which every witness was down, a client tries one every 2 s. With a third dead, one player in three needs a second try, and so misses 3 s.
- A second silence within 6.5 s of the first is noticed only after 6 s.

## Newcomers bring free tries

`a_world_outlives_all_its_founders` failed on the merged tree. When the last founder left, one player dialled all four founders' addresses, which used its four free tries, and then paused for 1.7 s with four living newcomers on its list.
The free tries were counted from the gateways at the start. They now grow with each one that is added.
