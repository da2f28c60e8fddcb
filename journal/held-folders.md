# Folders are held open

**Decision.** A node opens each data folder by walking down to it from the root, one descriptor through the other, and checks the disks on that very walk. From then on it reaches every file through `/proc/self/fd/N`: the log and the state for the life of the process, the archive for each call.
**Reason.** [One judge of the folders](one-judge-of-folders.md) checked paths, and rejected handles because "the storage libraries take paths". A check cannot see an absence that is over, and [0.2 s was enough](bugs/votes-on-a-hidden-log.md). Linux gives every open folder a path, so the libraries can have one.

## Options

The losers were judged by reading. None was built.

| Option | Why not |
| --- | --- |
| Compare each opened file's device with the folder's | It needs a hook in every library. A listing that finds nothing opens no file, and that is the dangerous case. A bind mount has the same device. |
| Check more often | Any pause is a gap. |
| `chdir` into the log | One folder a process, and relative settings break. |
| `openat` throughout | We would have to write the runtime's storage ourselves. |
| Hold the archive for good too | A plain `umount` of its disk would fail as busy, and a disk that was unplugged would stay pinned. A call now opens the folder, compares it with the one that was approved, and closes it. |
| Give the object store the held path | It resolves its root's links, and its work outlives a caller that gives up, by when the number may be another file's. The folder's store now makes its own reads, renames and removals, as it already did its writes. |

## What stays

We meant to delete the check of the log's and the state's paths, which runs twice a second. It no longer keeps any file in its place, but it is how a node notices that its log was deleted, or that the true disk was mounted over a stand-in. A held folder shows neither.

[The key's folder](bugs/the-keys-disk-is-not-held.md) was added later. The note of the mounts, the index and `stopped-by-a-bug` as `doctor` reads it still go by their names.

## Costs

A node needs `/proc`, and says so if that is missing. A call to the archive takes four more system calls, and a read one hop between threads less. Neither was timed.
Libraries name files by the held path, so the log's lines and a command's errors are rewritten to show the folder's name.
