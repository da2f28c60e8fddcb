# A witness that learned a hand-over while it opened its state hung for good

**Fixed, and never released.**

**Who found it.** The whole suite, once: a wiped leaver logged its start, and nothing more.

**Cause,** by reading. The driver stopped polling the read of its state while it saved the chain. Both use the log folder's fair lock, and the read had queued for it first.

**Fix.** Whatever the driver waits for goes on while it follows the chain.

**Cost.** None that we know of.

**Test.** `work_gets_a_lock_for_which_the_task_waited_first` in `crates/witness/src/driver/beside.rs`. No test forces that moment in a whole witness.
