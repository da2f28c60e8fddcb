# N59: 64 witnesses on one machine miss their limits in a flood and after a blackout

**Open.** No answer is wrong, and no tick is lost.

**How it showed.** On 32 cores, `box-cheats` had 8 late ticks at ae39f13, all in its flood, and 517 actions expired. In `box-outage` one witness of 64 had not signed 10.25 s after the loss of power, at ae39f13 and at b468607.

**Cause.** After the blackout, a lack of processor time. We traced the blackout alone at 9a37ac1, while other programs took about a fifth of the cores, and 8 witnesses were overdue.
Every roll call was answered after 2.4 s, and every nonce was in a final cut after 7.2 s. The first signatures came at 7.3 s. Of the four slowest we followed three: each executed tick after tick with hardly a pause,
first its replay and then all that players sent again, but a quorum had certified those ticks before. It signed at 17.5 to 17.9 s, when it drew level. The profile is flat: no function of ours had over 0.6% of it.
On a quiet machine, three runs each of 58e2bd5 and 9a37ac1 in turn had no overdue recovery. But the fixes took 13% more processor time, and the ticks were on the clock after 9.6 to 11.9 s, against 6.6 to 7.2 s.
With 21 dead the p99 wait was 2,231, 3,196 and 3,391 ms, against 2,160, 1,498 and 1,699, where the limit is 2,600.
So they have used up some of the room. Which of them did is not known.

The flood was not traced. The witnesses of `box-cheats` take 24 of the cores on average, so the machine is probably short of them there too. In the flood alone, `flood-short`, 58e2bd5 does no better: run in turn, it had 24, 10 and 5 late ticks, and ae39f13 had 11, 10 and 1.
Of the actions 3,212, 1,941 and 1,762 expired, against 98, 26 and 3.

**What was tried.** We looked for a needless wait, in the trace and by reading the way from a start to the first signature, and found none that held those witnesses up. No fix was built.
The brake follows a quorum on purpose, so that a slow third holds nobody back, and so it does not spare the slowest.

**Tests.** `the_slowest_machine_signs_within_its_allowance_after_a_blackout` and `a_flood_makes_no_tick_late_on_machines_that_are_on_time_without_it` in `crates/lab/tests/known_issues.rs` are expected to fail.
They are models: seven simulated machines, made slower until they miss. The first misses as the trace does. In the second most late ticks come just after the flood, and with half a core each none is late.
`hollowmere-lab trial workloads/box-cheats.toml` and `workloads/box-outage.toml` show the real cases, on a machine that is slow or busy enough.
