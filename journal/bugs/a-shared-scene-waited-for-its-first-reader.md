# A shared scene waited for its first reader

**Fixed.** Found by a tester (model). It came with [the fuel for descriptions](describe-blocks-the-gateway.md), and was in no release.

**How it showed.** One address read the whole map on 600 connections, and a reader of a crowd from another network waited 15 s. After a relay's restart, the address that had been reading through it got no scene until somebody asked for eight more crowds.

**Cause.** All who ask for one view share one writing. That was shared before it had its turn, so it waited in its first reader's queue. And only its readers drove it, so it kept a turn for good if all of them hung up.

**Fix.** Each reader waits for a turn of its own, and only then begins or joins a writing. The writing is a task, and ends by itself.

**Cost.** A reader needs a turn even for a crowd that is written already. A writing whose readers have left is finished.

**Test.** `a_reader_of_a_crowd_does_not_wait_in_the_queue_of_another_who_asked_for_it_first`, seen failing without the fix. No committed test has the readers who hang up. Both of the tester's scripts pass, and the other network waited 0.64 s at most.

## What remains

The first reader still pays for the words. If its address is reading hundreds of entities too, those who have joined its writing wait for its share. That was read, and not shown.
