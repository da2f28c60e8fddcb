# Seed 6610218: a killed witness signs again after 11.3 s

**Open.** 10 s are allowed. It was the one failure among 377 fresh seeds of up to ten witnesses, at `273f7551`. It was not traced, and has no test: `hollowmere-lab sim --seeds 6610218` repeats it.
