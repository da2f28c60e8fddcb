# T1: one cheating leader fills everybody's links, and is not replaced

**Open.**

**How it showed.** A leader that advised every lane to seal at once, 50 times a second, drew 865 Mbit/s of reports from each honest witness. Every tick was late until it stopped. A league of 21 draws 838 Mbit/s without leading.

**Cause.** Advice is taken at any rate, each closing seal owes a whole report, and reports have no bound in bytes. The queues then lengthen the measured hop, and with it every deadline.

**What was tried.** Taking advice once in three quarters of a tick, and 64 claims of a lane as news in a round, passed both tests in a trial. That was not adopted, since a cheat could then put off its own lane's claims and have honest leaders framed. Reports that carry only changes would avoid that.

**Tests.** `a_leaders_advice_does_not_make_a_witness_fill_its_link_with_reports` and `a_league_that_does_not_lead_does_not_make_a_witness_fill_its_link_with_reports` in `crates/ordering/src/orderer/cheats.rs` are expected to fail.
