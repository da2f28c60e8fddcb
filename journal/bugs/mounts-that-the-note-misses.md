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
- A log with a tag and without that copy shows that the archive had files. If that is empty, the node notes that it expects files there.

## A second independent test

Fifteen plots ran on real processes, with 6df7ebea's own program for the upgrades.

| Plot | Result |
| --- | --- |
| The archive's disk is away at a start: plainly, self-bound, with a read-only key folder, or on a follower | Nothing is written beneath, and the archive heals. |
| The same at the first start after the upgrade | **Segments went beneath the mount point.** The first fix knew an old log by its format 1, but 6df7ebea labels the log of every newly founded world 2. Its test had edited a label by hand. A missing note is now the sign. |
| That again with a read-only key folder, a marker file in the mount point, or a self-bound parent | The same, each for a further reason. The log's tag now counts in place of the key's, only files in subfolders count, and the archive's disks are noted only once it passes. |
| That again on a follower | **Segments went beneath the mount point.** A follower has no tag, and a young one's archive is rightly empty. But the log archives each history file as it ends, so a log that has ended one is now a sign too. |
| All start on old copies after a power cut, and give every word but the tick's number | No fork. |
| A disk is copied to a new one, or a given-up disk returns over a self-bound stand-in | The archive fails until `give-up-folders`, and in a halt no vouch counts until then. That is safe, but the error only said to mount the disk. It now names this case. |
| The archive is a link into the absent disk | The node did not start, and said only "File exists". A better sentence alone would have left a witness down for an archive. So the archive now opens without its folder, and fails until the link leads somewhere. A log or a state behind such a link is refused with that sentence. |

## What nothing on the machine can show

If the key's folder is read-only and the log's own disk is away, or the log's disk is away at the first start after the upgrade, the witness sees what a wiped one sees. It starts as lost, so it signs nothing that could fork.

A follower that 6df7ebea ran once, for under 1,000 ticks, cannot show that it had an archive. It is like one that is first started without its disk.
