# One seat can veto a quorum's candidate by taking its key

**Open,** but the commands now say what happened.

- **Found by** an independent test of the votes.
- **It showed** when a cheating seat with a cold key copied a candidate's public signing key and its proof of possession into a card of its own, and rotated to that. The candidate then needs a new key, and each voter a new vote.
  `nominate` said "Counted", and `status` showed a quorum's votes and no reason. The cheat can do this once in 30 days, and cannot sign ticks afterwards.
- **Cause.** The proof of possession signs only the key, so it fits any card. A consent proves only the Ed25519 key, and no key is seated twice.
- **Fixed so far.** `status` says why a motion cannot be carried out, and `nominate` refuses a card whose key an accepted change has taken.
- **A fix** makes a rotation's consent carry a signature of the card by its signing key. That changes what a tick computes, and stored histories have rotations without one, so it needs another [switch of counting](../counting.md). It was not built.
  Binding the proof to the card would make released clients refuse every hand-over. Seating the key twice would count one signature for two seats. The state cannot compare keys, since motions hold only hashes of cards.
- **Tests.** `a_rotation_takes_no_key_of_anothers_candidate` in `state/tests/succession/owners.rs` is expected to fail. The test after it covers the reason that `status` gives.
