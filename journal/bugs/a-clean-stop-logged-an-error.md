# A clean stop logged an error

**Fixed.** Once a node has been told to stop, the lines of one library are left out of its log. Found by `the_world_that_d66bea8a_left_plays_on_and_replays`, which failed once on a crowded machine.

**How it showed.** 2 ms after `stopping`, a witness logged `ERROR commonware_resolver::p2p::engine: mailbox closed`, and then ended well. That test allows no error in a log, and an operator's alerts may not either.

**Cause.** A stop ends the runtime's tasks in any order. The resolver's task outlived the one that feeds it, and takes that for an error. It stores nothing, so its last words tell nothing.

**Test.** Only that one, unchanged. The race could not be forced, so the fix was not seen to end it.
