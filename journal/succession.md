# Succession inside a witness

**Decision.** Each epoch is a small founding, with its own engine, log, lanes, roll call and table of peers. Its first cut follows from the hand-over alone, so it starts 200 ticks early and runs beside the old one.
**Reason.** Every argument that the protocol already has then holds unchanged within an epoch, and only three facts cross between two: whether the log is whole, that the last tick is final, and that it is saved.
Nothing has to be set up at the switch, so no tick is late, and a bare quorum that includes the newcomer is enough.
[witness-protocol.md](../docs/internals/hand-overs.md) has the rules and the argument, and [hand-over-chain](hand-over-chain.md) the side of clients.

## The problem

Keys were fixed for ever, so the 22nd operator to quit ended the world. Naming a new committee in certified state is the easy part. The hard part is that a witness with an empty log may not vote
until the world has moved without it ([forgetting](forgetting.md)), and at a switch every log of the new epoch is empty. With a third down, the world cannot move without the newcomer either.

## Options

None of the losers was built. Each lost on paper, for the reason given.

| Option | Why not |
| --- | --- |
| One engine for ever, in which a seat's key changes at some view | The state knows ticks, and not views. A term can be nullified without any cut, so honest witnesses can pass any view without having learned of the change. Quorums that differ in one seat share only 21 keys. |
| One engine, with both keys valid for a while | The seat then counts as faulty, so 21 cheats are one too many. |
| A new engine that starts from the old one's last cut, with the same lanes | It can start only when that cut is final, which puts opening a log, a roll call and the newcomer's links on the path of a tick. One lane has two owners. A wiped witness needs a cut of an ended epoch, which no peer has kept. |
| The newcomer's readiness as a fresh nonce in the state, apart from its consent | One more action and one more state to call off. A newcomer can begin its log when it makes its key, as a founder does, and then needs no nonce. Its one acceptance is both. |
| A newcomer that catches up over witnesses' links | Links would have to admit a key that has no seat and may never get one. A follower does the same over the public port, and existed already. The price: accepting does not prove that its links will work. |
| One signer and one table of peers for both epochs | The leaver and the newcomer share a seat for 232 ticks. A leaked key could have its successor muted, and its reports would count for ticks that are not its own. |
| The epoch as a parameter of every send and delivery | Cleaner than a prefix that the founders' messages lack. But the prefix left each byte of a world without hand-overs as it was, and every wrapper in the lab with it. |

**What the choice costs.** Reports, pings and empty claims are sent twice for 232 ticks. Lanes forget their demands, so the first cut has even shares. Every epoch begins with the first in the line of leaders, even if
that one is long dead. The order of seats' changes is strictly one at a time, so 21 replacements take at least 42 minutes.

## The gate that is easy to miss

The new epoch could vote early: its first view only chooses a leader, and closes no tick. But take a witness that votes there, loses its disk, and is taken back by the old epoch, which is still moving.
Either its new log counts as whole, and it votes twice. Or it counts as lost, and a world that ran well with a bare quorum halts at the switch. With no vote before the old epoch's last tick is final, a nonce in any
cut of the old epoch proves that the key has not voted in the new. With a living first leader the gate costs nothing, since that tick is final three hops after its boundary, and the next boundary is six hops after it.

## The model

`crates/ordering/src/epochs/model.rs` has four seats, a cheat, a leaver, a newcomer and one lost disk. It asks the shipped `Admission`, and restates the other rules. In every state it also cuts the power everywhere, silences the cheat,
and checks that the honest finish alone.

| Rule | What the checker finds |
| --- | --- |
| as shipped | nothing, in 293,064 states |
| the old committee's last tick is one too high; or the notice is shorter than ordering runs ahead | the old committee makes the new one's first tick final |
| every new log is whole; or votes come before the old epoch is final | a key votes twice |
| every new log is lost | a halt: nobody is admitted |
| the leaver goes at its own last certificate; or the first tick is attested before the last is saved | a halt: only the leaver had that certificate |

It leaves out views, cuts' contents, old disks, consent, and how data is fetched. The first version had the loss of power as a move, and began before the acceptance. It did not finish in five minutes.

## Results

One simulated run each, with 100 actions a second and 200 ms a round trip. A living seat changes hands, and every promise is kept.

| Witnesses | A usual tick | The new committee's first | The next | Wait, p99 |
| --- | --- | --- | --- | --- |
| 7, all up | 427 ms | 426 ms | 428 ms | 1,134 ms |
| 64, of which 21 are dead, the first in the line of leaders among them | 434 ms | 972 ms | 479 ms | 1,166 ms |

## What went wrong

- **The first version asked for hand-overs whenever it was not serving.** That put requests into every start of every world. It now asks only when no newer certificate comes, or the newest is old.
- **A test's cheat was met by luck.** `a_download_gets_past_false_short_and_slow_pieces` failed because its cheat was never asked. I blamed those extra requests, and it failed without them too. So small a download asks three of six peers, by a lot that
  the clock seeds. The story is now played with the cheat in four places.
- **A rotated card could not keep its name.** An address list goes by names, and during a rotation the two keys need two addresses. So a name never comes back.
- **Things that go by seat kept turning up:** the operator's consent was checked against the seat's newest card, which a leaver does not have, and a leaver could spend its newcomer's budget for requests.
- **The leaver shut its door and kept its players**, who waited up to 2.8 s in the simulator. It now sends them away first (72fd5bb).

## What an attack on it found

All of these came from reading the source, after the stories and the model had passed. None forks the world with a third or fewer faults. Each now has a direct test.

| Attack | Effect | The invariant that was missing | Test |
| --- | --- | --- | --- |
| The old epoch's disk fails during the notice. | The new epoch took the end of that instance for the end of its epoch, and began to delete the log of a committee that was still voting. All witnesses log the same bytes, so all disks can fill at once. | A log is deleted only for a reason in certified state. | `a_log_outlives_its_instance_until_…` |
| The state folder is lost, or its file of hand-overs rots. | History could not verify its own newest ticks, and started as if it had none of any later epoch. | Each folder holds what is needed to verify it. | `history_keeps_its_newest_ticks_…` |
| The power fails, or the disk is full, as the new log is made. | The empty file counted as a lost log. Nothing showed until the first tick, when a bare quorum would halt. | Making a log is all or nothing. | `a_log_that_was_torn_as_it_began_…` |
| The new log alone rots, and the witness restarts. | The same, although the old epoch took the witness back by its nonce. | A nonce vouches for the next log, whatever became of this one. | `a_nonce_vouches_for_the_next_epochs_log_…` |
| One cheat shows a wiped witness the founders' certificates, one a second. | The witness never asked for hand-overs, since its newest certificate kept moving. Honest peers are silent in an epoch that is over. | What makes a witness ask is not in a peer's hands. | `a_cheat_that_shows_old_certificates_…` |
| An operator consents in an epoch whose last tick is final. | The next epoch's lost log counted as whole, so 42 answers admitted it where a consent needs 63. | Only a later cut shows that the key has not voted in the next epoch. | `a_consent_vouches_for_the_next_epochs_log_…` |
| A retired key guesses the number of a request to its seat. | Its answer was taken, and a false one was held against the newcomer. | An answer comes from the key that was asked. | `a_retired_key_cannot_answer_…` |

The simulator could not find the torn log. With that fix taken out, 159 losses of power around the acceptance all passed: a simulated write that asks for a sync is durable before its delay begins.
So only the direct test guards it. The tests show each cause, and the halts and lost logs in the table follow by argument.

**Attacks that failed**, on paper:

- A second committee for a tick: execution and voting run at most 128 ticks beyond the base, and the base's hand-over is learned before either goes on. That also keeps the executor's assertion out of a peer's reach.
- Making a proposal of the old epoch final by a final cut of the new: `Agenda::followed_by` drops it, and a run without a cut stays tentative.
- Replaying a nomination or an acceptance: the one has a sequence number and names its epoch, and the other is signed for one world, epoch and seat. A game can write no reserved id.
- A false "two chains": both hand-overs need a quorum of the committee before, and any two proofs of one record are the same hand-over.
- Pairings without bound: a known hand-over costs none, a chain is read up to its first false link, and an acceptance is checked once a tick, and only for an elected card.
- A bad URL or name: `nominate` refuses it, so no honest quorum names one, and the clients pass over what they cannot dial.
- Two hand-overs in a row: the second proves that the first one's first tick is certified, so the oldest epoch may end at once.

**Left as it is.**

- A retired key keeps its links until the next hand-over. It can use their bandwidth, and it shares its seat's queue of requests with the newcomer.
- A witness waits for the chain's syncs in the tick that names the hand-over, although it needs them only 200 ticks later. On slow disks that delays the next tick.
- A witness that is shown two chains logs an error and keeps to the first. A wiped one that hears 43 leaked keys of a past committee first will follow their branch.
- A client checks two pairings for each hand-over at every start, also of a chain that it saved itself.

## What the simulator and the trials found

These tests were written from the design, by somebody who did not write the rule. [The lab's guide](../docs/internals/lab.md#seats-that-change-hands) says how the faults are done.

Each row of the review's table passed at the first try, and so did 84 stories of a fault at a stage, and a third cheating in each of 16 ways. **No story found a bug, and nothing forked.**
Seeds and one trial found six. The stories had one fault each and a light load, and judged little of what players felt.

| Found by | What happened | The invariant that was missing |
| --- | --- | --- |
| seed 2936 | **A halt for good.** With a third down, the power failed just after *F*, and only the newcomer had saved it. The others asked the leaver for it. | A witness asks the committee of the newest tick that it knows to be certified. |
| `box-succession` | **Five lanes of seven stopped** at the second hand-over, and 1% of the run's actions never applied. No tick was late. A new lane counted a batch's age from tick 0, so the first final cut made an orphan of every batch that it left out. | An epoch's lanes begin at *F* - 1. |
| seed 1566 | Honest doors swallowed actions for 4.5 s before *F*. A leader's advice of 4,616 ms made the old sealer leave the door long before the new one took it. A cheat could have advised 32 s. | One sealer serves the door at every moment, whatever the advice. |
| seeds 1283 and 5336 | Players waited at the shut door of a leaver (2.8 s), and of a newcomer during the notice (3.3 s). | Players are served only where their actions get in. |
| seed 5045 | The first tick took 2.6 s beside a dead first leader, since one slow sync, 13 s earlier, had set the idle epoch's deadlines. | An epoch measures its disk from when it is due. |

Each is a workload in `crates/lab/tests/`. Before any fix, 157 of 159 seeds with a succession passed. After the first two fixes, 478 of 481 did, and all 481 before the last fix, that of the lanes.
The planted bug, that the old committee signs one tick too many, is caught by seed 1015: a key attests to a tick in which it has no seat.

- **The seeds missed the stopped lanes.** Their load is a few actions a second by the time of the switch, so a batch seldom waits behind the first cut. A seed with a real load at the switch is still wanted.
- **The first trial of `box-succession` failed by the lab's own mistake:** it read the chain as bytes where JSON is served, and never began the second succession. The checker now refuses a fault log that lacks a seat's beginning.
- **Left alone:** the stale advice of seed 1566 is older than hand-overs. A lane with few closing batches keeps a lag that was measured on a batch sent again after a restart, and its actions then often wait one more tick.
  A newcomer to a later epoch counts honest peers' answers as false until it has the chain (34 and 42 answers, in downloads of 2 and 3 s).
