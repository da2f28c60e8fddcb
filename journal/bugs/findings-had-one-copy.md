# A kill or a damaged note gave unstable rules a second try

**Fixed.** A review of the journal listed it as the residue of [two](faultcheck-report-not-written.md) [fixes](faultcheck-unreadable-report.md). It was only read.

**How it showed.** A witness that was killed while its state folder refused `unstable-TICK.json` or `split-vote.json` started without that finding. So did one whose `split-vote.json` was damaged.

**Cause.** A finding had one place on the disks.

**Fix.** While the state folder refuses a finding, the log folder keeps it, and the next start moves it over before it runs. The log folder also keeps a copy of the last split vote, which replaces a damaged note.
Neither brings back a file that the operator has deleted.

**What was rejected.** To stop at a damaged note would keep a witness out for a split vote that ended long ago, since sound rules write those too.

**What remains.** If both folders fail, or the kill comes before the first write, nothing can remember. That is the restart before the note of [luck.md](../luck.md).

**Cost.** A folder `findings` in the log folder, with three small files at most.

**Tests.** The two in `crates/witness/src/driver/reports.rs`.
