# H6: eight players could make the state impossible to download

**Fixed.** A leaf's fingerprint is a hash with a salt that no player can foresee.

**How it showed.** Eight citizens of one block each added a key that was ground so that another word of its leaf was 0, which took 39 s. From then on no wiped witness, newcomer or follower finished a download, and each called all honest peers liars.
After three such witnesses of seven, the world stood still.

**Cause.** A fingerprint was one of the leaf's eight words, and a vacant leaf counted as 0. So there were only eight salts, all known in advance, and under each of them one citizen looked vacant.

**Fix.** The missing invariant is that leaves are fixed before the salts are known. The salt has 64 bits and starts from the certified root, which covers every leaf, and the fingerprint is a hash of salt and leaf.
The same attack on seven real witnesses now leaves each of the three back within 2 s.

**Cost.** `Request::Blocks` has new bytes, so builds from before and after cannot download from each other. Both sides hash each leaf of a block once more for each request, which was not timed at full size.

**Attack.** By reading, no player can foresee or outlast the salts: each request has a new one, and all follow from a root that is no older than the leaves which are compared.
But a stranger who sent true fingerprints had a server hash 8,192 leaves for the price of a short answer, up to 15 million a second by arithmetic. An answer now counts as at least four times its request, which leaves under 4 million.

**Tests.** `players_who_grind_their_leaves_cannot_keep_a_wiped_witness_from_downloading` and `true_fingerprints_make_a_server_hash_at_most_four_million_leaves_a_second` in `crates/witness/src/snapshot/tests/cheats.rs`.
