# N46: the repair of a divergence from bad memory ended in a panic

**Fixed.** A diverged node derives its records' hashes and its scenes anew.

**How it showed.** One bit of a citizen's name was flipped in the memory of a running witness, and of a follower. At that citizen's next action each logged a divergence, as the guide says.
But in place of repairing its state it exited with status 70, and waited for an operator. It signed nothing wrong.

**Cause.** The repair took for granted that the local hashes and scenes fit the local records. It swapped the bad record for the right one, and applied that difference to a scene that had held the right name all along, which an assertion refuses.
And a bad record that no tick had rewritten kept its old hash, so the repair would not have fetched it at all.

**Fix.** After a divergence the download first hashes every record again, builds the tree above them anew, and derives the scenes anew. With the same flips on real processes, both nodes now write their report and go on.

**Cost.** A repair begins later by that much work, which every start also does. It was not measured on a large state.
A flipped bit can still fail an assertion before any hash differs. The node then stops, as after a bug.

**Attack.** The first fix kept the tree's inner nodes. A bit that flipped there made the repair panic, or, inside a block of 1,024 ids, never end. Neither gave a wrong answer, and a unit test shows both.
The hash of an entity's list of pages is now made anew too, which has no test. A third reader only read the new repair, and found nothing.

**Tests.** `a_flipped_bit_of_a_name_in_memory_is_repaired_whether_or_not_its_citizen_acts` and `so_is_one_in_a_hash_of_the_tree_within_a_block_or_above_the_blocks` in `crates/witness/src/snapshot/tests.rs`.
