# A second tab made the player's own change of guardians look like a stranger's

**Fixed: the note of a wanted change is dropped by the record alone, and not while its action may still apply.**

Found by a tester (model), in two ways. The tab with the newer clock dropped the shared note as the change fell due, and the other then warned for some seconds.
And a tab of 0.2.0 writes its note before it signs, with no tick, so a new tab dropped it before the record showed the change. Such a note now stays for two lives of an action.

`a tab that sees the player's change done leaves its note…` and `a wish that a tab of 0.2.0 notes before its action…` were seen failing.

## What remains

By the code, a tab of 0.2.0 warns of a change that a new tab makes, since it does not know a note with a tick. Nobody has tried that, and it has no test.
