# Two silent gateways cost a waiter its turn at a healthy one

**Half fixed.**

**Who found it.** An independent test of the fixes for the line.

**How it showed.** A waiter had places at two paused witnesses, or had learned of two silent newcomers. Its turn at a third lapsed. During the notice of a growth by five seats, waiters also stopped looking for room.

**Cause.** The client returns to the first place that is due, and a silent call takes 3 s. New seats also counted as places, each of which doubles the pause between looks.

**Fix.** In all three clients, a new seat puts off neither a turn nor a look: `new_seats_put_off_neither_a_turn_nor_a_look` in `crates/client/src/policy/line.rs`.

**What is left.** Silent gateways at which the waiter has turns still go first. `a_gateway_that_answered_goes_before_one_that_did_not` is expected to fail.
