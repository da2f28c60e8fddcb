# A witness wrote beneath mount points that it had not noted

**Fixed.** An independent test of [the judge of folders](../one-judge-of-folders.md) showed these on real processes. Each now has a test in `tests/disks/mounts.rs`.

| How it showed | Cause | The first idea |
| --- | --- | --- |
| The archive's disk was away at the first start after the upgrade, or at any start with a read-only key folder. Segments and a tag went beneath the mount point. | There was no note of mounts. The judge calls the folder missing, but every doubt ends once the world moves on. | Let an archive without the key's tag always wait for `give-up-folders`. That needs no note, and costs a command after each replaced archive. |
| A bare mount point was bound onto itself, as a container's volume or systemd's `ReadWritePaths` does. The witness archived beneath it, or began a second log there and signed after rejoining. | The note asks only whether the path is a mount point. | The same for the archive. For the log, note what is mounted, and not only where. |
| `status` said "all is well" while the archive was refused as not mounted. | `status` reports no error of the archive. The log and the metric `history_archive_failing` do. | Give it the archive's error as a next step. |
| After `move-out`, a home that was copied whole refused to start. Its advice worked. | `move-out` leaves `.last-run.mounts`. | Remove that with the seal. |

The bytes beneath a mount point survive, but no witness serves them once the disk is back, and the log may have pruned those ticks.

## The fix

Making every archive without the tag wait for a command was dropped: a witness whose archive was only deleted would fill its log's disk unattended, and 6df7ebea's documents promise that it refills. Instead the note says more.

- It holds the inode and birth time of each disk's top folder. A device's number changes at reboots, and so does XFS's `f_fsid`; NFS has none. The cost: an archive on a replaced disk, and an empty log on one, wait for `give-up-folders`.
- The log folder has a copy, which serves when the key's folder is read-only.
- A log of the first format beside a tagged key shows that the archive had files. If that is empty, the node notes that it expects files there.

## What nothing on the machine can show

If the key's folder is read-only and the log's own disk is away, or the log's disk is away at the first start after the upgrade, the witness sees what a wiped one sees. It starts as lost, so it signs nothing that could fork.
