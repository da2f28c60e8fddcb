# A log disk that was away for a while counted as lost

**Fixed.**

**Who found it.** Independent tests of the disks and of the operators' steps.

**How it showed.** A running witness whose log disk was unmounted began a second log beneath the mount point, and stayed lost when the disk was back. In a halt `status` advised `reopen stop`, after which the true log counted as old for good.

**Cause.** Files are opened by their paths, and only a start checked where those lead. And the mark held the number of the newest reopening record, which a mere stop raised, although a stop binds the key to nothing.

**Fix.** A driver runs only while its paths lead to the folders that the process has locked (`place.rs`). It waits for an unmounted disk, and starts afresh on a folder that was replaced.
The mark holds only what binds the key: the last statement that it signed, and the generation that it runs. `status` first tells a lost witness to look for its last log.

**Cost.** Two calls of `stat` every 500 ms. The mark has a new form, and the old one is still read.

**Test.** Those in `crates/hollowmere/tests/disks/returning.rs`, and in `crates/witness/src/driver/reopening/records.rs`.

**What an independent test of the fix found.** A witness that was behind caught up on the wrong log, and so put later ticks into its true state folder and archive. Those then showed the true log to be old.
A lost witness now notes which ticks it has only followed (`only-followed.json`). Their certificates are waited for, like shown ones, and tell nothing against a log that reaches the tick before them. The note goes when the world moves on with the witness.
Our first note had no end, and was written even while the archive was unread. A second independent test showed that it then excused a log that really was old.
