# Strangers' searches fill a witness's link to its relay

**Open.** The plain remedy, a cap on bytes, would slow the searches of honest players after a failure, and has not been measured at scale.

- **Found by** a tester (model).
- **How it showed.** Connections without a hello searched 40 busy ticks for idle citizens. The witness sent its relay 25 Mbit/s beside 4 networks and about 80 beside 40, against 0.2 before. The strangers got 0.6 and 3.
  On a link of 8 Mbit/s the relay stayed within two ticks, but an honest search took 3 to 5 s, against 0.2 s.
- **Cause.** A relay fetches a proof for each tick and citizen, and a search passes on only those with receipts, and the last. `crates/relay/src/relay/recalls.rs` bounds its requests and not their bytes. Only the rates of old ticks do that.
- **Not tried.** A room with a rate, as lookups have: 1 MB/s is under 2,000 proofs a second, so 5,000 waiters with 20 ticks each would need a minute, and [fates have crawled behind a relay](fates-crawled-behind-a-relay.md) before.
  Better would be a request that returns only the ticks with receipts. A search's first pass takes the witness's word for the others anyway. That is a new message between relay and witness.
- **Test.** `a_search_that_finds_nothing_costs_the_witness_about_one_proof` in `crates/relay/tests/relay/history.rs` is expected to fail.
