# N59: 64 witnesses on one machine miss their limits in a flood and after a blackout

**Open.** No answer is wrong, and no tick is lost.

**How it showed.** On 32 cores, `box-cheats` had 8 late ticks at ae39f13, all in its flood, and 517 actions expired. In `box-outage` one witness of 64 had not signed 10.25 s after the loss of power, at ae39f13 and at b468607. At df7032f, on another machine, all had after 5.9 s.

**Cause.** Not traced. The witnesses of `box-cheats` take 24 of the cores on average, so the machine is probably short of them. In the flood alone, `flood-short`, 58e2bd5 does no better: run in turn, it had 24, 10 and 5 late ticks, and ae39f13 had 11, 10 and 1.
Of the actions 3,212, 1,941 and 1,762 expired, against 98, 26 and 3. `box-outage` was not run on 58e2bd5 beside these, so the fixes may have caused its miss.

**What was tried.** Nothing.

**Tests.** None: it takes the whole of a large machine, and turns on the clock. `hollowmere-lab trial workloads/box-cheats.toml` and `workloads/box-outage.toml` show it.
