# N15: a lost request kept the only holder of a tick from being asked for 30 s

**Fixed.** A lost request no longer counts against its peer, and a fetch that has stalled asks all of a tick's few living claimants at once.

**How it showed.** The seed 34098 recovered late, with no wrong answer. A cheat had left one witness of six as the only honest holder of a few certified ticks, and that one was cut off when everybody restarted.
The links healed, and the other four still waited for 25 s until they fetched those ticks. With that mended, the witnesses of the seed 5000159, whose cheat dies at the heal, still took 11.7 s where 10 are allowed.

**Cause.** A request goes to the peer that would answer soonest, which is judged by its last delay and by what it still owes. A lost request is kept for 30 s, and all that time made the holder look worse than the peers that lacked the tick.
And while nothing is answered, only one request at a time is repeated, every 3 to 6 s. So each dead or silent claimant was waited for in turn.

**Fix.** In `network/src/fetcher.rs` a request that has been overdue, and is 6 s old, is left out of what its peer owes.
In `history/src/fetch/plan.rs`, once nothing has come for 2 s (or three usual delays), the next tick is asked of every living claimant, if those are at most half of the peers. Among more, the usual choice soon finds an honest one.
These requests are for one tick of at most 16 MiB, and each round of them replaces the last. The seed 5000159 is now on the clock 5.6 s after the heal.

**Cost.** While a fetch stalls, up to half of the peers send one tick each every 2 s. A tick of over 16 MiB is still asked of one peer at a time.

**Attack.** 21 of 63 peers claimed a tick and never answered, in 63 fetches for each case. They cannot hide the only holder, since a third and one are under half: the longest fetch took 2.2 s (`cheats_who_claim_a_tick_do_not_hide_its_only_holder`).

**Still open.** Beside 12 holders they bring the claimants above half, and are waited for one by one. The median was 1.2 s, and two fetches took 12.2 s. `cheats_who_claim_a_tick_do_not_hide_a_dozen_holders` is expected to fail.
No fix was built: to ask many at once whatever their number would add to every fetch that stalls on a full link.

**Only read.** Where the answers of one round take over 2 s together, as 16 full ticks do at 1 Gbit/s, they are wasted, and only the usual request helps.

**Tests.** `crates/lab/tests/regressions/a-lost-ask-keeps-the-only-holder-out.toml`, `the_only_holder_of_a_tick_is_asked_soon_after_a_heal` in `crates/lab/tests/known_issues.rs`,
and `a_dead_third_that_claims_a_tick_is_not_waited_for_one_by_one` in `crates/history/tests/history/fetch.rs`. Other fixes moved the schedule, so without the second part only that last one fails now, and `so_is_that_of_another_seed`.
