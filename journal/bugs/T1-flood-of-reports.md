# T1: one cheating leader filled everybody's links, and was not replaced

**Fixed.**

**How it showed.** A leader that advised every lane to seal at once, 50 times a second, drew 865 Mbit/s of reports from each honest witness. Every tick was late until it stopped. A league of 21 drew 838 Mbit/s without leading.

**Cause.** Advice was taken at any rate, each closing seal owed a whole report, and news repeated a lane's whole list. The queues then lengthened the measured hop, and with it every deadline.

**Fix.** A lane heeds advice once in three quarters of a tick. Whole reports are at least 450 ms apart. Those between them, `HoldsToo`, hold only claims that are new: first-hand ones, and those of batches that have just come.
So a claim is news once, and a cheat must deliver a batch for each. A budget for each lane's news was rejected, since a cheat could spend it, put off the claims of its own lane, and so frame an honest leader.

**Cost.** A new message, which an older build ignores. A claim that is taken back, or replaced at its height, waits for the next whole report.

**Attack.** A second reader looked for a panic in hostile claims, and for a lost or withheld `HoldsToo` that frames a leader, by reading. A whole report follows within 650 ms, as before, which the inclusion time allows for. Nothing was found.

**Tests.** `a_leaders_advice_does_not_make_a_witness_fill_its_link_with_reports` and `a_league_that_does_not_lead_does_not_make_a_witness_fill_its_link_with_reports` in `crates/ordering/src/orderer/cheats.rs`.
`a_cheat_that_changes_its_claims_all_the_time_cannot_put_off_the_claim_of_a_fetched_batch` guards against the framing, as does the model in `cuts/model.rs`, which now sends news as the shipped code does.
