# Seed 6610218: a killed witness signs again after over 10 s

**Open.** 10 s are allowed. It was the one failure among 377 fresh seeds of up to ten witnesses, at `273f7551`. It has no test: `hollowmere-lab sim --seeds 6610218` repeats it.

**Cause.** No witness has anything to catch up. The world needs a reopening, which falls into the allowance of two witnesses that were killed just before. Of 11.3 s, the operators take 4.8 to stop and 1.5 to trust their draft, and the restart takes 1.
Most of the rest went to three exchanges of notices, which were asked for once a second.

**What was tried.** They are now asked for four times a second while a reopening is under way. That gives 10.06 s, which still misses.
