# A1: a witness could own every citizen that joined through it

**Fixed.** In every client, a join now ends only in a citizen whose account holds our key and no other.

**How it showed.** A witness that saw a join took that id first, under the same name and with its own key, added the newcomer's public key, and then passed the join on.
The newcomer played on, and the witness could later revoke it and take everything.

**Cause.** `add_key` needs no consent, and each client asked only whether its key was live, or whether its join had a receipt.
An id that was saved at the draw was also taken up after a reload, whoever had made the citizen.

**Fix.** The TypeScript and Python clients draw again unless the proved account lists exactly their key. The page marks a saved id as only drawn until that check has passed,
and neither a reload nor "Play as citizen" gets round it. A bot that saved an id at the draw passes it to its next `join` as `drawn`, which makes the same check.
The Rust client accepts only a receipt that made the citizen, and draws again after `already_joined`. The command line keeps the key and the signed join in `citizen.json.joining`,
which no other command can use, and writes `citizen.json` only after that receipt. A second `join` proves the first one's fate, and finishes it if that key is still live and has used its number, or else draws again.

A citizen may have several keys by the time of a `rejoin`, so that and the command line make another check. They refuse a key that has used no number above 0 beside another live key, unless it comes with a `safe_until`.
A key that has only joined cannot have added the other. Asking whether the key has acted would not do: the squatter passes the join on, and its `already_joined` uses the number 0.
So `act replace-key` numbers its new key from 1. From 0, a key whose one action was a `grant` was refused.

**Cost.** The page opens one more connection after a join. A granted key needs its `safe_until` until it has acted, in a young world too.
A `join` after an interrupted one can take 24 s longer.

**Attack.** On the command line, a draft that a kill had left behind gave a later `join` a key that had been replaced since, and it said "You are citizen…". That is mended by the look at the account. After that, `join` was killed or given a full disk at 68 of its system calls, and it or a second `join` always ended in one citizen with one key. In the other clients, reading found no account that lists only the newcomer's key and that another can use, and no way round the page's mark. An id that an older page saved at its draw has no mark.
That mend at first took any second key for a lapse, so `join` overwrote a restored draft that held the last copy of an owner's key. It now asks only whether that key still acts.

**Tests.** In `web/test/liars.test.ts`: "a join does not end in a citizen that a witness owns too", "nor does a join on the page", "nor does a join that a reload of the page cut short"
and "a join that is taken up again…". In `python/tests/test_cheats.py`: `test_a_join_does_not_end_in_a_citizen_that_a_witness_owns_too` and `test_a_join_that_is_taken_up_again_…`.
On the command line: "nor does a join on the command line", `an_interrupted_join_is_finished_by_the_next_unless_a_witness_took_its_id`, `a_join_that_was_left_over_does_not_end_in_a_dead_key` and `a_backup_of_an_interrupted_join_…`.
Of coming back: "rejoin refuses a citizen that a stranger made with our key" in TypeScript and Python, and `nobody_comes_back_as_a_citizen_that_a_witness_made_with_their_key`.
