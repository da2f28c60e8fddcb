# Replaying a halt

**Decision.** A stream that is behind corks its socket, so that its backlog leaves in full packets. What a client may skip, and how it paces its actions, are unchanged.
**Reason.** After a halt every stream needs the same ticks at once. Those are nearly all empty, so the packet cost as much as the rest of the update.
**What it does not solve:** a halt is still replayed tick by tick, for up to 16 ticks on an old connection and 40 on one that was opened in the halt.

## The problem

In seed 2810939 the players were behind for 9 s after the ticks were back. We suspected the client, because of 1,730 `number_used`. Those were only copies whose receipts were still on their way.
Four witnesses of the six that were up had lost power in a halt of 9 s, so four players in five ended it at the other two, with their budgets of connections spent. Each of those gateways then owed 15 ticks to 16,000 players,
and had half of its processor time to spare. Two things were wrong.

- **The simulated gateway served closed connections.** It sent the whole backlog to a rival that the client had closed, which the real one never did. That alone made a pause of 3 s a collapse, with 40,800 players at four witnesses: 24 late ticks and no recovery.
- **Each tick had its own packet.**

| Processor time of a real gateway for one update of an empty tick, in µs | One tick at a time | Twelve at once |
| --- | --- | --- |
| Before, two runs | 15.8, 14.4 | 9.5, 8.9 |
| Corked, three runs | 11.0, 13.3, 16.8 | 4.0, 4.3, 5.2 |

That is the run time of the gateway's one thread, with 190 players on loopback and 60 rounds of each kind, on a busy machine. The simulator now charges half for an update that shares its packet.

## Options

| Seed 2810939, one run each | The wait is normal, s after the ticks | Passes |
| --- | --- | --- |
| Before | 9.2 | no |
| Closed connections are dropped, and all waiting actions are read between two updates | 7.2 | no: a busy player then got no tick for 3 s |
| **Closed connections are dropped, and backlogs are corked** | 4.6 | yes |
| The same, and refusals in a halt do not halve the rate | 4.8 | yes |
| The same, and an action may overdraw in the second half of its life | 8.7 | no: old actions held up new ones |

It is frozen as `two-gateways-replay-a-halt`. The simulated pause of 3 s now rejects no action. With a cap of about half the usual one it still rejects 4 of 55,000, and a pause of 2 s none.

We did not let streams skip sooner. A client cannot tell a halt from a run of bad witnesses, after which it must see every tick, and no header proves a halt.

**`box-pause` was not run again.** Its moves were for silence just after the pause, while gateways worked through their players' backlogs, so this should help there. That is a guess.
