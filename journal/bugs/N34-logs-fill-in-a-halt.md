# N34: in a halt, cheats could fill every witness's log and memory with batches

**Partly fixed.** Without a final view a witness soon stops fetching, and the batches that it logs in vain have a bound in bytes. The votes of failed terms have none, but terms slow down, so by estimate only a halt of months can still fill the log. A [reopening](../reopening.md) then ends the halt and deletes that log: `a_witness_whose_log_disk_is_full_stops_and_reopens`.

**How it showed.** By reading, and then in unit tests. If one honest witness is down, a third that cheats can keep the world halted, and had two ways to load the rest meanwhile.
*Bids:* it votes only to nullify, and whenever it wins a draw it names 32 new batches in each of its lanes, up to 45 MB. Voters fetched and kept them all, without any bound.
*Rations:* it gives each honest witness another branch, and claims those by turns. A witness kept 52 caps of work after two minutes, and by arithmetic up to 1.9 GB. That also worked on a new epoch during its notice, in a healthy world.
The guide advises 2 GB for the log. A witness whose log is full cannot vote, and only a final cut makes room, so the halt would have outlasted the return of the honest witness. No run went as far as a full disk.

**Cause.** Batches are dropped when a cut becomes final, but were fetched with each term and with the passing of time.

**Fix.** The clock of a lane's [rations](H14-costs-beyond-their-bounds.md) stops 8 ticks after the last final cut, which is how long such batches are kept while the world moves.
After 16 failed terms in a row, no voter fetches what a cut names until a view is final, except [after the 32nd](long-terms-carried-no-actions.md), and an honest bid names only batches that all who report claim. So an honest leader needs no fetch to end the halt, and a cheat gains none.
To drop a failed term's batches would not do, since its cut may have been notarized in secret.
A witness also counts the rivals and the dropped batches in its log. Beyond 1.5 GB, a lane that has wasted over 4 MiB gets in only what a final cut may need, until the log's start moves on.

**Cost.** After so many failed terms, one cheat that claims nothing can keep the first cut empty. Actions then wait for the next one, and may have expired by its tick. Cheats can still leave 51 MB with each of the first 16 terms that they lead, which is 270 MB on average.
Each failed term also still logs its votes, its certificates and a cut, which the engine needs. They cannot be dropped: a later proposal must show every term since its parent to be nullified. By estimate that was under 1 GB for a day's 43,000 terms.
So the hop now doubles with every 1,024 failed terms, up to a minute. By arithmetic, a month's halt then has about 12,000 terms, and each further day 160. After over half an hour of failing terms, a term takes up to 1/450 of the halt so far, and nine minutes at most, and a heal waits for it to end. No run has been that long.
The wasted batches are in memory too. Beyond their bound, cheats can make an honest leader's terms fail until the 17th, and a restart forgets the waste that it cannot tell from final batches.
Both were shown on one orderer of four. A cheat that led every third term reached 1.5 GB with its 470th. The test's process then had 3.5 GB in memory, but it sealed those batches too, so that is no witness's figure. One byte beyond the bound, a voter gives no vote to a cut whose batch all others hold.
No fix was built for this. A leader cannot avoid the lanes that a voter has shut out, since each voter has its own waste. And to let in what a quorum claims would lift the bound, since cheats can then spend the other witnesses' bounds on this one.

**Attack.** A second reader broke the first fix twice in unit tests. A cheat let a bid that repeats its parent become final, which drops nothing but begins the count of terms anew, and so filled the log as before. Hence the bound in bytes, whose test begins with most of it used up.
And a peer's claims outlived its restart, so a bid named a batch that this voter lacked and would not fetch. A whole report now replaces the claims in all lanes.
In simulation, twelve kinds of cheats stayed through 24 halts of 96 s, in which one witness got no batches and all votes to notarize or to finalize were lost. In the eight that were counted, about 40 terms failed. Each world was on the clock within 4 s of the end. So were 12 more with the bound on waste set to nothing, which shut lanes out in four of them.

**Tests.** In `crates/ordering/src/orderer/cheats.rs`: `a_cheat_whose_bids_name_ever_new_branches_does_not_fill_the_log_in_a_halt`, `a_league_that_forks_its_lanes_does_not_fill_the_log_in_a_halt`
and `after_very_many_failed_terms_a_bid_needs_no_fetch_and_a_final_view_lets_voters_fetch_again`, with `nor_does_one_that_makes_a_view_final_in_each_of_its_terms` and `after_very_many_failed_terms_a_bid_does_not_count_on_a_claim_from_before_a_restart`.
`a_halt_of_a_month_logs_few_terms_and_none_is_a_large_part_of_it` is in `crates/ordering/src/pace.rs`. `failed_terms_do_not_fill_the_log` in `crates/ordering/src/rejoin/tests.rs` is still expected to fail. So is `wasted_batches_cost_an_honest_leader_no_vote` in `crates/ordering/src/orderer/cheats/honest_terms.rs`.
