# N40: `join` removed the last copy of an owner's key

**Fixed.** A draft is removed only if the citizen file holds that very key.

**How it showed.** Found by reading, and then on real processes. A backup from the middle of a join held `citizen.json.joining`, and `citizen.json` beside it was a guest's key of the same citizen, from `act grant`.
`hollowmere join` deleted the draft, exited with 0, and said that `citizen.json` "holds your only key". Nobody could change that citizen's keys any more.

**Cause.** To finish a join that was killed between writing the citizen file and removing the draft, the command asked only whether both files named one citizen.

**Fix.** It compares the secrets. With any other key in the citizen file it refuses, as for any file that exists, and touches nothing. Once that file is moved away, `join` makes the owner's file from the draft.

**Cost.** None.

**Attack.** A second reader only read the change, and found nothing.

**Tests.** `a_backup_of_an_interrupted_join_is_not_removed_for_a_guests_key` in `crates/hollowmere/tests/players/interrupted.rs`.
