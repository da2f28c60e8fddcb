# The mender ended the doubt about a damaged last record

**Fixed.**

- **Found by** an independent test of the disks, on real processes.
- **It showed** as a fork that nobody reported. All logs and states were lost, and the only record of the newest tick had a flipped bit. Its witness refused to sign, as it should. Ten minutes later it signed by itself.
- **Cause.** Only the segment's name told of that tick, and the mender set the segment aside.
- **Fix.** A segment whose last record is damaged stays under its name until history has come to that tick.
- **Cost.** A garbled file whose name promises a later tick stays damaged until then, or until an operator removes it. In a halt, no vouch counts beside it.
- **Test.** `a_damaged_record_beyond_the_newest_tick_stays_unknown_however_long_the_mender_runs` in `crates/history/tests/history/archive.rs`.
