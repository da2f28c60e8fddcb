# A panic in a thread that reads strangers' packets barred the witness from starting

**Fixed.** No input is known to cause such a panic.

**Who found it.** An independent test of what the libraries and the system promise, by making a system call fail.

**How it showed.** The witness ended with status 70, and left the note that keeps it down until its operator acts. One such bug would have let anybody halt the world.

**Cause.** Only the threads of the gateway were spared, and not the two that read QUIC handshakes.

**Fix.** A panic in one follower's request costs that request. If the listener for followers or the thread of the witnesses' links fails, the process ends without a note, and its service manager starts it again.
We do not open the listener anew in the same process, since the library's locks may be poisoned.

**Cost.** A stranger who knew such a bug could still restart a witness again and again.

**Test.** `a_panic_in_a_thread_that_reads_handshakes_costs_only_a_restart`.
