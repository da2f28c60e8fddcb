# Silent gateways cost a waiter its turn at a healthy one

**Fixed** in all three clients.

**Who found it.** Independent tests of the clients and of the fixes for the line.

**How it showed.** A waiter had places at two paused witnesses, or had learned of two silent newcomers. Its turn at a third lapsed. During the notice of a growth by five seats, waiters also stopped looking for room. One waiter stayed in a line for 30 s while another gateway had room.

**Cause.** The client returned to the first place that was due, and a silent call took 3 s, while a turn has a grace of 5 s. New seats counted as places, each of which doubles the pause between looks. A look could go to a gateway at which the client stood already.

**Fix.** Gateways that answered go first, the most overdue one before the others. The calls that come before such a return share 4 s. The order alone is not enough, since gateways that fall silent together have all answered their last call. A new seat puts off neither a turn nor a look, and a look goes where the client has no place.

**Cost.** With six places, a call can be given up after 0.7 s if an earlier one is unanswered too and another turn is due.

**Tests.** `crates/client/src/policy/tests/traces/stories.rs`, with two to six gateways. TypeScript and Python repeat its recorded traces.
