# A Python call that timed out left a client running

**Fixed.** `watch`, `join` and `rejoin` close their client unless they return it.

- **Found by** an independent test of the clients.
- **How it showed.** A bot put a timeout of 2 s around `rejoin`, as the README advises, through a halt of 40 s. Its 22 abandoned streams then filled four gateways of three places each, and a newcomer was told that the world was full.
- **Cause.** `World._follow` made the client and awaited its first tick with no guard. `join` had none either, so a cancelled join went on sending its action.
- **Fix.** `_closed_on_failure` in `world.py` surrounds every wait between making a client and returning it. Rust drops its `Player` with the future. A TypeScript promise cannot be cancelled, and still hands its client over.
- **Cost.** None.
- **Test.** `test_a_call_that_is_cancelled_leaves_no_client_running`.
