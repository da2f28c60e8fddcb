# "Call the change off" removed the guardians

**Fixed: the button looks the guardians up at the click, and sends nothing unless a change is proved to wait.** So it needs a witness that answers lookups.

A record keeps a change of guardians that is long done, and only the clock tells that from one that waits. A tester (model) failed the lookup of the clock. The page took it for 0, raised an alarm, and its button named the guardians from before the change, which were none.
**Cancel it**, for a recovery, was built from the same guess. It now always sends `cancel_recovery`, which needs no lookup. Without the clock, the alarm says that nothing could be proved.

A second change also raised an alarm about the player's own first one, because the note of what was wanted was overwritten at the click. The note is now written at the fate, and pending actions count too.

A change that comes due between the lookup and the action is still changed back, after a delay. The verb cannot name the change that it means.

The first two tests of `web/test/alarms.test.ts` were seen failing on the page of 0.2.0.
