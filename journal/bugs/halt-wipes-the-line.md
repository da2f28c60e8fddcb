# A halt of 10 s wiped the line

**Fixed** in the gateway and all three libraries.

- **Found by** an independent test of the clients.
- **How it showed.** Six waiters stood at a gateway that never stopped. After a halt of 10 s their places 0 1 2 3 4 5 were 4 1 0 5 3 2.
- **Cause.** The gateway said `not_ready` before it looked at the line, so no return renewed a turn. The clients took that answer for none, and forgot the place after three.
- **Fix.** A hello that gets `not_ready` renews its turn (`Places::keep_turn`). The client keeps the place, and returns at the pace that it was last told. Its health is `halted` once two gateways, or its only one, have said `not_ready` since any named a place.
- **Cost.** A waiter learns of a halt only at the pace of its returns and looks, which can take minutes. It keeps its place at a retired witness for as long as that runs, while it takes further places as usual.
- **What remains.** A waiter who is given its place just as a halt begins, before its first tick, starts again.
- **Tests.** `in_a_halt_a_turn_lasts_for_as_long_as_its_waiter_comes_back`, and `a waiter keeps coming back to a gateway that is not ready` in all three. `a_waiter_learns_of_a_halt_and_keeps_its_turns` is among the shared traces.
