# The page dropped its copies of read and sent letters

**Fixed: strangers' letters have room of their own, and a letter is copied before it is sent.**

A tester (model) read a stranger's letter, and lost the copy when others pushed it out of the mailbox. That was meant to keep strangers from pushing friends' letters out, and broke the promise of 300 copies.
Strangers now have 300 more, of which unread ones go first. The copies can thus take twice the storage.

Another found that a letter which was pending at a reload was delivered with no copy, since only the call that sent it stored one. Now any tab that learns the fate settles the copy. One's own letters to a muted citizen are shown too.

The first two tests of `web/test/mail.test.ts` were seen failing on the page of 0.2.0.
