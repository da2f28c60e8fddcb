# H14: four costs escaped their bounds

**Partly fixed.** Tiny answers, pinned snapshots, forked lanes and the kept ticks are bounded. With what the last checkpoint keeps, very many large accounts still pass the stated 0.9 GB.

**How it showed.** *Forked lanes:* 21 cheats gave each honest witness another branch of their lanes, and one witness checked and logged 3.4 caps at once, where the protocol states 2.3.
*Large accounts:* with citizens who each hold many keys, seven full ticks kept 1.4 GB of records, where the threat model allows 0.9 GB. No late tick was shown for either.
*Tiny answers:* a stranger who asked for pieces of history that do not exist got 14 bytes each time, and cost 1.8 cores and 3.6 GB/s of reads.
*Pinned snapshots,* by reading: each of three pins could keep every entity that was replaced in 6 minutes.

**Cause.** A batch that 22 claim is fetched free of its lane's allowance, and cheats can give every branch 22 claims. An action is priced by its verb, though it rewrites the whole account.
The gateway charged only for the bytes of an answer. Pins were bounded in number and age, but not in bytes.

**Fix.** For 64 ticks after a lane has forked, a batch that no cut names is free only if 22 of its claimers can pay for it from their rations: 212 KiB and 32 batches a tick each. A batch pays at least 124 bytes for each unit of its work, there and in what voters demand. Cheats use up their own rations, and the honest claimers of what voters demand keep theirs.
To count only first-hand claims was not enough, since cheats can make those for each branch in turn.
History now says how many bytes it read, and the gateway charges at least a quarter of them. The request keeps its place until that is paid, even if its connection goes.
Every 16 ticks a witness weighs what its pins alone keep, and lets the oldest go beyond 256 MiB.
A tick counts the bytes of the records that it rewrites. While a witness keeps a tick with over 600 for each unit of the cap, its brake lowers the cap in proportion, and it keeps more than seven ticks only within 403 MB.
The three ticks before the brake acts are still full, so beyond 728 MB of records it keeps fewer than seven.
Two costs are as before, and were not shown to pass a stated bound: a witness that asks over its link pays by 3 ms a request and its share, and slow readers hold the kernel's memory up to `tcp_mem`.

**What remains.** The last checkpoint keeps one old copy of each record. If 400,000 citizens with 16 keys each walk in turn, that and the kept ticks are 929 MB after 8 ticks, and by arithmetic 1.3 GB at most. No fix was built.
An earlier checkpoint would come too late, since the old one is held until the new one is written. The store writes each record as a patch to the old one, so it could let go of those only by writing whole records. By arithmetic that gives no bound either: the world that is being written is held until that is done, and all of its records can be replaced in ten ticks.

**Cost.** A forked lane is fetched ahead more slowly. A leader may then name a branch that some voters have yet to fetch, which they ask of all holders at once; by reading, a league might so end an honest term now and then.
A record of over 12 MB costs an honest follower up to a quarter more of its budget. A download in a world that replaces more than 256 MiB meanwhile goes on from a newer snapshot.
About 32,000 citizens with 16 keys each who all act can hold the cap at 30% for everybody. In their first full ticks a gateway sends away players who are three ticks behind.
A cheating leader must name about 1,400 units of a lane in a tick, where it had to name 1,400 actions of any price.

**What else was tried.** In a unit test, 34,000 such citizens hold the cap at 31,500 of 104,000 in nine ticks of twelve, and 451 MB are kept. 1139fcbf lowered the cap only by the ratio of the excess. That left 96,355 with 471 MB, and full ticks kept at most 725 MB, as before. The checkpoint's 929 MB did not change.
But by arithmetic 57,000 such citizens would then rewrite 113 MB in every tick. A witness would keep five ticks for as long as they act, where it keeps seven now, and players need the young ones. So it was reverted.

**Attack.** A second reader tried to hang up during a read, so as not to pay, but the request runs to its end. The weighing of pins was only read.
Another let walkers with 16 keys first make a long speech, which stays in the record: 904 MB. The largest records would have kept 936 MB, and 915 MB even at the lowest cap. Hence the bound on the ticks that are kept.
A third found two faults in the rations, both mended. Cheats who fork and also save up for large shares got 2.8 caps checked in every tick, so what a forked lane has saved no longer grows with its share: six mixes of the two ways now reach at most 2.2. And a final cut's batches were thrown away if the first of them showed the fork, and had to be fetched again.
Two more were found by reading, and mended: short actions with a high price passed 2.3 caps, and a leader's forged batch made an honest lane count as forked, which it now does only until it is checked.

**Tests.** `a_short_answer_tells_how_much_was_read_for_it`, `a_follower_pays_for_what_was_read_however_short_the_answer` and `a_pin_ends_once_it_keeps_too_many_records_that_were_replaced` pass.
So do `a_league_that_forks_its_lanes_gets_no_more_checked_than_the_protocol_states` and `a_league_that_claims_its_forks_by_turns_uses_up_its_own_rations_and_not_those_of_the_honest` in `crates/ordering/src/orderer/cheats.rs`. So do `a_league_that_forks_and_saves_up_for_large_shares_gets_no_more_checked_than_stated` and `a_final_cuts_batches_are_not_thrown_away_when_their_lane_turns_out_to_be_forked` there.
`seven_full_ticks_of_walks_keep_under_900_mb_of_records_whatever_keys_the_walkers_hold` in `crates/witness/src/replica/large_accounts.rs` passes. It replaces a test of the executor alone, which no brake could pass.
So do the two tests after it, `nor_does_one_whose_forks_are_of_short_actions_with_a_high_price` and `a_forged_batch_does_not_make_an_honest_lane_count_as_forked`. `the_last_checkpoint_and_the_kept_ticks_together_keep_under_900_mb` is expected to fail, and so is `large_accounts_that_fill_a_third_of_each_tick_leave_most_of_the_cap`.
