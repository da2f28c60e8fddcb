# A witness can still write beneath a mount point that it has not noted

**Open.** An independent test of [the judge of folders](../one-judge-of-folders.md) showed these on real processes. The repository has no failing test for them.

| How it showed | Cause | A fix to try |
| --- | --- | --- |
| The archive's disk was away at the first start after the upgrade, or at any start with a read-only key folder. Segments and a tag went beneath the mount point. | There was no note of mounts. The judge calls the folder missing, but every doubt ends once the world moves on. | Let an archive without the key's tag always wait for `give-up-folders`. That needs no note, and costs a command after each replaced archive. |
| A bare mount point was bound onto itself, as a container's volume or systemd's `ReadWritePaths` does. The witness archived beneath it, or began a second log there and signed after rejoining. | The note asks only whether the path is a mount point. | The same for the archive. For the log, note what is mounted, and not only where. |
| `status` said "all is well" while the archive was refused as not mounted. | `status` reports no error of the archive. The log and the metric `history_archive_failing` do. | Give it the archive's error as a next step. |
| After `move-out`, a home that was copied whole refused to start. Its advice worked. | `move-out` leaves `.last-run.mounts`. | Remove that with the seal. |

The bytes beneath a mount point survive, but no witness serves them once the disk is back, and the log may have pruned those ticks.
