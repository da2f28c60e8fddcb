# After a storm, a download can wait 12 s for the records that lead to its snapshot

**Open.** Nothing is lost and no answer is wrong. The world halts meanwhile if the quorum needs that witness.

**How it showed.** At 0255d9a4, `hollowmere-lab sim --storms --seeds 7100497` recovered 12.7 s after its storm, where 10 are allowed. One peer dies as the storm ends.

**Cause.** Traced only in part. All peers had offered snapshots, but the download could choose none, since its limit stayed at tick 27 until 12.5 s after the storm. That limit follows the copy of history, whose requests were not traced.
That commit changes neither the copy nor the fetcher, so we infer that its timing only exposed the stall.

**Tests.** There is no failing test.
