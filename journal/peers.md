# One table of peers

**Decision.** Each node has [one table](../crates/network/src/peers.rs) that says when each peer was last heard, its last pong, how far it claims to be, and what it was caught doing.
There are seven offences, in one list. Each has its own deadline, and no penalty touches another. The table has no clock and sends nothing.
**Reason.** Penalties had been added one failing seed at a time, in six places, each with its own way to expire. Nobody could say what a cheat or a repaired witness would suffer without reading all six.
[The specification](../docs/internals/timeouts.md) now repeats the list, and a test fails if a name or a duration differs.

## What there was

| At `654f982` | Kept in | Now |
| --- | --- | --- |
| alive for 1.8 s, 3 s and 20 s, by three different messages | the orderer, the witness, the fetcher | one time of last hearing. A download still waits for 20 s, since it fills the link that heartbeats come on |
| `Ping`, and `AskTime` every 2 s | ordering; the witness | a `Pong` carries the wall clock, and `AskTime` is gone |
| a mute by points, pardoned every 2.4 s and at each nullification | the engine's links | `FalseVote`, and a `Budget` for votes to nullify |
| shunned for 3 s, ended by the orderer's chores; suspect for 5 s | the inbox; the lane | `FalseBatch`, 3 s |
| probation | the lane | `WithheldBatch` |
| a second mute; convicted | the witness | `FalseCertificate`; `Equivocation` |
| suspect until one attestation is valid | the attester | `FalseAttestation`, 10 minutes |
| blamed | the fetcher | `FalsePiece` |

Putting them side by side showed two faults. Both were found by reading, and neither was run as an attack.

- **Honest votes earned points towards a mute.** A witness that woke to 33 queued votes to nullify from one peer stopped reading all that peer's votes and certificates until the next pardon. A rate limit is no offence: now only the surplus votes to nullify are dropped.
- **One valid attestation cleared a suspect.** A cheat could so spoil every other sum, at 45 ms each. It now spoils one in 10 minutes. The price is that a repaired witness's attestations cost about 1 ms each for that long, whenever they are needed.

**The code did not shrink.** A review had guessed that it would by 100 lines. Comments, assertions and tests aside, the table's commit added 33, and [the host](#the-host) with its small changes 27. Each old penalty was only a field and a comparison.

## Options

These were argued, not built.

| Option | Why not |
| --- | --- |
| One deadline or one score for each peer | The durations differ a thousandfold, for a reason: a penalty that can keep a repaired witness out of a quorum must be short. With one deadline, a lie in a download would mute votes for 10 minutes, or a cheap offence would end a dear one's penalty. |
| One tip for each peer | A peer that starts reports tick 0 while its history holds much, and a peer that was wiped holds less than it ever said. Whom to ask needs the first, and whether to wait for a tick needs the second. So a row has both, and a report expires. |
| A download's rests as an offence | An honest peer may lack an old tick or a snapshot. That is a measured delay, and it stays [in that download](fetcher.md#what-is-shared-and-what-is-not). |
| Drop the links' keep-alive | The spare link of each pair carries nothing else, and would time out. |
| The time of a peer's last `Holds` as its liveness | A leader needs to know whether those claims are fresh, which any other message would hide. It stays with the claims. |

`WithheldBatch` is the one entry that an honest peer can earn, by a slow link. Its penalty only makes the lane wait for a quorum's claims, so it must never bring on another.

## A test that failed, and was right to

With the table, `a_leader_that_starves_a_few_voters_of_a_full_lane_makes_no_tick_late` had a tick of 2,065 ms. The table was not the cause: any change of timing
draws the test's lots anew, and `654f982` fails the same story on 2 of 24 seeds. A starved voter fetches a full lane in several steps, and for each it first asks one peer at random. Nobody claims a final batch,
so that peer could be the owner who had just withheld it, or another starved voter, which cost 280 ms each time.

Our first fix passed the owner over (`35b0d14`), since 24 seeds then had no late tick. **That was too few seeds:** of 72, two were late. The missing invariant is wider: **a fetch that a certificate waits for must not rest on one guessed peer.**

| The slowest tick of each seed, in simulated ms | Seeds | Median | Worst | Late |
| --- | --- | --- | --- | --- |
| `654f982` | 72 | 1,780 | 2,063 | 5 |
| the single try passes the owner over | 72 | 1,766 | 2,281 | 2 |
| a batch that nobody claims is asked of two peers | 72 | 1,627 | 1,784 | 0 |
| both | 72 | 1,627 | 1,782 | 0 |
| every batch is asked of two | 24 | 1,629 | 1,772 | 0 |
| every batch is asked of five | 24 | 1,637 | 1,723 | 0 |
| **[sweeps](starving.md)** (`59fd1e0`), which pass the owner over too | 72 | 1,647 | 1,855 | 0 |

The four rows before the last were trial builds. Asking two makes a miss rarer, but is no bound: with a third of the peers cheating, one first try in nine still fails. Sweeps do as well here and reach every holder, so they were kept.

## What an attacker found

**False evidence was free.** A peer that sends two hashes for a tick has both signatures checked, once for each tick, and was blamed only if both were good. But 256 ticks ahead are open at any time.
One cheat's 256 reports took 421 ms of processor time on the task that every tick goes through. So 21 cheats could keep that task busy for about 9 s at every witness at once, and save up for the next time in 150 s.
`654f982` had the same hole. The missing invariant is that **no check of a peer's signature fails for free**. Such a pair now counts as `FalseCertificate`, so a cheat gets one in 3 s
(`after_false_evidence_no_more_of_that_peers_is_checked_for_a_while`). A cheat can hide a true pair behind a false one, as it always could.

These were tried by reading, and failed.

| Attack | Why it fails |
| --- | --- |
| Get an honest peer blamed for a vote or a batch | Only the link's sender is blamed, and an honest one passes on only what it has checked. |
| Spend the four tolerated false votes again and again | They come back at one in 600 ms. |
| Crowd out an honest vote to nullify | Each peer has its own budget. |
| Send a false share again after each failed sum | It works, but off that task, and one sum runs for a tick at a time. An honest share waits for at most one such sum. |

## The host

Time, tasks, `watch`, `Budget`, numbered files and the write-ahead log now live in [`host`](../crates/host/src/lib.rs). Asserting that each entry lies where its checksum says showed a hole: the log would append to a "new" segment
that already held bytes, and confirm entries that no start could read. Only a stray file could cause that. It is now a disk error, and has a test.

## Is there one fetcher?

Yes: ticks, snapshots and damaged pages all ask `Fetcher` whom to ask and when. What remains beside it says what to ask for, or carries requests. The witness still restarts a fetch once, when a tick
comes within reach, since requests that were lost in a crash of all witnesses would otherwise wait out a backoff of up to 6 s.

**Why a witness needs 10.3 s after a pause of 60 s.** We suspected waiting: for links, for a first report, for the first answers. One run of 7 real processes at `654f982`, with the same pause and round trips of 200 ms
but only 200 actions a second, had all its links back 9 ms after the wake, and signed again after **0.9 s**. So waiting is under a tenth of the 10.3 s, and half of that is hops that no design avoids.
The other 9.4 s are 117 ticks at 80 ms each, which is [what executing alone takes](replay.md). The allowance is still missed, and only quicker execution will meet it.
The lab adds distance to messages and not to sockets, so on a real network handshakes and TCP's slow start would add to both figures.
