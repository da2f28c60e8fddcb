# N6: after a heal, a finished download waited 5 to 15 s for its records

**Fixed.** The fix of [S1](S1-skipped-ticks.md) had caused it, and it was never released.

**How it showed.** In storm 1033 a needed witness had its snapshot 0.6 s after the heal, and signed 15 s later. The frozen workload `restart-behind-its-own-flood` missed its allowance of 10 s likewise.

**Cause.** A download ends only once the records up to its tick are copied. The copy's requests had been lost, and a fetch that hears nothing asks again only once in 6 s.
The replica starts its own fetch afresh when ticks come within reach, and the copy did not.

**Fix.** The copy starts afresh when peers begin to serve the download a snapshot, if it has got nothing for 2 s. That time doubles with each such start, so a slow answer does arrive in the end.
Storm 1033 is then on the clock in 2.4 s, and the workload's witness signs after 5 s.

**Cost.** Records that were on their way may be fetched again. An outage that begins in mid-download, or that hits a witness which copies because it lacks the rules, brings no fresh start, and costs the fetch's backoff. Since [N8](N8-lost-asks-fill-the-window.md) that is 3 s on a quick link.

**Attack.** A second reader only read it, and found nothing. A fresh start begins at the first tick that history lacks, and peers cannot force more of them than the doubling allows.

**Tests.** `lost_requests_for_records_do_not_hold_up_a_download` in `crates/lab/tests/storms.rs`, that workload, and `an_outage_in_mid_download_holds_up_the_copy_for_no_more_than_its_backoff`, for outages of 1 to 44 s.
