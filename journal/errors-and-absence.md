# Errors are not absence

**Decision.** What cannot be read is renamed or left alone, and a failed read is reported as unknown.
No rule decides that such a file has become worthless: its operator does.
**Reason.** Each such rule rested on a clock, or on a restore being noticed, and each had a known way to destroy confirmed ticks.
The price is disk: room for a second state, and up to 16 MB for each unreadable history file.

## The problem

Three fixes ([S4](bugs/S4-unreadable-history.md), [N23](bugs/N23-unreadable-state-overwritten.md) and N21) had each mended one place. A stress test then forked a world with read errors that lasted one second,
because two more places turned an error into "nothing there". A search of the shipped crates for discarded errors and for removals gave the list in [its entry](bugs/keeping-errors-as-absence.md).
The figures below are computed, and none is measured.

## An unreadable state

| Option | |
| --- | --- |
| Overwrite it once the world seems to have gone on, as before | Downloads only the bad blocks. But "gone on" is false after an unnoticed restore, which is just when this state is the last |
| Overwrite it if its header can be read and history holds that tick | Safe, but a second rule, and no help when the newest index is what fails |
| Wait for the operator, always | A bad sector would take a witness out for hours |
| **Set it aside, and download** | 20 GB at peak, which is under six minutes at one peer's 60 MB/s, and twice the disk |

The files are renamed one by one, so a marker lets the next start finish. Without it, a crash and a fault that passes would leave half a state, which counts as damage and is overwritten.
The store itself refuses writes after a failed read, so that no caller can forget the rule.

## Saying that a tick is lacking

Peers give up a record that all lack. Staying silent while in doubt would keep a halt going for as long as one bad sector exists, since some steps wait for every answer.
So a node claims the tick, [if the file can hold it](bugs/faultcheck-unreadable-file-claims-all.md). Peers already bound their wait for a false claim, at 60 s.

## A leaver's last copy

Rot changes no file's stamp, so a proof from years ago counted. Now a proof includes the newest epoch, and each hand-over voids all.

| Option | |
| --- | --- |
| Proofs expire by age | Needs a clock, and an archive that takes longer to read than that age never counts |
| The leaver's question starts a new read | Any stranger could have the archive read without end |
| **Ask 43 holders in place of 22** | One honest witness without a public URL beside 21 silent cheats blocks every leaver. We first refused it for that. But a leaver who waits loses only rent, and the one honest copy among 22 could rot |
| **Void proofs at each hand-over** | At most one more read of the archive for each, at 700 GB a day, and only if somebody asks |

If hand-overs come faster than an archive can be read, leavers wait until they pause. That loses nothing. Naming the leaver's epoch in the question would end the wait, and was not built.
With 43 words, 22 honest witnesses have read their copies since the hand-over, and they mend each other's. No protocol can promise more: asking for 44 lets the cheats alone block, and any copy can rot just after its proof.

## The other branch

A node cannot wait for its peers' next tick without limit: a source that is filling its own archive may lack it for months. So a follower waits only until a source offers a state, before which it could not download anyway.
What that misses is found when the hole is filled, by comparing neighbours. That needs no memory across restarts, since the hole itself is the note. Until then the node can serve the other branch.

## Buckets

A folder's unreadable segment is fetched anew, since a bad sector does not heal. A bucket keeps its own redundancy, so its errors say nothing about the bytes, and fetching would undo every lifecycle rule.
A bucket cannot set aside what it cannot read, since it renames by copying. At first we overwrote such an object, on the guess that refusing would stop all sealing. It need not: a listing tells a taken name from an outage,
and only the one log file waits, while later ones are sealed and removed. Each restart can leave about 100 MB in the log that way, if a lifecycle rule moves objects within minutes. Writing under another name was the alternative, but no reader of 93ed34e would find it.

Uploads have a client of their own with a limit of ten minutes. One long limit for all would let a hung read keep one of the eight turns for as long.

## Wrong guesses

- Making a missing state folder again on the next listing looked like the small fix for a folder that was moved aside. It would have been unlocked and unlabelled, and open files would still have led into the moved one. The process now starts afresh.
- Treating `duplicate` like `busy` looked like the whole fix for [rings of followers](bugs/keeping-follower-ring.md). It does not help an action that has reached a follower whose only live source is where it came from.
