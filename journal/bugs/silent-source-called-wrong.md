# `replay` blamed the URL and the founding record for a slow witness

**Fixed.**

- **Found by** an independent test of history, just after witnesses were restarted in a halt.
- **It showed** as "gives no certified tick of this world; check the URL and the founding record", of a true witness of that world.
- **Cause.** No answer within 5 s was taken for a wrong answer.
- **Fix.** `replay` says that the answer did not come in time, and to try again.
- **Cost.** None.
- **Test.** `a_source_that_is_silent_is_not_called_a_wrong_one` in `hollowmere/tests/replay.rs`.
