# A retired witness without its log denied its archive

**Fixed.**

- **Found by** an independent test of the disks, on real processes.
- **It showed** as "there is no tick of this world" from the URL of a leaver whose archive had 212 ticks, some of them the last copies.
- **Cause.** A retired witness opens history by itself, and took the log's end for the newest tick.
- **Fix.** It looks for later ticks in its archive, as a seated witness does, until that read succeeds.
- **Cost.** A few listings.
- **Test.** `a_retired_witness_without_its_log_serves_its_archive` in `crates/witness/src/driver/disks/tests/holes.rs`.
