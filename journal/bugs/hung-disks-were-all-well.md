# A disk that hung or was away was "all is well"

**Fixed.** `node/health.rs` judges the log's disk and the archive by the age of their oldest unfinished work, since a disk that hangs or is not used gives no error. `status`, the metrics, notices and `doctor` read that. A tester (model) found these.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node whose log's disk hung said `catching_up`, and posted nothing in 150 s. | Only a witness that was `signing` could become `stalled`, and one that cannot save is soon behind. | A thread syncs one byte there every 5 s. A write that lasts over 10 s is a disk's error, and such a node is `stalled`. |
| An archive whose writes hung was never reported. | Only a call that had ended was judged. | The archive numbers its calls. One that lasts over a minute is its error. |
| An unmounted archive was reported after up to ten minutes. | A quiet world seldom uses it. | A thread checks its disk and lists its top folder each second. |
| `doctor` hung with the archive, and passed a damaged note of the tick, a missing `page` and an index on a witness. | It had no time limit, and its own list of checks. | Each check of a disk has a minute, and the three are shared with the start. |

Timing the log's own writes would need a clock in each of its writers, and would show nothing while none has work. The price of a write of our own is that a hang of one file alone shows only as the witness's silence, as before.

**Cost.** Two threads, and one sync in 5 s. An upload to a bucket that takes over a minute counts as failing while it lasts. `hollowmere_log_write_running_seconds` is new, and the alert `DiskHung` reads it.

**Tests.** The three in `tests/disks/health.rs` fail with the program of 0.2.0. The minute is tested in `health.rs`, and the count of calls in `pool.rs`.
