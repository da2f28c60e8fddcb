# H1: a notarization that one witness alone held halted the world for good

**Fixed.** The newest notarization is repeated for as long as no view becomes final.

**How it showed.** Four honest witnesses lost messages for 26 s, and one was then killed. The other three were connected, said `no_quorum`, and never certified another tick, also after a restart of all.
Cheats could arrange the same with 64, by completing one notarization in secret and showing it to one witness.

**Cause.** The holder bid on its notarization, which the others lacked, and lacked a nullification that their parent needed. The engine asks only the leader for missing ancestry, and our leader is the ghost, who cannot answer.
The only other way was the repeat of the newest six quorums, and six failed terms pushed the notarization out.

**Fix.** The missing invariant is that all connected witnesses come to hold the same newest notarization. `Quorums` never pushes that one out. All then build on it, and the engine fetches the nullifications after it from any peer.

**Cost.** Five nullifications are repeated in a halt, where it could be six.

**Attack.** A second reader followed the library's code for a lone notarization in mid-term, for several, and for a holder that restarts. The engine fetches a notarization's parents from any peer, and reports all again at a start, so the repeat is enough.
But a start could accept a notarization whose parent's nobody had, which halted the world: see [N5](N5-orphaned-notarization.md). Seeds from 1,000 on now draw the cheat `strand`.

**Tests.** `lost_messages_strand_no_witness_on_a_notarization_of_its_own` and `a_hundred_storms_end_in_no_halt_and_no_fork` in `crates/lab/tests/storms.rs`, and the frozen workload `a-notarization-that-one-witness-alone-holds`, which also needs the fix of [T2](T2-long-terms.md).
