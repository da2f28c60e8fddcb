# Changing the rules without a referee

**Decision.** Each witness votes with an ordinary action, the state adds the votes up, and a quorum of equal votes adopts an
amendment. That needs no new cryptography, message or kind of input, and replay needs only the founding record. The deciding
vote must leave a notice that the founding record sets, and a quorum can call the amendment off within it, because cheats
can choose when the deciding vote is cast.

**Problem.** A world that runs for years needs new rules, and nobody has the authority to switch them. If operators
simply upgrade, each changes rules at a different tick and the vote splits. If the switch lives in a build or a
configuration file, replay needs more than the founding record. So the decision must be in the inputs, and its result in the state.

## Options

| | Signed by | Cost inside a tick | Needs |
| --- | --- | --- | --- |
| A. One action that carries a BLS aggregate of a quorum | 43 BLS shares | a pairing check for each such action, valid or not | somebody to collect 43 files |
| B. A new kind of item in the cut | the same | none | changes to cuts, history, replay and proofs |
| C. One ordinary action from each witness, added up in the state | 43 Ed25519 signatures, checked in the lanes | a key comparison for each; one count in a tick that has a vote | 257 reserved ids |

A was the first plan, and was dropped on arithmetic before it was built. A pairing check takes about 1 ms
and happens during execution, where a tick has 100 ms. A cheating witness fills its own lane without
passing any door: at full size its quota is 12,750 actions, so one cheat could add 12 s to every tick with forged
amendments. The mends (only witness keys may carry one; one try each in a tick) still leave 21 ms a tick to 21 cheats, and
by then the action is signed by a witness key anyway, which is C.

B keeps junk out of execution, but makes a second kind of input that every reader of history must know.

**C was built** (`state::amendment`, [docs/reference/amendments.md](../docs/reference/amendments.md)). It adds no cryptography and no message. Nobody collects
anything. Each vote has a receipt
and a proof, `hollowmere status` shows the count, and a vote can be taken back. "Signed by 43 witnesses and recorded as an
input" has become 43 inputs. What it gives up: the witness's key must sign on a machine that can reach the world, and
no vote can be cast during a halt (A could not be recorded in one either).

## The notice

We first claimed that nobody could sit on a finished amendment and publish it at a moment of their choice. That was wrong.
An outside review let 22 honest votes of 64 stand, and had 21 cheats add theirs in the tick before the first. Builds without the
version stopped in the next tick, and 43 votes against came too late. One witness can do the same once 42 have voted.

| Option | Verdict |
| --- | --- |
| Each vote must leave the notice when it is cast | The same effect for adoption, but an early vote and a late one are treated differently, with no gain. |
| The deciding vote must leave it | Built: one comparison, in the one place where an amendment is adopted. |
| Call off by an amendment that names the present version, as before | That would need notice itself, or an exception, and 43 operators in a hurry would have to agree on a tick. |
| Call off by one fixed vote, version 0 from tick 0 | Built: `hollowmere amend --against` takes no arguments. |

The default of three days spans a weekend, and is a judgement. The price is that a bug in the rules cannot be fixed any sooner.

## Details that mattered

- Votes are counted outside the rules, so that no version of the rules can break the means of replacing it.
- A tick's version is read from its parent state. Snapshots, checkpoints and replay therefore needed no change at all.
- A quorum can adopt a version that no build has, and the world then halts until one does. The executor cannot refuse
  it: whether a build knows a version is local, and must never reach a result. So the guard is in the command, which
  wants `--force`, and in an alert that fires at adoption, at least the notice before the first tick. That also gave the test its
  "witness that lacks the version" without a second build or a switch in the shipped program.
- One record with all votes would be 5 KB at 256 witnesses, over the 2,100 bytes that catch-up allows
  a record. One entity for each voter also lets the ordinary client follow its own vote.

**Seen** in `state::amendment`'s tests (42 of 64 change nothing, 43 do, at exactly the named tick) and in
`tests/operators`, where players on real witnesses try the new recipe in every tick across the change, and a fifth party replays it.
Not tested: a committee in which only some builds lack the version.
