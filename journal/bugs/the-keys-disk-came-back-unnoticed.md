# The key's disk came back, and no tick was noted there again

**Fixed.** Every folder that has had the name and the key gets every note. A witness does not start on a copy of its key beneath the mount point. Found by a tester (model). It came with [holding that folder](the-keys-disk-is-not-held.md).

**How it showed.** The key's disk failed and was mounted again, or the folder was replaced by a copy. At tick 143 the note said 14, and `status` called a sound disk failing.

**Cause.** The folder was opened once, so every write went to the dead one. So did those of the tag and the seal.

**A fix that was reverted.** In 6ddf1cd6 the witness left the held folder for any other of its name that had the key. The next tester (model) copied the key to its own disk, left the first copy beneath the mount point, and unmounted that disk lazily.
The notes then went to the log's disk, and `status` said that all was well. After a restored log, a reboot and a false vouch at three of four witnesses, one tick was certified twice, in three runs of three. Release 0.2.0 forks there too.

**Fix.** `node/key_folder.rs` takes up such a folder, and keeps the old one. It lets the old one go only if that is deleted, or fails while the new one has its inode and time of birth: it is then the same folder on another device.
Until then the alarm stays. Failing alone is not enough, since a disk that has died over a copy may return at the next boot with an old note. A later tick in a folder that is taken up is not overwritten.

**The same mistake at a start.** A witness that started without the key's disk, on the copy beneath, left the true notes behind with no alarm at all. The log's note of mounts now has the key's disk too, and the start and `doctor` refuse a bare mount point there.
Another file system in that place passes, so a key on a tmpfs or restored to a new disk needs no command. A read-only key folder has no notes, and is not checked.

**Cost.** A key that is moved to the disk beneath needs `give-up-folders`. A folder that was moved aside and replaced by a copy raises the alarm until it is deleted or the witness restarts.

**What remains.** A log that was restored from before the key got its own disk has no note of that disk.

**Tests.** `a_copy_of_the_key_gets_the_notes_too_…` in `node/key_note.rs`, `a_first_signature_changes_the_seal_…` in `node/mark.rs`, and on real processes `a_copy_of_the_key_beneath_its_mount_point_…` in `tests/disks/held.rs`. The first two were seen failing with no folder taken up, and the third with the earlier program, which does not get as far as the start on the copy.
No committed test has a disk that fails. By hand, an ext4 was shut down, detached and mounted again as a new device. The earlier program left the note at 54 in tick 77. This one had 53 in tick 53, and no lag. The fork by a false vouch was not played again.

## What a tester (model) found in the fix

| | Cause | Fix and test |
| --- | --- | --- |
| A witness signed on a copy beneath the mount point if that folder was not writable. After restored logs and three false vouches **the world forked,** in two runs of two | The check went by the folder that was there now | Every witness checks. The test of the copy has that step |
| A key on a new volume inside a container's volume barred every start | [As for the state](a-scratch-volume-bars-every-start.md) | The same rule. `a_key_may_lie_on_a_new_volume_of_the_same_device_at_each_start` |
| A folder that `/etc/fstab` binds onto itself barred a first start | Such a bind had ceased to count as a disk, and so passed for a bare mount point | Any mount will do there. `a_witness_starts_below_a_folder_that_the_system_binds_onto_itself` |

All three tests were seen failing without those fixes. The tester's four scripts pass, and that of the fork now ends with a refused start.
