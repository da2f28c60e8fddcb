# A follower on another machine refuses its copied archive

**Open.** Nothing is lost. Found by a tester (model), in two runs of two.

**How to show it.** Copy a follower's folders to another machine, with the archive on a disk of its own. It follows, but says that the archive "has lost its disk", and its log grows. `status` names `give-up-folders`, which ends it.

**Cause.** The note of the disks travels in the log's folder. Only `move-out` forgets it, and that needs a witness's key.

**No test yet.**
