# Never voting twice, on a disk that may have forgotten

The nonce stays. The rules for a halt, with the roll call and the consents, were replaced by those of [restarts.md](restarts.md).

**Decision.** After every start a witness votes only beyond a final cut that holds a fresh nonce of its own. In a halted world no such cut comes. Then a log
that seems whole is trusted, if a quorum's answers show no vote that it lacks, and a log that is known to be lost waits for its operator's consent.
**Reason.** Two quorums of 43 share 22 witnesses, so beside 21 cheats **one** honest witness that forgets a vote is enough for a fork. The nonce needs no trust in
the disk or in any peer. No answer from peers can replace it, since a cheat may be the only one who heard the last vote. So the world halts, and a person decides.
The rule is `crates/ordering/src/admission.rs`, and whether a log is whole is decided in `engine/journal.rs`.

## Why the nonce is enough

Say the cut that holds the nonce is final in view *v*. The earlier process ended before the nonce was drawn, so in which views can it have voted?

- To enter a view after *v* it needed a notarization of *v* or later, or a nullification in *v*'s term.
- No nullification at or below *v* can exist in that term beside *v*'s finalization, and a later one needs honest voters who are beyond *v* already.
- The only notarization of *v* is for a cut that did not exist yet.
- The engine lets a voter notarize one view ahead, on the strength of its own vote. So under a leader that equivocated, the earlier process can have voted for another
  cut in *v*, and then in *v* + 1. A notarization of *v* + 1 would have taken 22 honest voters who did the same, and then the nonce's cut would lack its quorum in *v*.

So it voted in no view after *v* + 1. The engine is started from a finalization of *v* + 1 or later, and never votes at or below its floor. This rests on two settings
of the engine: one optimistic view, and no pipelined handoff. Each would add a view.

The earlier process attested only ticks whose inputs were final, so none that closed after that cut. A witness with a lost log also waits until those are certified.
Its floor is then synced into the journal, and only after that does the log count as whole again.

Until then no engine runs at all. The witness checks finalizations itself, executes, and serves players. (The first plan was to run the engine as a verifier and
restart it as a signer. Its replay asserts that the journal's votes are its own, so the two could not share a journal.)

## How a witness knows that its log is lost

| The log | How it knows |
| --- | --- |
| is empty | Only `init` begins a log, as it draws the key. (At first `found endorse` did, which [could fork the world](bugs/S3-founding-repeated.md).) So no log is always a lost log, at tick 0 too. |
| has lost a vote to damage | The journal's entries are numbered, and each says from which number on they are needed, and up to which they were synced. A gap in that range is a lost vote. A gap after it is a write that a power cut tore, and no vote left before its sync. Damage to batches, cuts and settled views costs nothing. |
| ends in an unreadable segment | No power cut does that. The same goes for the log of attestations, whose every entry repeats all that are still open. |
| is old | A peer shows a vote that the key really signed, after the journal's newest finalization, and that the journal lacks. A vote that can do no harm counts too: it proves that there may be newer ones. |

Every entry of the journal carries that verdict, so a restart does not forget that it forgot.

## When the world is halted

After 2.5 s without a new cut, a witness calls on its peers' answers to its roll call.

- **A whole log** votes once 42 peers with whole logs have answered, or everybody has and 22 have whole logs. This is what brings the world back after a power cut everywhere.
- **A lost log** says `forgot`, and every witness names it. It votes only after `hollowmere consent`, which holds for one start. Everybody must then answer anew, and 22 must have
  whole logs. It writes the votes that they show into its journal, so that the engine contradicts none, and takes over the attestations that 42 peers show.

A shown vote to finalize must come with its notarization: without, the engine panicked in 5 of 1,008 fresh seeds (30186 on 531a103). It also panicked, in 2 of 10,000, on a vote
to finalize and a vote to nullify in one view, which twins had cast. So a shown vote that contradicts one in the journal is ignored. A key that signed both is faulty already.

## Options

| Option | Why not |
| --- | --- |
| Trust the journal; refuse to start on an empty one | Misses every rollback, and makes the operator choose a height. |
| Wait a fixed time before voting | Proves nothing: the network may have been split for all of it. |
| Ask a quorum for our last vote | The outside audit forked 7 witnesses with it: 3 wiped ones vouched for each other beside 2 stale ones. |
| Bar a lost log from ending any halt | With 2 of 4 wiped the world never resumed, although everybody was there. |
| Let it vote once *everybody* has answered | Our rule until 7101467. See below. |
| Count any bad checksum as a lost log | A power cut tears the last write, so one everywhere would need operators everywhere. |
| Leave a marker file for the first start to turn into a log | A marker can be left behind or restored, and then founds the log a second time. |

## What we got wrong

**"Nobody is left who could know more."** The cheat knows more. An outside review let a witness of four finalize and sign tick 15, heard only by the cheat, and wiped it. Everybody
answered its roll call, and it nullified the same view with the cheat and a stale witness: two certificates for tick 15. Our seeds could not find it, since they drew cheats and lost
disks from the same third, and our checker excused the second vote. `lab/tests/lost_disks.rs` plays it, once as shipped and once with a blind consent, which must still fork.

**"Until somebody shows a past, every disk is empty, and rightly so."** A wiped witness, a cheat and one that had been cut off since the founding certified a second history from tick 0.

**"A bad entry may be skipped, since every start assumes that it forgot something."** Only in a moving world. In a halt a journal with a hole was trusted like any other, and one that
had been shown a missing vote forgot that at its next restart.

**"Peers report how far the world is."** After a crash everywhere they report their checkpoint while they replay, and a quorum can come back without the one witness that showed the last tick.
A report now counts for serving players only once its sender is back at the last tick that it showed or signed. A witness with a lost log does not count itself among those reports.

## The model check

`admission/model.rs` runs the shipped `Admission` under Stateright: four witnesses, a cheat who signs everything and leads every view, one lost log, three views, and votes that arrive at any time
or never. In 343,896 states the later process never votes in a view of the earlier one, never attests a tick that it may have, and nothing forks. With either of the first two mistakes put back
it finds a fork in 8 steps, and with a floor of *v* it finds the second vote in *v* + 1. The four checks take 2 s together. Terms, the journal and a second loss are not in the model.

## Two processes on one key

Peers answer one call from each key, so the second process used to hear nobody, and nobody noticed it. Now a caller that was refused sends a signed beacon ahead of its next handshake. The peer
passes it down its link to that key, and hands the answer back. A beacon that repeats one's own recent beacon proves that two processes are alive, with no trust in the peer and no clock to
compare (`network/src/sockets/twins.rs`). Both say `twin`. One that is not voting yet does not begin, and one that is goes on, or a standby would take the witness out.
Dialling one's own published address would have been simpler, but misses the likeliest twin: the old process after a move.

A newcomer also watches for 700 ms after its nonce is final. A signature of its key in a later view, or a batch in its lane that it did not seal, stops it too.

## Limits

These were the limits before the mark and the vouch. [S2](bugs/S2-old-disks-fork.md) and [H19](bugs/H19-halts-that-no-consent-ends.md) say what is left of them.

- **An old log that nobody contradicts** counts among the 21 faults until the world has moved. So does one that lost its very last write, which looks like a power cut.
  Peers keep votes in memory, so after a restart everywhere they contradict nothing.
- 22 or more *rolled back* together, and joined only to 21 that are as stale, can fork the world with no cheat. From inside, that is a bare quorum after a power cut.
- **A consent** puts its witness among the 21 faults for the views that were open.
- If 22 or more logs are lost at once, the world stays halted until an operator consents and all 64 are connected, and one cheat that stays silent can prolong that.
  If 43 or more are, it stays halted. That is the price of never guessing.
- A witness with a lost log cannot be the 43rd while the other 21 are out of reach, even with a consent. The world halts until one of them is back.
- Twins that reach no common peer cannot see each other, and count as one cheat.
