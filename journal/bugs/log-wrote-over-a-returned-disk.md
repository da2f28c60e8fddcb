# The history log wrote over, and removed, the files of a disk that had returned

**Fixed.** Found by an independent test of the disks, by reading, and shown in simulated time.

**Cause.** A witness that starts on a bare mount point numbers its history files from 0. Once the disk is mounted, those names lead to the disk's own files. The writer opened its next file without asking whether it was empty, and pruning removed a name on the strength of the file that it had open.

**Fix.** A next file that is not empty is a disk error, so the witness starts again from what is there. Pruning opens the file anew by its name, and judges what it then reads.

**Cost.** Each log file is read once more.

**Test.** `the_log_neither_writes_over_nor_removes_the_files_of_a_disk_that_has_returned`.
