# Never voting twice, on a disk that may have forgotten

## The problem

Two quorums of 43 share 22 witnesses. With 21 cheats, **one** honest witness that forgets a vote is
enough for a fork. The engine's only guard is its journal, and an operator's disk may be wiped,
restored from a backup, or silently cut short by the journal's own repair of a flipped bit. Nothing
on a disk can show that the disk is the newest one.

## Options

| Option | Why not, or why |
| --- | --- |
| Trust the journal; refuse to start on an empty one | Misses every rollback, and makes the operator choose a height. |
| Wait a fixed time before voting | Proves nothing: the network may have been split for all of it. |
| Ask peers for our last vote, and go on from it | The 21 cheats may be the only ones who saw it. Fine as a fallback, not as the rule. |
| **Put a fresh random number in our lane; vote only after a final cut holds it** | Needs no trust in the disk or in any peer. It cannot end while the world is halted. |

We use the fourth, and the third when the world is halted. The code is
`crates/ordering/src/admission.rs`.

## Why the number is enough

Say the cut that holds the number is final in view *v*. It was proposed after this start, since
nobody could know the number before. The earlier life ended before this start. It can have entered a
view after *v* only by a notarization or a nullification of *v*. A nullification cannot exist beside
*v*'s finalization, and the only notarization of *v* is for a cut that did not exist yet. So it voted in
no view after *v*, with one exception: the engine lets a voter run one view ahead of its own vote, so
under a leader that equivocated it can have voted in *v* + 1. The engine is therefore started from a
finalization of *v* + 1 or later, and never looks at or below its floor.

Nothing in that depends on how far it has caught up, so it announces the number at once, and catches up meanwhile.

Until then no engine runs at all. The witness checks finalizations itself, executes, and serves
players. (The first plan was to run the engine as a verifier and restart it as a signer. Its replay
asserts that the journal's votes are its own, so the two could not share a journal.)

## When the world is halted

After a power cut everywhere no cut can come, as all are waiting. After 2.5 s without a new cut, a
witness may instead trust its disk, if 42 others have answered a roll call that bears its number, and
none has shown a vote that

- its key really signed (so a cheat cannot keep it out with a lie),
- is in a view after its own journal's newest finalization, and
- its journal lacks.

One that is shown such a vote knows that its disk is old, and is treated like one whose disk is empty (below).
At first we looked only at views that *nobody* knew to be final, since older votes can do no harm. The audit showed what that misses:
an old vote is harmless in itself, but it proves that there may be newer ones which nobody has shown.

### A fork that this allowed

The outside audit cut off 2 of 7 witnesses, let the other 5 certify six ticks, wiped 3 of those, and started
them on the stale pair's side. Each wiped one took the other two's "I have seen no vote of yours" as evidence,
and the five certified other hashes for the same ticks. Three is more than the two faults that 7 witnesses
allow, and we had filed it under "forgot unnoticed". That was lazy: an old disk cannot know that it is old,
but an empty one knows that it is empty.

Now a witness that has not voted on its present disk vouches for nothing. Its answers to a roll call and its
reports of how far the world is count only while nobody knows of any closed tick, that is, at the founding.
Nor may it take the second way on a mere quorum's word: the audit's next pass showed that it did, in 2 runs of 5.

Our first fix for that barred it for good, and the pass after found the other ditch: with 2 of 4 wiped the world never resumed, although everybody was there.
So there is a third way. If **every** other witness has answered, and at least 22 remember, then nobody is left who could know more. It writes the votes that
they showed into its journal, so that the engine contradicts none, and goes on. A vote to finalize must come with its notarization: without,
the engine panicked in 5 of 1,008 fresh seeds (30186 on 531a103). It also panicked, in 2 of 10,000, on a vote to finalize and a vote to nullify in
one view, which twins had cast. So a vote that contradicts one which it has is ignored. Waiting for that view to pass was the other way, but in a halted world it may never pass.
The key may go on to contradict the vote left out. Having signed both, it counts among the faulty third already.

And a witness that is shown a certificate which contradicts the tick before it stops and keeps both,
where it used to take the difference for its own divergence and follow the fork.

A second lesson from the same pass: after a crash everywhere, peers report the tick of their checkpoint while they replay, and a witness on an old
disk took that for the newest. A report now says whether its sender is back at the last tick that it showed, and only such reports let a witness serve players.
That was too little: one witness is enough to show a tick, and a quorum can come back without it. But any quorum holds some who *signed* that
tick, so a witness now also waits for the last tick that it signed. A cheat gains nothing by this, since each holds back only its own report.
Nor does a report count while its sender is catching up on ticks that it knows of.

## Attestations

Signing two hashes for a tick needs two different quorums of previews, so it takes a bad build as
well as a bad disk. It is guarded all the same. A witness attests only once it may vote, and only
after 42 others have told it which uncertified ticks its key signed. It takes those over as its own
record, so it can repeat them and sign nothing else for those ticks.

## Two processes on one key

Links refuse a second call from a key, and a link in use is not given up for a new one, so the newcomer usually hears nobody and signs nothing.
If it does get links, it watches for 700 ms after its number is final. A signature of its key in a
later view, or a batch in its lane that it did not seal, makes it refuse and say why.

## Limits

- A witness that forgot, in a halted world, whose lost vote reached none of the 42 that answered (or
  only ones that have restarted since, as peers keep votes in memory), counts among the 21 faults.
- 22 or more *rolled back* together, and joined only to 21 that are as stale, can still fork the world. From
  inside, that is a bare quorum after a power cut.
- If 22 or more are known to have forgotten at once, the world stays halted until all 64 are connected, and one cheat that stays
  silent can prolong that. If 43 or more have, it stays halted. That is the price of never guessing.
- A witness known to have forgotten cannot be the 43rd while the other 21 are out of reach. It could not tell that from this: with 21 cheats and the
  far 21 it has certified ticks that it forgot, the cheats now deny them, and the near 21 never heard. Its vote would fork the world. So the world halts until one of the 21 is back.
- Twins on opposite sides of a split cannot see each other, and count as one cheat.
