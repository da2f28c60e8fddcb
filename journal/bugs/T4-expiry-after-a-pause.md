# T4: a pause of 2 s makes honest actions expire

**Open.** Each such action is provably rejected.

**How it showed.** All witnesses paused for 2 s under load, and in 2 of 24 seeds actions expired. So did 195 beside 21 cheats in `box-cheats`, and some with slow disks beside two `stuff` cheats. Those two were not traced.

**Cause.** Bids are lost while the links come back, and are repeated too late, so the honest heir fails. The brake then takes the halt's backlog for slow machines, and holds the cap at a quarter for several ticks.

**What was tried.** Repeating the bid with each vote to nullify, and not counting a cut that ends a halt as uncertified work, left no action expired in 24 seeds of a trial. With those and other changes a player of another test opened three connections, which was not traced. They are not adopted yet.

**Tests.** `no_action_expires_after_a_pause_in_which_the_heirs_bid_is_lost` in `crates/lab/tests/players.rs` is expected to fail.
