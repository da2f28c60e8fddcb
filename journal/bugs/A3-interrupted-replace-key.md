# A3: an interrupted `act replace-key` stranded the citizen, and trying again lost it

**Fixed.** The next `act` finishes the replacement, and no command deletes a key that an earlier try announced.

**How it showed.** A player pressed Ctrl-C while `replace-key` waited, as in a halt, and the action applied later. Every command then said that the key
"was revoked". A second try said that `citizen.json.next` exists. Four of four players who removed that file and tried again had no key left.

**Cause.** The new key was only in `citizen.json.next`, and only the run that wrote that file ever read it.

**Fix.** `act` writes each action down before it sends it (see A4), so the next run waits for that action's fate, and sends a change of keys again.
The new key is first written into `citizen.json` itself, under `next_keys`, so a copy of that one file always holds the live key. If a proved record shows the file's key dead and one of those live, `act` puts it in its place.
That needs no note, so it also finishes a replacement that was made with `--sign-only`. Key files are written whole or not at all. `look me`, `look around` and `watch` accept such a key.
Each try draws a fresh key, since a leaked file holds the earlier tries' keys too.

A first fix kept the new key only in `citizen.json.next`, so that a backup of `citizen.json` alone was worthless until the next `act`. A second kept it only in `citizen.json`, where restoring an older backup destroyed it. So every try's key is written to both, and leaves `.next` only once it has moved in or can no longer apply.
Adding the new key and then revoking the old was rejected: an interruption would leave the old key live, and a thief could revoke the new one in between.

**Cost.** Until the next `act`, a program that reads only the file's `secret` has the dead key. After two tries with a restore between them, the losing try's key stays in `.next`, since nothing shows it dead.

**Attack,** on the first fix. Two ways to lose a key were found and mended. If a link was aimed at another citizen's file while `replace-key` waited, or such a file was moved into place, the new key overwrote it. The link is now
resolved once, and the file is read again before it is replaced. And `.next` overwrote a key that the record did not list at all, which may be newer than the tick shown. That key is now kept as `citizen.json.KEY.old`. After that, `replace-key` and `grant` were killed or given a full disk at 119 of their system calls, and no live key was lost.

**Tests.** In `crates/hollowmere/tests/players`, `the_key_of_an_interrupted_replacement_is_never_lost` kills the command while a witness holds its action.
`an_interrupted_change_of_key_leaves_a_citizen_file_that_works` and, in `tests/operators`, `an_interrupted_change_of_key_loses_no_citizen` interrupt it in a halt.
The attack's are `a_new_key_does_not_overwrite_a_citizen_file_that_was_swapped_meanwhile` and `a_key_that_is_not_proved_revoked_is_not_overwritten`.
Of a backup: `a_backup_of_the_citizen_file_alone_works_after_an_interrupted_replacement` and `the_key_of_an_interrupted_replacement_outlives_a_restore_…`.
