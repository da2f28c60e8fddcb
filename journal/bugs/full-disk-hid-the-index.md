# A nearly full disk hid the whole index

**Fixed.** Found by an independent test of the state. d66bea8a has it too.

**How it showed.** With under 1 GiB free, a follower's index stopped growing, as it should. The explorer then found none of the actions that it still held.

**Cause.** The explorer asked a node's own index only if `covered` was set, which needs the newest ticks.

**Fix.** `/v1/index` says in `is_kept` whether there is an index, and the explorer goes by that too.

**Cost.** One more field. Released explorers still pass such an index over.

**Test.** "an index that has stopped growing is still asked", in `web/test/explorer.test.ts`.
