# After two storms, the quorum was on the clock too late

**Partly fixed.** The one way that could be repeated is gone. Found by about 330 fresh storms at 53d05e0e.

**How it showed.** `hollowmere-lab sim --storms --seeds 270109015` and `270109083` were on the clock 10.03 and 13.7 s after the storm's end, where 10 are allowed. Neither forked or stayed halted.

**Tries to repeat it.** At dfcf34d5 those two take 1.8 and 2.9 s. With other jitters and disks, nine runs of each took at most 3.0 s. So their own cause is not known.
Of 83 fresh storms none failed. In the slowest, 410000038 with 6.3 s, the quorum needed a witness that was in a download.

**A storm by hand** makes that case worse. A downloader's requests take 4.5 s, then all messages are lost for 6 s, and then one of its three sources dies.
With each of five seeds the quorum is on the clock after 11.5 to 12.0 s. If no source dies it takes 1.2 s, but then the quorum does not need the downloader. Operators who reopen after 9 s make it 14.8 s.

**A wrong guess.** From reading `crates/network/src/fetcher.rs` we blamed two timeouts of 6 s, and meant to ask again as soon as a silent peer is heard. That did not explain why the request after the first timeout gained nothing.

**Cause.** A peer's offer of snapshots never lapsed. The log shows the download staying with tick 19 until 11 s after the storm, and ending with tick 29 at once after that.
By reading, only the dead source still offered tick 19, and the living had failed lately, through the storm, so their newer offers could not move the round.

**Fix.** A round ignores the offer of a peer that has been silent for 5 s. Offers are asked for every 2 s, and any useful answer ends a silence too.
With the five seeds the quorum is now on the clock after 0.9 to 1.2 s, where it took 11.5 to 11.8. Whether the two first storms had this cause is not known.

**Test.** `a_quorum_that_needs_a_download_is_on_the_clock_within_ten_seconds_of_a_storm` in `crates/lab/tests/known_issues.rs` failed before.
