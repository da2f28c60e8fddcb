# Notices to a webhook, and tables that stay current

**A node tells its webhook the difference between what is open and what it last told, and queues nothing. A followed export writes its newest Parquet files again, and starts no file for each round.**
Both came from a trial as a new user: volunteers run no Prometheus, and a dashboard had to run `replay` in a loop, which left a file for each run.
Neither has been timed. The options were weighed by reading, and only the chosen ones were built.

## Notices

| Option | Verdict |
| --- | --- |
| A queue of events | It needs a bound, and a rule for what to drop. After an outage of the webhook it tells of halts that are over, with steps that no longer apply. |
| Ship Alertmanager's configuration | Three more programs for a volunteer, and an alert cannot name the next step. |
| **Two sets: open, and told** | Chosen. Memory is bounded by the subjects, a dead webhook costs nothing, and the told set is all that a restart needs. A concern that begins and ends while the webhook is dead is never told. |

- A node that opens its disks or catches up knows nothing. Taking that for "no concern" would end and begin a halt at each restart, so only a node that sees the world move ends one.
- The next step is the sentence of `status`, from the same function. A vouch is "needed" when that sentence asks for it, and not whenever the log is unsure, since waiting for sure peers is safer.
- A disk that works again makes the program start afresh, which can be quicker than a look each second. So a process that was started afresh counts as having seen an error.
- One subject for all votes would let a cheat's standing vote hide a real one. One for each vote lets it flood the chat, so 12 open in an hour.

## Tables

| Option | Verdict |
| --- | --- |
| A new file in each round | 43,000 files a day for each table. |
| Small files, merged later | Readers list `*.parquet`, so during a merge they count rows twice or not at all. |
| **Write the newest file again, and rename it into place** | Chosen. A round writes at most one row group (100,000 rows) again, and only of a table that has new rows. A file ends once it has a full group, so a world at its peak still gets a file every few seconds. |

Three renames are not atomic. A kill between them leaves `actions` with ticks that `ticks` lacks, in a file that the next run does not replace. That run reads the table's last tick from the file's statistics, and passes over those rows. Cutting the file back would have needed a reader of our own rows, and a write at each start.
