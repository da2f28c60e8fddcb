# The key's disk comes back, and no tick is noted there again

**Open.** A restart ends it. Until then the guard against a restored log is as old as that note, and `status` names the disk. Found by a tester (model). It came with [holding that folder](the-keys-disk-is-not-held.md). No test shows it.

**How it showed.** The key's disk failed and was mounted again, or the folder was replaced by a copy. At tick 143 the note said 14, and `status` called a sound disk failing.

**Cause.** The folder was opened once, so every write went to the dead one. So do those of the tag and the seal. By the code, a witness whose disk had come back before its first signature would have ended, unable to remove the seal.

**A fix that was reverted.** In 6ddf1cd6 the witness left the held folder for any other of its name that had the key. The next tester (model) copied the key to its own disk, left the first copy beneath the mount point, and unmounted that disk lazily.
The notes then went to the log's disk, and `status` said that all was well. After a restored log, a reboot and a false vouch at three of four witnesses, one tick was certified twice, in three runs of three. Without that commit the vouch is refused. Release 0.2.0 forks there too.

**What to try.** Write the notes to every folder that was held, and keep the alarm while a folder that has lost its name still takes writes.
