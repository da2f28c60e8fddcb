# Seed 6610218: a killed witness signs again after over 10 s

**Fixed, narrowly:** it takes 9.6 to 9.8 s, where 10 are allowed. It was the one failure among 377 fresh seeds of up to ten witnesses, at `273f7551`, and is frozen as `a-reopening-within-the-allowance-of-a-kill`.

**Cause.** No witness has anything to catch up. The world needs a reopening, which falls into the allowance of two witnesses that were killed just before. Of 11.3 s, the operators take 4.8 to stop and 1.5 to trust their draft, and the restart takes 1.
Most of the rest went to three exchanges of notices, which were asked for once a second.

**What was tried.** They are now asked for four times a second while a reopening is under way. That gives 10.06 s, which still misses.

**Fix.** Each step of the ceremony also waited for a poll that came every 100 to 200 ms. A witness that has stopped now takes the next step with the next event, 10 ms apart at least. That gave 9.6 s in place of 10.17.
Most of the time is still the operators' own, so another seed may miss in the same way.
