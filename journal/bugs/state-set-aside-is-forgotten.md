# A witness sets an unreadable state aside, forgets it, and signs a second branch

**Fixed.** A run from outside and a review of the code found it at d66bea8a. It takes false standing words, against which that state is the promised guard.

**How it showed.** Two witnesses of four were put back whole. A third got its old log back and kept its later state, whose newest checkpoint could not be opened. All had `never-restored`.
After 5 s the third set that state aside and downloaded an older one. Its word then counted, and a tick got a second certificate.

**Cause.** Vouched peers sufficed to set a state aside, although that state is what could show their word to be false. The look for the state's tick did not see the renamed files, so the node's own rename turned an error into an absence.
An operator who moved the folder away, as the guide advises, did the same. So did a damaged index.

**Fix.** Only sure peers count for setting a state aside. Files that were set aside are still read for their certificate. A marker in the state folder keeps the state unknown until they are read, or the world has moved on with this witness.
A note in the log folder brings that marker to an empty folder that takes the place of an unreadable one. A damaged index gets the marker too, and its certificate counts if it still verifies.

**What fell short.** The first fix had only the rule about sure peers. It left the moved folder and the damaged index open.

**Cost.** After a power cut everywhere, a witness whose state is unreadable for good takes no vouch. If the quorum needs it, the world needs a reopening, in which that witness waives.
An operator who puts some other state in place of the unreadable one still ends the doubt, since nothing tells the two apart.

**Tests.** `a_state_that_was_never_read_tells_against_false_words_also_once_it_is_moved_away` in `crates/hollowmere/tests/disks/known.rs`, `in_a_halt_no_vouch_of_a_peer_lets_an_unsure_witness_set_its_unread_state_aside` in `crates/witness/src/replica/tests.rs`,
and the two tests of `Certificates` in `crates/state/tests/store.rs`.
