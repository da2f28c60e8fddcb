# The page dropped a join without a word, and other small faults

**Five are fixed, and three are open.** An independent test of the page found them in a browser. None lost a key or showed a false fate.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A reload during a join, in a halt, gave the empty welcome form | Nothing was stored before an id was drawn, and a drawn id that stayed vacant had no message | The tab notes its join in `sessionStorage`, and both cases say that it was cut short | `a join that a reload drops is reported` |
| Looking up entity 16779474 blamed a halt | The id's range was not checked | It says that there is no such id | `an id that cannot exist is not blamed on a halt` |
| A saved key could not be forgotten once another was saved | Only the last saved key was noted | `backedUpKeys` lists all | `a key that was saved may be forgotten` |
| Nor in another tab | That tab never read the note again | It does at each `storage` event | the same |
| Hex that is no action gave "a number is too large" | The decoder's error was shown | It says that this is no signed action | `what is no whole number is refused` |

## Open

- After a logout with a revoked key, the page offers "Play as citizen N", which only fails and cannot be removed.
- On a phone, a tap under the arrow of the second quest can hit the bag or a creature. The search for a clear spot probably slides the arrow off its target.
- An offer of coins that were banked since stays on show after "No longer stands".
