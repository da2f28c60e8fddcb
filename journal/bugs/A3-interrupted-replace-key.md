# A3: an interrupted `act replace-key` stranded the citizen, and trying again lost it

**Fixed.** The next `act` finishes the replacement, and no command deletes a key that an earlier try announced.

**How it showed.** A player pressed Ctrl-C while `replace-key` waited, as in a halt, and the action applied later. Every command then said that the key
"was revoked". A second try said that `citizen.json.next` exists. Four of four players who removed that file and tried again had no key left.

**Cause.** The new key was only in `citizen.json.next`, and only the run that wrote that file ever read it.

**Fix.** `act` writes each action down before it sends it (see A4), so the next run waits for that action's fate, and sends a change of keys again.
If a proved record then shows the file's key dead and that of `.next` live, it moves `.next` into place. That needs no note, so it also mends what older
builds left, and a replacement that was made with `--sign-only`. `replace-key` uses the key of an existing `.next` again. It deletes that file only if it made it
in the same run, and its one action is proved to have failed. Key files are now written whole or not at all. `look me`, `look around` and `watch`
accept the key in `.next`, `look me` says to keep that file, and `docs/playing.md` names it.

**Cost.** A key in `.next` that never became live stays on disk, and is the one that the next `replace-key` installs, which says so.
Until the next `act`, `citizen.json` alone is no use to the page or as a backup.

**Attack.** Two ways to lose a key were found and mended. If a link was aimed at another citizen's file while `replace-key` waited, or such a file was moved into place, the new key overwrote it. The link is now
resolved once, and the file is read again before it is replaced. And `.next` overwrote a key that the record did not list at all, which may be newer than the tick shown. That key is now kept as `citizen.json.KEY.old`. After that, `replace-key` and `grant` were killed or given a full disk at 119 of their system calls, and no live key was lost.

**Tests.** In `crates/hollowmere/tests/players`, `the_key_of_an_interrupted_replacement_is_never_lost` kills the command while a witness holds its action.
`an_interrupted_change_of_key_leaves_a_citizen_file_that_works` and, in `tests/operators`, `an_interrupted_change_of_key_loses_no_citizen` interrupt it in a halt.
The attack's are `a_new_key_does_not_overwrite_a_citizen_file_that_was_swapped_meanwhile` and `a_key_that_is_not_proved_revoked_is_not_overwritten`.
