# A true disk was refused after a reboot

**Fixed.** Only the innermost disk that is noted above a folder must be the same, since the others hold nothing but a mount point. A state may begin on any new file system, since it can be fetched again. No error of the archive's folder stops a start. A tester (model) found all three.

| How it showed | Cause |
| --- | --- |
| An archive below `/run/media` "had lost its disk" after each reboot, and two such witnesses of four kept the world halted. 6df7ebea resumed. | Every mount above a folder had to be the same, and a tmpfs is new at each boot. |
| A witness whose state lay on a tmpfs did not start after a reboot. | An empty state was treated like an empty log. |
| A witness did not start while its archive's FUSE server was dead. | The start resolved the archive's links, and passed on the error. |

We first thought of letting a state pass wherever anything is mounted. A bare mount point that systemd binds onto itself would then pass too. So the file system that holds the folder must begin at a noted mount point, and differ from the noted one.

**Cost.** An archive folder that cannot be made no longer stops a start. The node runs, and `status`, `doctor` and a notice say why the archive fails. A start waits up to 5 s for an archive that hangs, to learn whether it shares the log's disk. In a container, a state can begin on a volume whose disk the host has not mounted, which costs a download.

**Tests.** `a_reboot_may_renew_the_states_disk_and_the_one_that_holds_the_archives_mount_point` and `an_archive_whose_mount_is_dead_keeps_no_witness_down` in `tests/disks/held.rs`. Both fail with the program of 0.2.0.
