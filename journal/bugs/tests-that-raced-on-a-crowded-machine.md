# Tests that raced on a crowded machine

Tests wait for a line of a running node's log, and for `dev`'s address, since neither comes at a fixed moment. No program changed.

**Found** by CI, in a run during which other work took the machine's load to 1,100 on 32 cores.

| How it showed | Cause | Fix |
|---|---|---|
| A stopped witness's log lacked the reason, and had it a moment later. | The log has a thread of its own. | `Person::logs` waits for the line, in six places. |
| The first line of a `dev` that followed a killed one was no address. | Probably the old follower still held its folder, so that the new one's end was told first. The line was not kept. | The test prints each line, and reads on to `Play at`. |
| The audit's self-test crashed, finding no history in the record. | The run was stuck: a snapshot took 95 s, and the audit waits 90. The crash hid that verdict. | A stuck run's record is not doctored. The run still fails, by `recovers`. |
| A witness of the stored grown world ended seconds after its start, with nothing in its log. | **Not found.** | None. Tests now name the status or signal of such an end. |

**The silent end.** A stop logs `stopping`, and an error is printed. The kernel logged no segmentation fault and no kill for memory.
That leaves a kill from outside, an `abort` in AWS-LC, or a panic whose report was dropped since the log's thread stood for two seconds.
AWS-LC's first draw of randomness, which can abort, did not in 3,500 processes.

**Tests.** None is new. The races were seen only in that run, and not made to happen again.
