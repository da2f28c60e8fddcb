# One seat could veto a quorum's candidate by taking its key

**Fixed.**

- **Found by** an independent test of the votes.
- **It showed** when a cheating seat with a cold key copied a candidate's public signing key and its proof of possession into a card of its own, and rotated to that. The candidate then needed a new key, and each voter a new vote.
  `nominate` said "Counted", and `status` showed a quorum's votes and no reason.
- **Cause.** The proof of possession signs only the key, so it fits any card. A consent proved only the Ed25519 key, and no key is seated twice.
- **Fix.** Under [the corrected counting](../counting.md), a rotation's consent carries a signature of the card and the cold key by the card's signing key.
  `status` also says why a motion cannot be carried out, and `nominate` refuses a card whose key an accepted change has taken.
- **Not chosen.** Binding the proof of possession to the card would make released clients refuse every hand-over. Seating the key twice would count one signature for two seats. The state cannot compare keys, since motions hold only hashes of cards.
- **Cost.** A tick checks at most one such signature, with its key's proof. Beside cheats that send false ones, a rotation may wait for its turn. The releases' histories replay as before. A rotation that an unreleased build accepted under the corrected counting does not.
- **Tests.** `a_rotation_takes_no_key_of_anothers_candidate` and its two neighbours in `governance/tests/governance/owners.rs`.
