# N77: on far links, a newcomer does not take its seat while the world moves

**Fixed.** Nothing was lost, no answer was wrong, and the leaver kept its seat meanwhile.

**How it showed.** In the seed 8201744, on round trips of 950 ms, a newcomer stayed `catching_up` for 144 s, and accepted its seat only when a fault halted the world. Without faults it had not begun after 160 s. At 400, 600 and 800 ms it began in time.

**Cause.** A newcomer accepts only once it has caught up as a follower, and a follower believed that only after it had held a lease. Its proof takes two round trips, and a lease ends 2 s after its question left.
We had first blamed the 2 s in which a node must save the newest tick that it knows of.

**Fix.** A follower waits 4 s for a proof. A late one shows that the follower has caught up since its start, which is all that was asked. It earns no lease, so such a follower still gives no answer about the present.

**Tests.** `a_newcomer_on_far_links_takes_its_seat` in `crates/lab/tests/known_issues.rs`.
