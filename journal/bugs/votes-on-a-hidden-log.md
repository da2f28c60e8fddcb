# A witness voted on a hidden log

**Fixed.** Every file of the log, the state and the archive is reached through [a folder that is held open](../held-folders.md), since no check of a path sees an absence that is over. A tester (model) found it.

**How it showed.** The log's disk was away for 0.2 s while the witness opened its log. The runtime took the missing folder for an empty log, and made it beneath the mount point. The next check found the true folder again. The witness rejoined, voted into the hidden files, and said that all was well. At its next start its true log was old.

**Test.** `a_disk_that_flaps_while_a_witness_opens_its_folders_leaves_nothing_beneath` in `tests/disks/held.rs` fails with the program of 0.2.0. `pool.rs` has the archive's test, which fails if a call is given the folder's name.

## The same mistake elsewhere

The tests are in `held.rs`, and that of `holders` in `seats.rs`. Each fails with the program of 0.2.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `give-up-folders` beside a running witness, an unmount led to a second log (the same tester). | The command removed the old disk from the note, and only a start added the new one. | It notes the disk that has taken the place. |
| A witness started on an old copy of its log beneath a bare mount point (known). | A labelled folder was not checked. | It is checked, and passes only on another file system than the one beneath. |
| With a read-only key folder, a start without the log's disk began a second log (known). | The only note lay on that disk. | The note then also goes beside the settings and into the state folder. |
| So did the first start after 6df7ebea (known). | There was no note yet. | An empty log beside a state of that release is taken for a disk that is away. |
| `holders` could copy the log beneath the archive's mount point (read). | It opened the archive without its guard. | It has the node's guard, and holds the log. |
| `move-out` did not notice a witness whose log's disk was away (read). | It locked a new folder beneath the mount point. | It refuses, as a start does. `doctor` makes no folder there either. |

**Cost.** A log that was moved to the disk beneath, or replaced by a copy where the service manager binds it onto itself, now needs `give-up-folders`. So does a witness of 6df7ebea that loses only its log and upgrades at once. The note's format is unchanged.

## Where no note can exist

If the log and the state share a disk that is away, and no other folder takes writes or it is the first start after 6df7ebea, the witness has no note. It now reads `/etc/fstab` then, and begins no log beneath a bare mount point that is listed there.
The cost is that the line of a disk that is lost for good must be taken out first. `a_witness_without_any_note_begins_no_log_…` in `held.rs` was seen failing with the earlier program.

## What nothing on the machine can show

In each of these cases the node reads the very bytes that a wiped or restored one would read, and that one must start without a command. So no rule in the node can tell them apart. It starts as lost or unsure, and casts no vote that could contradict its true log.

- The log and the state share a disk that is away, and no other folder takes writes or it is the first start after 6df7ebea, and `/etc/fstab` does not list that disk. The witness sees what a wiped one sees, and starts as lost. `doctor` warns of the first case.
- In a container, a volume whose disk the host has not mounted looks like a new disk. An old copy of the log there is judged like any restored one.
- A follower that 6df7ebea ran for under 1,000 ticks cannot show that it had an archive.
