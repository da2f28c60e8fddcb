# Two ticks were late when a witness was wiped during a flood

**Open.** No answer was wrong. It was seen once, and not traced.

`audit/run users faults_in_a_flood --seed 701974` offers twice the cap to four witnesses. Just after one was wiped, two ticks took 2.75 and 2.15 s, and the leader changed four times in 5 s.
The eight cores were 99% busy just then, so the machine may be the cause.
