# One fetcher

**Decision.** One struct without I/O, [`Fetcher`](../crates/network/src/fetcher.rs), says whom to ask, how much at once and when to ask again, for ticks, snapshots and damaged pages.
A request goes to the peer that would answer soonest, and one in every 2 s goes by lot. A late request goes to another peer once a later one has been answered, or after at most 6 s of silence.
One table for each node says who is alive, how far each claims to be, and who has lied.
**Reason.** Every answer is checked, so a cheat can only take time. A ranking is quick but can be fed by cheats, a lot cannot be steered but is slow, and together they bound each other.

**Problem.** There were three schedulers, each with its own windows, rests and patience, and a fourth rule that overruled the first from outside after a crash everywhere. Each had grown one remedy for each attack
([ticks](history.md#fetching), [snapshots](catch-up.md#slow-and-lying-peers)), and none had the others' remedies. Each started from nothing, although a witness hears every peer's newest tick in every tick.

## What is shared, and what is not

| | Lives in | Why |
| --- | --- | --- |
| alive, newest tick, caught lying | the table, fed by reports, roll calls and answers | So a fetch never begins with the dead, and asks the one holder of a tick first. That replaced the fourth rule. |
| a peer's delay and failures | each download | A peer that lacks a tick of last year must not look bad to the fetch of the newest. Distance is part of that delay, so the fetcher reads none from [the table](peers.md). |
| what to ask for | `history/src/fetch/plan.rs`, `witness/src/snapshot/rounds.rs` | Ticks come in order; a snapshot must first be chosen. `state` now only checks pieces, and knows no peer. |

Two changes followed from ranking peers for snapshots. A peer that gets no work would let its pin lapse, so the request for offers is repeated every 2 s and names the snapshot to keep. Fresh offers also show that a snapshot is gone, which replaced
two rules. And one true entity of a block is a very quick answer, so it now counts as useless, as one page always did.

## Options

These three were argued, not built.

| Option | Why not |
| --- | --- |
| Every request by lot | A third of the requests fall on cheats, and ticks are needed in order. Every connection is cold. A follower would lose its one hop. |
| Each peer its own window, in turns, as snapshots had | Every staller always holds some ticks that the reader waits for. |
| Prefer whoever claims the newest tick | A boast would hide the honest peers. A claim now only breaks ties, and counts for the lot only if over a third make it. |

## What failed on the way

The old tests, with their limits unchanged, found each of these before `538d6cd`.

| Version | Failure | The invariant that was missing |
| --- | --- | --- |
| Any later request that is answered overtakes | On 1 MB/s a restarted download carried over 60% of the state again. | Requests that were sent together are answered in any order. Only one sent a round trip later proves anything. |
| Wait a second longer than the overtaker took | The same, and worse. | The same. |
| An untried peer counts as a usual one | Cheats passed the last pages among themselves for 9.7 s, against 1.4 s without them. | The last piece of work must go to a peer that has proved itself. |
| Patience is three medians, whatever those are | After 30 s in which only slow cheats answered, one of three seeds of the lot took over 75 s more. The old plan had that tail in 2 of 30. | Nothing that peers can teach us may hold us for long. With silence bounded at 6 s, the worst of seven seeds took about 52 s more. |
| The first request is for one tick | A minute of tiny ticks took 717 ms, over the 700 allowed. | Small requests pay only if they go side by side, which needs the table to know that the ticks exist. |

## Results

In simulated time, 200 ms round trips. The old figures are of `3746866`, one run each.

| 150 peak ticks, as a multiple of the world's pace | Old | New |
| --- | --- | --- |
| 3 honest peers; one of them dead | 25.6; 20.9 | 25.8; 22.1 |
| 63 peers, a third dead, slow or lying | 20.0 | 23.5 |
| 63 new TCP connections, with up to a third dead | 5.6 to 5.8 | 7.6 to 8.4 |
| bytes carried for each one needed, in that case | 1.05 to 1.07 | **1.07 to 1.15** |
| the same, and 21 give one tick at a time | 6.4 to 6.5 | 8.0 to 8.9 |
| 21 answer later each time | 3.4 to 6.8 | 4.3 to 10.2 |
| 21 call every tick too large | 3.2 | 4.3 |
| only slow cheats answer for the first 30 s | 1.9; 1.4 | **1.5; 1.3** |

| A snapshot of 24 MB from 63 peers | Old | New |
| --- | --- | --- |
| all honest | 1.40 s | 1.32 s |
| 21 lure to a false tick | 1.46 s | 1.50 s |
| 21 give one page at a time, at worst | 4.3 s | 2.3 s |

Over modelled links in real time, on a busy machine, 2.2 GB took 24.2 s before and 23.6 s after from 63 peers, and 24.7 and 25.9 s from 15 of which 5 stall. 20 GB was not run again.

**The code hardly shrank.** A review had guessed 350 lines. The files that changed, tests aside, went from 3,868 lines to 3,848 and from 72 constants to 66, and that includes merging two wrappers of the runtime (`ddc6672`). Without that they grew by 58 lines.
Most of the old lines were about what to ask for, and those remain. The gain is that a remedy now exists once.

## Attacks from the source

Reading found no way to have a false tick or state accepted, or to panic a fetcher with a peer's numbers. A replayed tick's inputs are checked against its certificate, and its outcomes are computed again. Each block and page
is checked against the certified root before it enters the copy, and work is queued again whenever its request ends or falls overdue. A cheat can pad a record for replay without being blamed, since its outcomes go unread, but is then judged by its delay.

## Limits

- After a stall, a tick that few peers claim is [asked of all of them at once](bugs/N15-lost-request-keeps-the-only-holder-out.md), up to 16 MiB.
- A cheat that serves as well as the honest and then stalls costs one patience each time, usually 1 to 2 s.
- Where one answer takes over 6 s, which for a peak tick is under 3 Mbit/s, requests are repeated needlessly.
- A cheat that floods us without ever finishing an answer is still not seen to lie.
- The lots are seeded by the monotonic clock. They are not secret against one who knows, to the millisecond, when a download began and all that it did since.
