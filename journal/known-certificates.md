# One home for what a witness knows to be certified

**Decision.** One struct, `Known`, holds the newest certificate from each of a witness's disks and from its operator, and the sources that could not be read. Votes, attestations, statements and the check for forks all ask it.
**Reason.** Four forks had one cause: that knowledge lay in six places, each decision read other ones, and "unknown" decayed into "nothing" on the way.

The forks were through [an archive](bugs/reopening-ignores-archives.md), [a state that was set aside](bugs/state-set-aside-is-forgotten.md), [a damaged state](bugs/reopening-ignores-a-damaged-state.md) and [a shown certificate](bugs/shown-certificate-forgotten.md).
The pure functions that decide were right in all four. What fed them was not. The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Lost, and why |
| --- | --- | --- |
| How does a certificate bind votes? | One that the witness wrote itself makes a shorter log old. One that it was told of stops it until it has come to that tick. | Stop for every certificate. A sure witness whose records are destroyed must attest those ticks again to reach its own state. |
| Does an unread disk stop a counted member? | Yes, unless its operator waives, which uncounts it. | Only where the draft risks a fork. But the count rests on the others' word, and that disk is the guard against a false one. |
| What ends "unknown"? | A good read, rejoining, or a new certificate of a tick that the witness attested while sure. | Rejoining alone. A sure witness that starts in a halt never announces a nonce, so its marker would have stayed until the next power cut. |
| Where is "unknown" kept? | A marker in the state folder, and a note in the log folder that marks an empty successor. | Only the note. It cannot tell the old state, come back, from one that was downloaded since. |

The messages between witnesses did not change: a notice already carried its sender's newest certificate.
