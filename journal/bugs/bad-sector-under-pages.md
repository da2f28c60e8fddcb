# One unreadable sector under `pages` is never mended

**Fixed.** An independent test of the disks found it at d66bea8a, on a real file system over a faulty device.

**How it showed.** The witness logged `starting again from the disk` over and over, and could not pass the tick that needed the page. Beside one dead witness, the world halted.

**Cause.** A good copy was written into the page's old slot, which covers only a part of a block. The kernel must read that block first, so the write failed too. The tests' disks failed only reads.

**Fix.** After an I/O error, a mended page goes to a free slot. If a write to free slots fails in that way, it goes to whole blocks at the end of the file, which needs no read, and those slots stay out of use until the next start.

The first fix missed the finder's own case. If the file ends within the bad block, ext4 must read that block to extend the file, so the write at the end failed too. The file now always ends with a whole block.
An earlier release's file is padded at its first checkpoint. If its last sector is bad by then, the operator must still move the state folder aside.

**What was rejected.** To overwrite the whole bad block would destroy its other pages, should it read again.

**Cost.** Up to 8 KiB and the failed slots, until the next start. The file is up to 4 KiB longer, and takes one more write whenever it grows.

**Tests.** `pages_in_a_bad_sector_are_mended_elsewhere_and_its_free_slots_fail_no_checkpoint`, `so_are_pages_in_the_last_sector_of_the_file` and `a_page_file_that_an_earlier_release_ended_within_a_block_opens_and_is_padded` in `crates/state/tests/store.rs`.
