# N32: requests for unknown cuts could fill the ordering thread

**Fixed.** No late tick was shown.

**How it showed.** By reading and timing. A `Want` for 256 unknown cuts took 169 µs, so 21 cheats could keep the thread busy with 50 MB/s. In a test one peer got 1.1 million searches in a second.

**Cause.** A search goes through all cuts that peers have offered. One that found nothing was charged as one byte of the peer's budget.

**Fix.** It is charged as 256 bytes, which leaves each of 63 peers some 3,600 a second. Beyond its budget nothing is searched.

**Cost.** An honest peer that asks for a cut that is not there pays a twelfth of what the cut would have cost.

**Attack.** A second reader timed what else a peer can send for nothing, on a busy machine: wants for cuts beyond the budget, for unknown and known batches, links, and cuts that nobody asked for.
They cost 1 to 4 ns a byte, with decoding, where the search had cost 20. The dearest, the unasked cuts, would take half of the thread if they filled a link of 1 Gbit/s.

**Tests.** `a_peer_gets_only_a_few_thousand_unknown_cuts_looked_for_in_a_second` in `crates/ordering/src/serving.rs`.
