# A halt sent the first in line to its end

**Fixed.**

- **Found by** an independent test of the gateways and clients. d66bea8a has it too.
- **How it showed.** A place came free just as a halt began. `hollowmere join` was number 1 in line before the halt, and number 8 after it.
- **Cause.** The gateway still had its lease, so it gave the waiter the place and deleted its turn. It then failed to confirm its newest tick, and ended the stream as `not_ready`.
- **Fix.** A place remembers the turn by which it was got, and puts it back in that case.
- **Cost.** Such a turn is kept for 20 s, since the client may try other gateways first. If it has gone for good, one place stays empty for that long.
- **Test.** `a_waiter_who_is_let_in_as_a_halt_begins_keeps_its_turn` in `crates/gateway/tests/line.rs`.
