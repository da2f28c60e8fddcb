# After two storms, the quorum was on the clock too late

**Open.** Found by about 330 fresh storms at 53d05e0e.

**How it showed.** `hollowmere-lab sim --storms --seeds 270109015` and `270109083` were on the clock 10.03 and 13.7 s after the storm's end, where 10 are allowed. Neither forked or stayed halted.

**Cause.** Not traced. Both storms pass since later changes, perhaps only because the timing has shifted. So there is no failing test.
