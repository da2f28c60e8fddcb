# A wiped witness that learned two changes of seats at once reported a disk failure

**Fixed.** An independent record of requests under changes of seats found it, at d66bea8a.

**How it showed.** A witness was away across two changes and came back without its data. In over half of such starts it logged `the log failed: blob already open`, counted a failure of its disk, and started again.

**Cause.** The witness begins in the founders' epoch, the only one that it knows. Two hand-overs end that epoch and begin a later one in the same step.
The later one has no running predecessor, so it reads the earlier log to judge its own. The ended epoch's tasks had been told to stop, but still had that file open.

**Fix.** The new epoch waits for the file to close. Only after 10 s does that count as a failure.

**Cost.** None. The wait is shorter than the restart that it replaces.

**Test.** `an_epoch_waits_for_the_log_of_an_ended_one_to_close` in `crates/ordering/src/epochs/tests.rs`.
