# The page dropped a join without a word, and other small faults

**Fixed.** An independent test of the page found them in a browser. None lost a key or showed a false fate.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A reload during a join, in a halt, gave the empty welcome form | Nothing was stored before an id was drawn, and a drawn id that stayed vacant had no message | The tab notes its join in `sessionStorage`, and both cases say that it was cut short | `a join that a reload drops is reported` |
| Looking up entity 16779474 blamed a halt | The id's range was not checked | It says that there is no such id | `an id that cannot exist is not blamed on a halt` |
| A saved key could not be forgotten once another was saved | Only the last saved key was noted | `backedUpKeys` lists all | `a key that was saved may be forgotten` |
| Nor in another tab | That tab never read the note again | It does at each `storage` event | the same |
| Hex that is no action gave "a number is too large" | The decoder's error was shown | It says that this is no signed action | `what is no whole number is refused` |
| After a logout with a revoked key, "Play as citizen N" only failed, and could not be removed | Every kept key was offered | At a logout or a failed sign-in, a key that the proved record shows to be dead is marked `isDead`. It is kept, and no longer offered | `a key that was revoked … the log-out is not offered for ever` |
| On a phone, a tap under the quest's arrow hit a creature | The arrow leaves a target that is covered or out of view | The arrow and the tile under it then stand for that target | `under the arrow is its tree` |
| An offer of coins that were banked since stayed on show after "No longer stands" | The rules keep such an offer, and the maker's bag is not in sight | Its card goes, and both sides' panels say what is missing | `an offer whose goods were banked…` |

**Cost.** A thing right under a displaced arrow cannot be tapped until the citizen moves. A button under the arrow is still a button.
