# N3: a rush of ticks used up a client's patience with an honest witness

**Fixed.** The slack does not fade with a tick that follows the last within half a tick.

**How it showed.** New messages between witnesses changed the simulator's schedule, and the test of a pause failed with its seed: a player left an honest witness, and opened three connections.
The same happened with 3 of 12 seeds, and had with others [before](../patience.md#still-missed).

**Cause.** The player had logged in at a busy gateway, which sent its first ticks in a rush. Each of them took a tenth of the slack, as if it were a sign of a punctual world. When the gateway then read an action late, no slack was left.

**Fix.** Ticks in a rush were held up, so they leave the slack as it is, in all three clients. Of 18 seeds, one still has a player who opens a second connection.

**Cost.** After a login or a stall, a censor is borne for a few ticks more, though as before never beyond 7 ticks without a receipt.

**Attack.** A second reader compared the three clients, which agree, and gave TypeScript and Python the test that only Rust had. By reading: a cheat that sends ticks in pairs halves the fading,
but it could already get the most slack by a stall, and the limits of 7 and 33 ticks do not depend on the slack.

**Tests.** `a_rush_of_ticks_uses_up_no_slack` in `crates/client/src/patience.rs`, and `a_pause_of_all_witnesses_costs_a_player_one_connection_at_most_and_moves_few` in `crates/lab/tests/players.rs`, unchanged.
