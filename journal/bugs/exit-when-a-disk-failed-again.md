# A witness exited when its disk failed again

**Fixed.** Found by an independent check of the promises, in a random storm on the unchanged program.

**How it showed.** Writes failed for 0.9 s, worked for 2.4 s and failed for 1.6 s. Two of four witnesses exited, and the world stayed halted.

**Cause.** After the first spell the witness ran its program anew. That start took a failed write for fatal, although nobody was there to repeat it.

**Fix.** The new program is told through its environment that it started itself. If a disk's error ends it, it waits until both disks are mounted and take writes, and replaces itself again. Other errors still end it, and so does any error in an operator's start.

**Cost.** Its ports are closed while it waits, so monitoring shows it as down. The log gives the reason.

**Test.** `a_witness_outlasts_a_disk_that_fails_again_while_it_starts_afresh`.
