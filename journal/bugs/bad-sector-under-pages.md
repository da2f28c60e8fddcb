# One unreadable sector under `pages` is never mended

**Fixed,** but for a sector in the file's last block. An independent test of the disks found it at d66bea8a, on a real file system over a faulty device.

**How it showed.** The witness logged `starting again from the disk` over and over, and could not pass the tick that needed the page. Beside one dead witness, the world halted.

**Cause.** A good copy was written into the page's old slot, which covers only a part of a block. The kernel must read that block first, so the write failed too. The tests' disks failed only reads.

**Fix.** After an I/O error, a mended page goes to a free slot. If a write to free slots fails in that way, it goes to whole blocks at the end of the file, which needs no read, and those slots stay out of use until the next start.

**What is left.** If the file ends within the bad block, ext4 must read that block to extend the file, so the write at the end fails too. The finder's script hits just that case. The file should always end with a whole block. Until then, move the state folder aside.

**What was rejected.** To overwrite the whole bad block would destroy its other pages, should it read again.

**Cost.** Up to 8 KiB and the failed slots, until the next start.

**Test.** `pages_in_a_bad_sector_are_mended_elsewhere_and_its_free_slots_fail_no_checkpoint` in `crates/state/tests/store.rs`.
