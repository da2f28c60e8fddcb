# One flipped bit in the last state halted the world beside a dead seat

**Fixed.** An independent test of the disks showed it on real processes.

**How it showed.** Of four witnesses one was dead, two had lost their states, and the last had a flipped bit in a page. All three had the whole history, and stayed halted. A second copy of the rotten state had the same effect as the dead seat.

**Cause.** A witness replayed history only if a quorum offered no state at all.

**Fix.** Every peer that has answered counts, once a download has lacked a part for a minute in which nothing was served and no later state was proved.

**Cost.** In a halt, a witness whose link carries offers but no pages for a minute replays needlessly.

**Test.** `so_it_is_beside_a_dead_peer_or_a_second_such_holder_unless_the_world_moves` in `crates/witness/src/snapshot/rounds.rs`.
