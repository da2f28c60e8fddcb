# After two storms, the quorum was on the clock too late

**Open.** Found by about 330 fresh storms at 53d05e0e.

**How it showed.** `hollowmere-lab sim --storms --seeds 270109015` and `270109083` were on the clock 10.03 and 13.7 s after the storm's end, where 10 are allowed. Neither forked or stayed halted.

**Tries to repeat it.** At dfcf34d5 those two take 1.8 and 2.9 s. With other jitters and disks, nine runs of each took at most 3.0 s. So their own cause is not known.
Of 83 fresh storms none failed. In the slowest, 410000038 with 6.3 s, the quorum needed a witness that was in a download.

**A storm by hand** makes that case worse. A downloader's requests take 4.5 s, then all messages are lost for 6 s, and then one of its three sources dies.
With each of five seeds the quorum is on the clock after 11.5 to 12.0 s. If no source dies it takes 1.2 s, but then the quorum does not need the downloader. Operators who reopen after 9 s make it 14.8 s.

**Cause.** In the trace the download fetches nothing for over 9 s after the storm, and ends 11.4 s after it. The rest is by reading `crates/network/src/fetcher.rs`.
Slow answers set the usual delay, and only useful answers change it. So each timeout takes its longest, 6 s, and frees one request. Two of them pass after the storm. [N76](N76-held-up-answers-slow-a-download.md) mended a like case.
We did not establish why the request after the first timeout gains nothing.

**What was tried.** No fix. The fetcher could ask again as soon as a silent peer is heard.

**Test.** `a_quorum_that_needs_a_download_is_on_the_clock_within_ten_seconds_of_a_storm` in `crates/lab/tests/known_issues.rs` is expected to fail.
