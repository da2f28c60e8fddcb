# A recovery ended in silence

**Fixed: the page remembers what it saw, and tells when that has changed.** It used to show only the present record, in which an ended recovery leaves no trace.

A tester (model) let a stranger finish a recovery, and the owner's warning vanished as after a cancellation. The page now notes a citizen's owners at first sight, and warns of any other until it is revoked or accepted.
So a key that the player adds on another device costs one click here. A browser that meets the citizen only afterwards cannot tell.

After a cancellation, a guardian's panel went back to **Approve** with its box ticked, and the requester read "0 of 0 guardians have approved". Both are now told that the approvals have ended. `recover` says so too if the guardians were removed, which has no test.

The last two tests of `web/test/alarms.test.ts` were seen failing on the page of 0.2.0.
