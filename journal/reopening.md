# Reopening

**Decision.** A world that cannot resume by itself is resumed by one ceremony: a quorum stops for good, and all its members sign a statement that begins a new generation of ordering after a base tick.
**Why.** A key that has forgotten its votes can never safely vote again in the same ordering, so the ordering is replaced and not repaired. The consents that came before let such a key vote anyway,
could fork a world with a true word, and could not start an engine when no log was left. Certificates keep their bytes, so no client changes.

## The problem

A consent was one operator's word for one witness, and had grown three variants. With it a lost log voted again in views in which its key might have voted otherwise.
A consent with the true newest tick could make a second cut final (N24). One that named too early a tick forked the world (H19). And none helped when every log was lost ([N65](bugs/N65-every-log-lost.md)),
when recent records and batches were destroyed (N9), or when failed terms had filled the logs (N34).

## Options

| Option | Result |
| --- | --- |
| Keep consents, and add a made-up finalization for N65 | Only on paper. It is a vote in views in which each key may have voted otherwise. |
| Let operators declare a new epoch | Only on paper. It is safe, but needs a new kind of link in the chain of hand-overs, in all three clients. |
| A new generation within the epoch | Built. The statement's hash replaces the committee's id in the namespace of votes, tickets and batches, and in the first cut. Seeds, probes and attestations keep theirs. |

The rules were model-checked for four and seven seats before they were built ([restarts.md](restarts.md)). The code differs from that model in the first three rows below, which are argued and tested, but not model-checked.

| Choice | What lost, and why |
| --- | --- |
| Members get attested ticks through the old ordering, which a stopped witness still follows. A notice names only a tick and its hash, and a member signs only a base that it has executed from final inputs. | Sending each tick with its finalization and inputs would be a second path for up to 128 ticks of batches, with its own checks. The price: a tick whose finalization no log holds must be waived, even if its inputs survive. |
| Members attest the ticks up to the base inside their notices, once all have signed, and enter only when they have saved the base. | If they entered first, the new generation would have to execute ticks from the old one's log. Now that log can simply be deleted, which also ends N34. |
| An outsider moves to a generation only once a tick beyond its base is certified. | If it moved on seeing the statement, a cheat could complete an abandoned round in secret, show it during the next, and so turn counted members into lost ones. |
| Each generation has its own log, and generation 0 keeps its name. | Reusing one name needs a two-step change on the disk, and a partial restore would feed the engine another generation's certificates. |
| Reopenings rank by epoch, round and base. A round starts from the tick that is due. | A counter alone starts again at 1 when every disk is lost, and a straggler's older reopening would then outrank the new one. Ranking by base first, as we did at first, lets an abandoned round outrank a later one with waivers. |
| Peers ask for notices, three a second while ordering stands still, and all once somebody has stopped. | Broadcasts would cost a healthy world something. The question is exempt from the penalty for false batches, since that is what an outsider's batches look like. |
| A full log can stop because the process holds 2 MiB in a nameless file, which the stop frees. | Keeping the stop in the state folder is unsafe: that folder may be emptied at any time, and a signer could then be vouched back into the old generation. |
| Holes are named in the statement. The automatic rule for destroyed records stays, as a struct without I/O (`lost_record.rs`). | Deleting that rule would need 43 operators for halts that now end by themselves in 4 to 6 s. |

## Wrong guesses

- A copy of a follower's log folder would give a witness the follower's ticks. The folder names its owner, and a follower that has filled holes keeps those ticks only in its archive. The members rightly signed nothing, and the guide now copies the history from both.
- A stop on a full disk needed only room. A witness whose disk takes writes again starts its program afresh, which could lose a stop that was not synced. The command now repeats its order.
- A ceremony at the very end of an epoch was too rare to matter. But a halt during a notice soon makes the epoch's last tick overdue. The others asked the leaver's seat for notices, so round after round failed in simulation. A stopped witness now asks the newcomer.

## What is left

- A member that restarts between signing and entering is an outsider. Beside a bare quorum that costs a new round.
- If a generation attests ticks but certifies none, outsiders cannot fetch those ticks. A next round that needs the outsiders then needs waivers.
- A reopening [late in a hand-over's notice](bugs/reopening-beside-a-hand-over.md) leaves the next epoch as it is. If too many of its logs are lost, the next committee needs a ceremony of its own.
- A certificate that an operator has shown is kept only in memory, by every witness that has heard of it.
- The ceremony has not been timed with 64 real witnesses.
