# N53: a cheat kept a client behind the world with well-timed ticks from history

**Fixed.**

**How it showed.** A second reader of [N18](N18-slow-at-two-gateways.md)'s fix wrote it as a test, which the Rust and TypeScript clients failed. The TypeScript one also failed it before that fix.

**Cause.** A client that is behind opens a second link, whose hello says which tick it wants next. If the own witness then sends that tick first, without surroundings, the second link's changes have nothing to build on, and it is closed.
That counted as no tie, so no rival ever won, and a cheat that could guess when they were opened kept its player without surroundings or fresh ticks. Nothing false was shown.
The Python client checks each link by itself, and closes none for this.

**Fix.** Such a rival has tied, so the third wins as soon as it answers. If it must still be closed for this after it has won, the next connection goes to the same witness, and not round to the cheat again.

**Cost.** The cheat can still spend three of the player's connections, and keep it behind for some seconds. An honest witness that serves a backlog from history can now be left after two such ties.

**Attack.** A second reader only read it, and found nothing.

**Tests.** `a_cheat_cannot_shake_off_every_rival_with_a_tick_from_history` in `crates/gateway/tests/failover.rs`, and its like in `web/test/client.test.ts`.
