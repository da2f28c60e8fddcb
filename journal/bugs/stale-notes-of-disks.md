# Sound nodes were refused for a note that was out of date

**Fixed.** A note of the disks is renewed or dropped when a start shows it to be wrong, since [checking labelled folders too](votes-on-a-hidden-log.md) made every stale entry bar something. A tester (model) found all of these within an hour of that change.

The tests are in `tests/disks/noted.rs`. Each was seen to fail with the program from before this fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node with a state of 6df7ebea and no log never started, whatever was given up. | Each start expected the log anew. | Only a start that finds no note does, and `give-up-folders` leaves an empty one. | `a_log_that_was_lost_before_an_upgrade_can_be_given_up` |
| After one start on a wrong disk, the true log was refused. | It looked like an old copy beneath a mount point. | `.last-run.logs` lists the logs that the node ran on and that no copy has succeeded. A start on one of them drops the disk that hid it. | `a_witness_returns_to_the_log_that_a_wrong_disk_hid` |
| A log that was moved off its disk under 0.2.0 was refused at the upgrade. | That release never checked a labelled folder, so its note could be months old. | The first start on an earlier label drops such an entry, unless it is the archive's too, which 0.2.0 did check. | `an_upgrade_expects_no_disk_that_the_earlier_build_did_without` |
| After a reboot, the first `give-up-folders` never reached the witness, and a second disk below `/run` was refused. | A renewed disk was accepted, but its entry stayed. | The disks above an accepted folder replace their entries, except the log's own and the archive's own. Renewing the log's too was tried: `give-up-folders` after a replaced disk then failed, with nothing to give up. | `a_disk_that_a_reboot_renewed_is_not_missed_afterwards` |
| A node below a folder that its user may not search did not start. | The walk began at the root, also for a relative path. | It passes such a folder by coming up from the working folder. | `a_folder_below_one_that_may_not_be_searched_can_be_locked` |

**Cost.** One more small file beside the key. In two cases a witness again starts on an old log beneath a mount point, and judges it by its mark and its tick, as 0.2.0 did: at its first start after the upgrade, and if the log on the disk above was begun from nothing. Nothing tells the second from a wrong disk.
A start that meets a changed disk waits up to 5 s for the archive's path.

**Left,** by reading. A wrong disk over the state alone, or at a node's very first start with this build, still needs `give-up-folders`. So does a second archive disk below a tmpfs, if the first was not used since the reboot. A link below a folder that may not be searched is not followed.
In such a folder the witness also warns that it cannot write the tick beside its key. That was seen, and not mended.
