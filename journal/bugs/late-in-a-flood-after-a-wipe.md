# Two ticks were late when a witness was wiped during a flood

**Not reproduced.** No answer was wrong. It was seen once, and not traced.

`audit/run users faults_in_a_flood --seed 701974` offers twice the cap to four witnesses. Just after one was wiped, two ticks took 2.75 and 2.15 s, and the leader changed four times in 5 s.
The eight cores were 99% busy just then, so the machine may be the cause.

**Tries to repeat it.** In one more run of that command, on four cores that were all busy, the slowest healthy tick took 0.35 s.
In the simulator, seven seeds of the same faults had no tick over 0.7 s. On machines that are 2.6 times slower, three seeds had ticks of 3.9 to 5.4 s, but none with a healthy quorum: a second witness was hit while the first was still catching up, which took it 6 to 7 s.
With the wipe alone, of the leader or of another, no tick took over 0.9 s there.

**Test.** `a_wipe_in_a_flood_makes_no_tick_late` in `crates/lab/tests/known_issues.rs` wipes the leader at twice the cap. With five seeds, no tick took over 0.4 s.
Nothing was mended, and the simulator does not show witnesses that compete for cores. That is [an open issue](rush-on-few-cores.md).
