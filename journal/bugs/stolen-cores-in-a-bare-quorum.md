# Stolen cores slow a bare quorum

**Open.** A vote passes through many threads, and each hand-over can meet a core that the host has stopped. No small fix is known. Found by a tester (model).

**How to show it.** Run 7 witnesses, 200 ms apart, with 12,000 players and 30,000 actions a second. On two of them, stop each quarter of the threads by itself for 20 to 150 ms, three quarters of the time. Kill two others. Then 58% of the actions were in time, and the median tick took 1,180 ms. With all threads stopped together it was 84%, and with no stalls 100%. No tick took over 2 s.

**Cause,** inferred from that contrast: the delay is a sum of stalls. Healthy doors refuse too, since the cap follows the slowest survivor, ticks that wait for votes count against it, and dead lanes keep their shares.

**What was tried.** Braking only the witness's own cap cut the refusals by two thirds, and made four ticks late. The changes for [a slow disk](slow-disk-in-a-bare-quorum.md) gave 75% in one run, which is within the spread.

**Since then.** Healthy doors [refuse far less](idle-doors-refused-beside-a-dead-third.md). With more work let in, one tick took just over 2 s in each of three runs, and 25 to 39% were in time. With [the whole new brake](../one-queue.md), at 739da85c, it was worse: 13, 2 and 0 ticks were late, the slowest took 2,867, 2,232 and 1,942 ms, and 14, 25 and 29% were in time (`vcpu_wait_s` 41, 30 and 4). Those runs were not in turn with another build.
We counted about 19 hand-overs between threads on a vote's way, and removed none: [on rented hosts](../a-third-dead.md) the worst survivor's votes were only 25 ms late at the median, while it needed ten times as long to execute.
So we tried executing on one thread while cores are stolen. That lost: with 75% taken, 18,000 actions needed 853 ms, against 535 on four threads. It was a measurement, and no design was built.

**No test.** The simulator's `stolen_cores` stops a witness's cores, and has no threads to stall one by one.
