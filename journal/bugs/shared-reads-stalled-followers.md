# Readers of shared history stalled a witness's followers

**Fixed.** Found by an independent test of history, on the unchanged program.

**How it showed.** One `replay` through a witness 200 ms from its peers put that witness's follower five ticks behind.

**Cause.** A read of fragments kept one of the four turns at the disk while it waited for peers, for up to 10 s. Requests for the newest tick waited in the same queue.

**Fix.** A read gives its turn at the disk up when it turns to fragments, and takes one of four turns that only such reads use.

**Cost.** Eight answers can be in the making at once, where there were four.

**Test.** `readers_who_wait_for_fragments_hold_up_no_answer_from_the_disk`. The newest tick took 69 s of simulated time before.
