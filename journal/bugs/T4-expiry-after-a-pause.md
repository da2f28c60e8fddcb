# T4: a pause of 2 s, or cheats, made honest actions expire

**Partly fixed.** The pause makes none expire, and an action gets past 21 censors in a row if they answer promptly. A player who meets nine in a row that refuse it, or more that sit on connections, can still lose one, and is given proof of that.

**How it showed.** All witnesses paused for 2 s under load, and in 2 of 24 seeds actions expired. So did 195 beside 21 cheats in `box-cheats`, and some with slow disks beside two `stuff` cheats.

**Cause.** Bids were lost while the links came back, and were repeated too late, so the honest heir failed. The brake then took the halt's backlog for slow machines.
And a client's own backoff used up an action's life. After a few refusals it sent old actions only with what credit new ones left, and so seldom that a door which refused them all was never blamed.
That was so in each case that we traced from `box-cheats` with 16 witnesses, where only `flood` made actions expire. Slow disks beside `stuff` made none expire in three such worlds, so that case is not traced.

**Fix.** A bid is repeated with each vote to nullify. A cut that closes three ticks or more does not count for the brake.
In all three clients, an action in the second half of its life gets credit, and has its witness blamed, if it is stuck: see "Last call" in [client-policy.md](../../docs/reference/client-policy.md).
To give a last call to every old action left none expired beside flooders, but quadrupled the refusals of a true overload, which then outlasted its cause.
A login that many witnesses had turned away left too few connections for a run of three flooders, and 11 actions expired. The first tick now fills the budget.

No action now expires in 32 seeds of the pause, or in `box-cheats` simulated with 16 witnesses, where 12 did. It was not run with 64.

**What remains.** With 2 of those 32 seeds a player opens more than one connection in the whole run: see [T11](T11-eased-tests.md).
A client cannot tell a bad witness before it has tried it, so only one that gives an action to 22 of 64 is sure of it. We built that in the Rust client: a stuck action went to 21 more witnesses, one after the other, free of the budget.
It got past 21 cheats that answer at once, but not past 15 that sit on the connection for 1 s. And 21 cheats that say `busy` look just like a true overload, in which it made 3,958 connections of 1,167 and half as many knocks again.
It also broke the bound on connections in lasting trouble, with 34 where 14 are allowed. So it was taken out: no rule can be sure of the action and keep that bound.

[Couriers](../client-policy.md) later closed the half that does not look like an overload: they go only while ticks are timely and doors neither deliver nor refuse.
In 03a0954d they also went while doors refuse, in the Rust client. The action then got past 21 cheats that say `busy`, but a true overload brought 1,046 connections in place of 512, where under 840 are allowed. So that was undone too.

**Cost.** In six times the load that doors bear, 120 players are refused 1,998 times in place of 1,484, and move 173 times in place of 27. A draw that takes over 2.8 hops repeats its bids.

**Attack.** A second reader ran the pause with 32 seeds beside the other fixes: no action expired. The rest was only read. A leader that makes each cut close three ticks escapes one part of the brake, but not those that time execution and certificates, and on near links misses its deadlines.
A last call sends at most four actions a tick, which is the allowance, and its moves are paid from the budget of connections.
A third reader, by reading, found that the first tick fills the budget only once for each client.

**Tests.** In `crates/lab/tests/players.rs`: `no_action_expires_after_a_pause_in_which_the_heirs_bid_is_lost`, `a_pause_keeps_its_limits_with_other_seeds` and the two of a flood.
Also `a_bid_is_repeated_as_often_as_the_vote_to_nullify`, and one test of the last call each in `web/` and `python/`.
In `crates/gateway/tests/failover.rs`, `an_action_outlasts_a_run_of_eight_cheats` and `no_action_expires_if_the_first_21_witnesses_censor` pass.
`no_action_expires_in_a_long_run_of_censors` was removed: all its 64 witnesses censored, so no client could pass it. `no_action_expires_if_the_first_21_witnesses_say_that_they_are_busy` shows what remains, and is expected to fail. No test shows cheats that sit on connections.
