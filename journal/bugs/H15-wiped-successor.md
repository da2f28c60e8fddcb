# H15: a successor that lost its disk never came back

**Fixed.** A node with a key asks every public URL that it knows.

**How it showed.** A newcomer was made with `init --follow URL`, got its seat, and later lost its disk. The witness at that URL had left meanwhile, as it does in a yearly rotation.
The successor stayed in `downloading` for ever, beside three living witnesses in its address list. It answered no roll call, so no consent could end a halt. Its log said "make a new key", which is harmful advice for a key with a seat.
The audit's `handed` and `shaken` worlds failed on this with the seed 580213.

**Cause.** Without the chain of hand-overs the key is on no card, so the node starts as a newcomer. For a newcomer, `follow` took the place of the address list, and `init` writes `follow` into the settings for good.

**Fix.** A node with a key asks the URLs under `follow`, those of the seats, and those in the list's other lines, which may be later successors'. It goes on asking them for hand-overs once it has its seat.
It says "make a new key" only when it has caught up and still has no seat.
If everybody under `follow` and in the list has left, the operator must still name a living witness, as the guide says.

**Cost.** A newcomer can no longer be held to one source, and also asks founders that have left. Every answer is verified.

**Attack.** A second reader wiped a successor in a halt, beside a dead witness. It learned of its seat, and its operator's consent ended the halt.
But beside the lease of A5 the fix caused a new bug. A newcomer now had a quorum's worth of sources, so it needed the word of more than a third, and once most founders had left it never caught up or accepted its seat.
Until it has a seat, it now lets successors stand in for sources that do not serve, as a follower does (H17). `all_four_founders_are_replaced_and_strangers_still_find_and_check_the_world` fails without that.

**Tests.** `a_successor_comes_back_from_a_lost_disk_after_the_witness_that_it_followed_has_left`, in `crates/hollowmere/tests/operators/succession.rs`.
The attack's is `a_wiped_leaver_retires_and_a_successor_that_is_wiped_in_a_halt_can_end_it`.
