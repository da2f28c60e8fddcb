# Two clocks

**Decision.** The wall clock (`UnixMs`) says when a tick is due, and nothing else. Every timeout and rate runs on a monotonic clock
(`Instant`), in the libraries too, which get it from a wrapper around the runtime's context. No deadline is kept as a wall time.
**Reason.** Anybody may set a wall clock, by any amount, and a deadline taken from it before the step is wrong by as much. Patching each
deadline cannot reach those inside libraries. With two types the compiler refuses the mistake.

## The problem

A review ran the shipped program with one of four witnesses ten minutes ahead for 6 s. After its clock was set right, that witness stayed out
for as long as the step, and logged only "NoQuorum". One bad time server for many operators would have halted the world for hours.

Our own code had eleven patches for clocks that were set back, each added for one failing seed. The simulator showed nothing, since it has
its own links. The real ones are Commonware's, whose rate limiters and deadlines read `SystemTime` from the runtime's context, and the
real context gives them the wall clock. A limiter that has been used in the future lets nothing pass until that time comes.

| | Before (7101467) | After |
| --- | --- | --- |
| `smoke-clock`, one trial each, on a busy machine | no tick once the quorum needs that witness | wait p99 1,134 ms, slowest tick 437 ms |
| libfaketime: a year ahead, set right, then needed | not 10 ticks in 120 s | passes |
| libfaketime: a year behind, set right, then needed | passes | passes |
| 390 seeds of up to 16 witnesses, with `clock_skew` drawn 20 times as often | not run | no promise broken |

## Options

| | |
| --- | --- |
| Patch each deadline | What we had. The libraries' deadlines are out of reach. |
| Sum the wall clock's forward steps | We had three of these. A step ahead still fires every timeout at once. |
| Restart after a step | A bad time server would restart many witnesses together, and a restart is our slowest recovery. |
| Correct the clock from peers, as TigerBeetle does | Peers would have a say in what is due, which adds to every argument about cheats. |
| **Give the libraries a monotonic clock** | Chosen. `host/src/time/monotonic.rs` is the clock, and `host/src/layered.rs` passes the rest of the context through. The library's real context is no `Runtime`, so a witness cannot be started without the wrapper. |

Restarting and correcting were weighed by argument, and not built.

## What still reads the wall clock

Which tick is due, and where in a tick to seal, propose and do chores. Each is worked out afresh from the present reading
(`Now::instant_at`). Three things outlast a step:

- A voter remembers which tick was due when, to judge a leader. It drops what is not due by the present reading.
- A closing batch carries its owner's wall time, so that the leader's advice on when to seal covers clock error too. The advice is from
  the last 16 batches, and bad advice costs an action one tick.
- A client puts a tick into each action as its expiry. One that is signed while the player's clock is far ahead is refused, and has no fate until then.

## The handshake

A link's greeting carries a timestamp, and we allowed an hour. So a witness that started a year off had no links, and could not have
learned that its clock was wrong. Monotonic clocks of two machines cannot be compared at all, so any timestamp is now accepted. A recorded
greeting can be replayed for ever, where it could be for an hour. That costs the listener one key exchange, within its limits on
handshakes, and the replayer lacks the secret to finish. `Duration::MAX` would have been a wrong way to say "any": the library panics on it.

## Telling the operator

Every answer to a [ping](peers.md) carries the time. A peer read its clock between the question and the answer, which bounds the difference on
both sides. The witness reports the least error that is proved by most answers, and by more of them than there can be liars. Over 250 ms it
says so in the log and in `status`, and `ClockWrong` fires. The protocol never reads the figure.

A timestamp in each report would have needed no new message, but it cannot tell a slow link or a pause from a wrong clock. The bounds
can, at the price of understating an error by about one hop.

## What no witness can mend

A jump ahead that a peer contradicts is [no longer followed](bugs/T9-clocks-ahead.md) at once. The rest stands.

If a **quorum's** clocks are ahead, it certifies ticks that are not due, as fast as it can. Those are final, so once the clocks are right the world
stands still until the next one is due. Seeds therefore put fewer than a quorum more than 8 s ahead; anybody may be a year behind.
The monotonic clock of Linux stops while a machine is suspended, which only lengthens timeouts.
