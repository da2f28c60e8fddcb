# With a piped key, one failed write hung or ended the witness

**Fixed.**

**Who found it.** An independent test of the disks, and an independent review of the code.

**How it showed.** After a failed sync the program starts afresh. It then waited for ever on a named pipe, or found its standard input empty and ended.

**Cause.** A pipe can be read only once, and the new program read the key again.

**Fix.** The old program hands the key to the new one through a pipe of its own. The key reaches no file, argument or variable.

**Cost.** None.

**Test.** `a_key_that_came_through_a_pipe_outlasts_a_start_afresh`.
