# A round writes the updates itself, at the pace of the link

[One scheduler](one-scheduler.md) has since replaced the seats. The rounds and their order remain.

**Decision.** A stream that waits lends its session and its socket to a seat. A few tasks go through the seats in each tick and write the usual updates, without waking the streams.
They write only while the link's queue, counted together with the bytes for other witnesses, is under 4 ms. Within a network, all who have a receipt come before any idle player.
**Reason.** A gateway spent 46 µs on each player in each tick, and its burst of updates lay in front of the next votes on the link.
The gateway's threads now take about 0.7 of their time. That is far from the 7 to 10 µs of a bare write, and the gain from pacing has not been measured in a trial.

## The problem

On 64 machines with a capped link the wait's 99th percentile was 1,625 ms, against a limit of 1,300. We infer two causes. Votes queued behind a tick's updates.
And idle players began after the 64th turn of their network, so where most players share a network, as bots do, half of the early turns went to idle ones.

## How it works

- **Lending** answers the objection in [delivery.md](delivery.md), that each write would need a lock against the stream's own replies. The stream takes everything back before it does anything, and first finishes a frame that the socket took only in part.
  Whatever is unusual, such as a new area, a hand-over or a recall, wakes the stream as before.
- **Centres are encoded in the order of the map**, and players are then served in the order of their ids, so that each tree is read in its own order. This was not measured alone.
- **Pacing** is a second budget in the fair queue for players' bytes, so logins and catching up obey it too. It has 90% of `link_mbit_s`, and is charged with what the links between witnesses have sent.
  Those count for at most three quarters, or serving a snapshot would starve the players. Followers' bytes are not counted, and one long frame still goes at once.
  In the model in `uplink.rs`, 10 MB of updates on 500 Mbit/s join a queue of at most 5 ms. Written at once they would make one of 160 ms.

## Figures

All are from a shared AMD machine that was fully loaded, over loopback, which makes them two to three times those of a quiet one.

Trials with 4 witnesses and 2,400 bots on 3 cores, in turn. The new build also has the changes to the door and the clients' policy, and proves the record in every tick.

| | 45eb8ef7 | f7b2f765 |
| --- | --- | --- |
| Gateway's threads, µs for each player and tick, reading actions included | 111, 96, 112 | 65, 77, 77 |
| Bots, the same | 210, 183, 208 | 174, 200, 192 |
| Wait p99, ms | 1,241, 1,219, 1,245 | 1,229, 1,248, 1,623 (one tick took 991 ms) |

**The `fanout` example disagrees.** With 4,000 players on one thread it took 292 ms a tick at 45eb8ef7, and 361 ms with packing and seats but before the ordering of centres, one run each.
A run with that ordering took 425 ms on fewer and busier cores, with no run of the old build beside it. So the gain in the trials may be partly the door's. Repeat this on a quiet machine.

## Wrong guesses, and what is left

We expected waking to be a large part. But a proof of the record for every idle player, and comparing it with the last one, cost about as much as the wakings had.
Half of the gateway's time is now the kernel's, with the loopback's receiver in it, and no symbol has over 4%. An update still makes about ten short-lived allocations.
A stream that is one tick behind shares nothing with its neighbours, so an overloaded gateway has more to do for each update than a timely one.
