# Strangers' searches fill a witness's link to its relay

**Fixed.** A search gets from the witness only the proofs that its player may be sent.

- **Found by** a tester (model).
- **How it showed.** Connections without a hello searched 40 busy ticks for idle citizens. The witness sent its relay 25 Mbit/s beside 4 networks and about 80 beside 40, against 0.2 before. The strangers got 0.6 and 3.
  On a link of 8 Mbit/s the relay stayed within two ticks, but an honest search took 3 to 5 s, against 0.2 s.
- **Cause.** A relay fetches a proof for each tick and citizen, and a search passes on only those with receipts, and the last. `crates/relay/src/relay/recalls.rs` bounds its requests and not their bytes. Only the rates of old ticks do that.
- **Fix.** A new request names the citizens who only search. The witness proves those of them who have receipts in the tick, and answers with two bytes if that is nobody. A search's first pass takes the witness's word for the others anyway.
  The last tick and every 32nd are still proved, so that an answer can say how far the search has come. A search for every tick is unchanged, since its player is sent, and pays for, all that it costs.
- **Not chosen.** A room with a rate, as lookups have: 1 MB/s is under 2,000 proofs a second, so 5,000 waiters with 20 ticks each would need a minute, and [fates have crawled behind a relay](fates-crawled-behind-a-relay.md) before.
- **Cost.** A new message, which a witness of 0.2.0 refuses. The relay then pauses for 250 ms, and asks in the old way for a minute. After a late answer, up to 31 ticks are read again. The witness reads as much history as before.
- **Test.** `a_search_that_finds_nothing_costs_the_witness_about_one_proof` in `crates/relay/tests/relay/history.rs` was the expected failure. The test after it compares the answers with the witness's, up to a hole in history and with a witness that refuses the message.
