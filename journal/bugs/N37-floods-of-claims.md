# N37: cheats' claims could keep the ordering thread busy

**Fixed.** Claims have a budget, and those that only cheats make are never walked through.

**How it showed.** By reading, and then by timing one orderer of 64. A report of 5,900 made-up claims took 6.4 ms to read, and 21 cheats could each send 16 in a round. That is 3.4 cores' worth for one thread, which 40 MB/s, a third of its link, already fill.
It reads 64 messages between two steps of a tick, so by arithmetic each step would wait 0.4 s. No whole world was run under this flood.
Half a million claims that cheats had left standing also made each step take 30 ms, for a few kB a message.

**Cause.** The budget counted reports, whatever their length. And the search for what 22 claim went through all claims of a lane.

**Fix.** Of one peer, 8,192 claims are read in a round, which is more than an honest witness makes. Each lane keeps apart the batches that more witnesses claim than may cheat.
The same two floods now take 35% and 13% of a core.

**Cost.** None. [Long reports that are sent together](long-reports-held-the-thread.md) and [requests for unknown cuts](N32-unknown-cuts-were-free.md) got their bounds later.

**Attack.** Only read. A whole report of an honest witness has at most 3,392 claims if a third of 64 lanes fork, and its news add about 4,000 in a round, so at ticks of 600 ms none is lost to the budget.

**Tests.** `a_cheats_long_reports_are_read_no_quicker_than_an_honest_witness_could_send_them` in `crates/ordering/src/orderer/cheats.rs`, and `only_what_more_than_a_third_claim_is_walked_through` in `lanes/claims.rs`.
