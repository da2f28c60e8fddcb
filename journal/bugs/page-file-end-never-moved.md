# The store took its page file for as long as it was at the start

**Fixed**, and never released. Test: `a_store_that_began_empty_patches_pages_and_keeps_its_checkpoint_through_a_small_download`.

**Cause.** Since `4abee93a` the file's end has a copy that can be read without a lock. Only opening the store set that copy, so on an empty disk it stayed 0 until the next restart.

**Harm.** No answer was wrong. A witness that had downloaded its state made no patches, since they get a sixteenth of the file.
And it took every later download for a large one, so the smallest progress could replace its certified checkpoint with an unfinished one.

**Why no test saw it.** `spilled_pages_leave_memory_and_harm_no_checkpoint` wipes the file up to that end, and expects no page to be readable.
With patches it spilled only 10 pages, and looked at none of them. It now looks at every entity, and runs both with patches and without.

## The test of pins, which patches had broken

`a_pinned_world_stays_readable_and_its_space_is_used_again` pinned the first state for 200 ticks, and expected the folder to grow by under 300 KB afterwards. With patches it grew by 550 KB, but no slot was lost.
Hardly any page outgrows its patch in 200 ticks, so the pin left no room behind: the folder's size was the same to the byte without it.

| Tick | Pages, MB | Page file, MB | Checkpoints, MB |
| --- | --- | --- | --- |
| 200 | 4.05 | 4.05 | 0.38 |
| 800 | 4.19 | 4.49 | 0.49 |
| 2,400 | 4.22 | 4.54 | 0.54 |

The growth is that of the pages themselves, the sixteenth that stays free, and the patches in checkpoints. The test now pins an older world for 800 ticks, checks that the pin took room, and keeps its limit.

We guessed that a second pin of the same length would fit into the room of the first, and it needed 0.9 MB more. Eight such pins kept 2.1 to 3.0 MB each.
The file stopped growing at the second, and the slots in use fell back to 4.22 or 4.23 MB after each. A pin's patches count against the budget, so more pages are written whole while it lasts.

`crates/state/tests/lifetime.rs` checks directly that no slot is lost: once no world names a page, the file's end must be 0.
