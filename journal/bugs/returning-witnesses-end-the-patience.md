# Returning witnesses end a bare quorum's patience too soon

**Open.** A quorum stops counting as bare once the others are heard, although they cannot vote yet. It was read from a run's records, and no fix has been tried. Found by a tester (model).

**How it showed.** At full size, 21 dead witnesses started again, and the first of them voted 8 s later. Meanwhile a view with 42 votes was given up 1.5 s after its boundary, and the leader was replaced three times in 4.4 s. To show it, kill a third under load beside one survivor with a slow disk, and restart them.

**Cause,** by reading. `is_bare` in `crates/ordering/src/pacemaker/mod.rs` counts all who are heard. It should count those that have caught up.

**No test.** It has not been reproduced in a small world.
