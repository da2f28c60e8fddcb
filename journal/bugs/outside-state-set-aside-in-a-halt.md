# In a halt, a witness sets aside the state that shows its log to be old

**Fixed.** It was found at d66bea8a. The fork below needs two false standing words among four witnesses, which is more than any promise covers.
What breaks is a guard that the documents describe: row 6 of [the standings](../../docs/restarts.md#standings), and "once peers have a later state" in [state.md](../../docs/state.md#an-unreadable-state).

1. Of four witnesses, stop w3, copy the others' folders, and let the world run for 20 s.
2. Kill all. Put back all of w0's folders, and w2's log and archive. Reboot both, and leave w1 down.
3. Start w0, w2 and w3 with `standing_word = "never-restored"`. For 8 s, every read of w2's checkpoints fails.

w2 logs that no vouch counts until its state can be read. After 5 s it sets that state aside, and downloads the *older* one of tick 6. Its word then counts, and tick 15 is certified with a second hash.
With the same fault in its archive, w2 says `forgot` once the archive reads, and the world waits.

**Cause,** by reading. `may_set_state_aside` is true if over a third of the peers are sure or vouched, and the log leads on from their state. `elsewhere.rs` then takes the downloaded state for the one that it could not read.

**Fix.** Only sure peers count for that. To stay unsure after setting the state aside would have needed a note on the disk, or the next start would forget it.

**Cost.** After a power cut everywhere, a witness whose state stays unreadable and whom the quorum needs waits for its operator to move the state folder aside.

**Tests.** `in_a_halt_no_vouch_of_a_peer_lets_an_unsure_witness_set_its_unread_state_aside` in `crates/witness/src/replica/tests.rs`. With the fix, the steps above end with w2 saying `forgot`, and the world waits.
