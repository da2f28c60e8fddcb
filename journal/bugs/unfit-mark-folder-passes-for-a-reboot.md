# A mark folder that could not be used passed for a reboot

**Fixed.**

**Who found it.** An independent review of the code, which then showed it on real processes.

**How it showed.** Logs were restored under a false standing word, and the mark folder had the wrong mode. The marks, which would have shown the logs to be old, were not read, and the world forked.

**Cause.** Any error in opening the folder was taken for the absence of a mark.

**Fix.** A witness goes on without its folder only if it has seen that no mark lies there. Otherwise it does not start, and says what is wrong with the folder.

**Cost.** Such a witness stays down until its operator mends the folder.

**Test.** `nor_does_one_in_a_folder_that_has_become_unfit` in `crates/hollowmere/src/node/mark.rs`.
