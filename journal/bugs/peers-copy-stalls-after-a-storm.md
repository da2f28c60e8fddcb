# After a storm, a download can wait 12 s for the records that lead to its snapshot

**Fixed in a model of the fetch.** The storm that showed it no longer meets it, so that this was its cause is inferred from the same 12 s.

**How it showed.** At 0255d9a4, `hollowmere-lab sim --storms --seeds 7100497` recovered 12.7 s after its storm, where 10 are allowed. One peer dies as the storm ends.

**Cause.** Traced only in part. All peers had offered snapshots, but the download could choose none, since its limit stayed at tick 27 until 12.5 s after the storm. That limit follows the copy of history, whose requests were not traced.
That commit changes neither the copy nor the fetcher, so we infer that its timing only exposed the stall.

We then ran the shipped plan and fetcher alone through 2,000 random storms, which lose some answers and hold others back, and at whose end one of three peers dies. Answers that were held back raise the
timeout to its limit of 6 s, and 12 s are two of those in a row. After the first, the living peers were blamed for all that the storm had lost, so the dead one looked best and got the next requests.

| Each row adds to the last | Storms that cost over 8 s | The worst, s |
| --- | --- | --- |
| Before | 98 | 25.9 |
| The few who claim a tick are all asked after 6 s at most, and not after three usual delays | 73 | 13.7 |
| A living peer is not blamed for a request from before a timeout | 13 | 12.7 |
| For a second after a timeout, or after asking all claimants, silent peers come last | 8 | 9.9 |

Our first guess was that a peer who lacks the tick uses up the one request after a timeout. Giving that request back left all 98, and was not kept.

**Tests.** `a_fetch_has_every_tick_within_ten_seconds_of_a_storms_end` in `crates/history/src/fetch/plan/tests.rs` is that model. We first aimed at 8 s, which the eight still miss. It holds the fetch to the allowance, and so leaves those no time for the rest of a download.
