# A witness did not start if its key's pipe was removed at once

**Fixed. Found by** the whole suite: `a_key_that_came_through_a_pipe_outlasts_a_start_afresh` failed once on a very busy machine, with a bare `No such file or directory`.

**Cause,** by reading. The key file's mode was looked up after the key had been read. The writer had removed the pipe by then.

**Fix.** It is looked up first. The race has no test of its own, and was not repeated.
