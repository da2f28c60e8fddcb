# A waiver for an attestation also waived an unread archive

**Fixed.**

- **Found by** an independent test of the disks, on real processes.
- **It showed** as a fork. All logs and states were put back, and the only bucket with later ticks gave errors for a while. `status` advised `reopen stop --waive` for an attested tick, and said nothing of the archive. The witness then signed the older base.
- **Cause.** One flag gave up two things, and `status` named only the first.
- **Fix.** A waiver covers only the unread sources that the operator has given up by `reopen give-up-folders`, and no source that turns unreadable afterwards. `status` names all unread sources, and names them before an attested tick, which they may hold.
- **Cost.** One more command for a disk that is unreadable for good.
- **Test.** `a_waiver_covers_no_unread_source_that_was_not_given_up` in `crates/witness/src/reopening/tests.rs`.
