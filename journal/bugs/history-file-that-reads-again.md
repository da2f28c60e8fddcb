# A history file that read again was denied

**Fixed.** Found by an independent test of the disks, on the unchanged program.

**How it showed.** One sector of each witness's newest history file was unreadable for 3 s of a restart. After 30 s all had archived the file, and then gave up 128 of its ticks as destroyed.

**Cause.** A file that read again was only queued for the archive. Its ticks were never indexed, so the node claimed them while it could not read them, and denied those beyond its newest tick once it could.

**Fix.** Every scan of a log file indexes the ticks that it finds, and raises the newest tick. A file is scanned as soon as it opens again, whatever the archive does.

**Cost.** One more check of a certificate for each scan.

**Test.** `a_file_that_reads_again_is_claimed_and_served_although_it_has_the_newest_ticks`.
