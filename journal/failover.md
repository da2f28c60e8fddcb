# Changing witness

The rules for moving that this entry arrives at were replaced: see [recovery.md](recovery.md) and [control-loop.md](control-loop.md). Keeping the link and asking a rival stayed.

**Problem.** A client can check everything but silence. When no tick comes, its witness may be dead, paused, cut off or holding ticks back,
and it should leave within a second or two. Or the whole world is slow, and then 40,000 clients that all leave make it slower.
From one connection the two look alike, and the witness's word is worth nothing.

## Options

- **A. Hang up and try the next**, with backoff, as most clients do (2038354).
- **B. Keep the link, and ask a rival** (387d7fc). Move only if the rival does better.
- **C. B, less eager** (606e692, on main): the first question comes at a random 1.3 to 2.3 s after the boundary, and the rival must be two ticks ahead.
- Two links at all times was not built: it doubles every witness's connections and bandwidth, for a second saved in a fault.

In all three a hello names the surroundings that the client holds, so a move costs no whole scenes.

Simulated: the real client, session and door on a pretend clock, with ordering left out and no cost for processor time
(`gateway/tests/failover.rs`). 640 players on 64 witnesses, of which 21 fail at once. Every tick, scene and fate is checked. Waits, in ms, are
of the 9 s after the fault only, so they are far worse than a whole phase's. Each cell has two seeds.

| 21 of 64 are | A: p99 | B: p99 | C: p99 | C: longest |
| --- | --- | --- | --- | --- |
| killed, with the leader | 2000, 2240 | 1990, 2240 | 1990, 2240 | 2100, 2350 |
| paused, with the leader | 2820, 3190 | 2300, 2340 | 2560, 2550 | 10470, 5910 |
| cut off | 2190, 2040 | 2190, 2040 | 2790, 2630 | 8070, 4530 |
| three ticks stale | 1900, 1910 | 1900, 1910 | 2530, 2520 | 2890, 2890 |
| swallowing actions | 4060, 4180 | 4060, 4180 | 4060, 4180 | 12870, 9360 |

| No witness is at fault | A | B | C |
| --- | --- | --- | --- |
| one tick is 1 s late: connections for each player | 0.95, 1.58 | 0.95, 1.58 | **0.08, 0.35** |
| the same: copies of each action in the lanes | 1.15, 1.27 | 1.00, 1.00 | 1.00, 1.00 |
| a 30 s halt: connections for each player | 10.4, 10.5 | 10.3, 10.4 | 10.2, 10.3 |
| the same: copies of each action in the lanes | **3.27, 3.29** | 1.22, 1.23 | 1.22, 1.23 |

I expected A to lose on connections. It does not, since backoff is the same. It loses on *actions*: whoever hangs up must send all that is waiting
again, so the world comes out of a halt to three times the backlog.

## B looked fine, and was not

"One more connection for each player" is nothing in a simulation that charges nothing for it. On real machines (8 witnesses of 4 cores, 40,000 bots, 5c95c43)
four ticks took 2.2 to 2.6 s, and waits went to 10 s. The run counted 112,170 moves for staleness and 43,548 for silence, and 171,492 resent actions that had already applied.
Nobody was that stale. Every client asked at the same moment, and any rival that was a few milliseconds quicker with the *same* tick won.
The bots' own machines were probably saturated too; that run did not record them.

C gives up 0.25 to 0.6 s on a witness that is really paused, stale or cut off, to leave one late tick alone. Its first form failed the test of a witness that is always 2.2 s late,
which the most patient clients never questioned; after three late ticks in a row they now do. It also waits 1 s for a rival's answer, not 0.6, since a handshake
that is given up is pure waste. **C's gain was measured only in the simulation above.** An attempt with real processes on a shared machine got
under one core for each witness, and said nothing.

## An update without surroundings

The specification's steps once accepted any update that lacked surroundings. Only the advice at its end said to leave such a witness, and both clients
showed the tick first. Now a verifier refuses the update unless the tick is six ticks old, and so may come from history.

| How to know a tick's age | Verdict |
| --- | --- |
| The witness's `Status` | It costs nothing to lie about. |
| A second certificate, six ticks newer | It needs no clock. But in a halt no such certificate exists, so a player could not get the last ticks from a restarted witness. |
| The local clock | A device that is an hour behind would refuse every tick from history for an hour. |
| The local clock, plus how early the last complete tick seemed to come | Built first. A clock that is set back after that tick has the same trouble. |
| The later of the local clock, and the last complete tick's boundary plus the monotonic time since it came | Built. No tick is certified much before its boundary, so a liar cannot push either forward. |

A Rust client that starts from `Config::after` has seen no tick yet, and goes by its clock alone.

## Left as it is

- The longest waits are runs of bad luck: with a third failed, one client in 243 meets five bad witnesses in a row. A censor costs 1.8 s each, a paused one 1 s and more.
- A liar is put last for the client's lifetime. A censor is not, since it cannot be told from a busy witness.
- When to worry goes by the local clock. One that is seconds ahead asks rivals now and then for nothing, and never reports `Live`. Nothing false is ever shown.

## Dialling after a move, and pings (audit finding 18)

The fix of finding 17 let the later of two witnesses dial once in 4 s. But a peer that is dialling the old address refuses most tries, so the last of seven
needed 27 s for all its links after a move (median of 20 simulated runs; the worst had not finished at 60 s). Now it dials for over a second and pauses for one, and
the library's wait between tries is 200 ms instead of 500: median 3.0 s, worst 10.8 s. Two that start together link in 1.55 s at most (300 runs; 1.65 s before).
All this is with short links and an old address that refuses at once. One that swallows packets leaves fewer gaps, and was not measured.
That was not enough, and the turns are gone: see [links.md](links.md).

The library's pings go by the wall clock, and two close together stop a link for half their period. A step of the clock could bring an hourly one
forward, so the period is now a year. Nothing needs them. The test checks only the setting, since the simulated clock cannot step.
