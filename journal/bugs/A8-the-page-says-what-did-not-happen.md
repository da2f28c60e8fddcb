# A8: the page said that a retracted offer was accepted, claimed a quest twice, and mixed up an id's holders

**Fixed.** The page says and does only what the ticks that it has seen prove, and no client takes the next holder of a lapsed id for its own citizen.

**How it showed.** "Your offer was accepted" appeared for an offer that had been taken back while the page was away. Two pages both claimed a finished quest, and the second claim could hand over the goods for the next one.
The explorer listed what a lapsed citizen had done under the id's new holder. That holder could add the old public key, and `look me`, `rejoin` and the page then played its citizen.
A first guard, which asked that one of the key's fellows had acted, missed sign-ins and granted keys, and locked out a rightful key once its fellows had left the account.

**Cause.** The page looked for a retraction only in the tick that brought the changed record. Each page claimed by itself, and `claim` names no quest. An index lists actions by id.
Adding a key takes nobody's consent, and a record does not say when its holder joined.

**Fix.** An acceptance is announced only if no tick since the last record was skipped, and none had a retraction or a new offer. A page claims a quest by itself only if all the actions that finished it were its own. A citizen's past ends with its join.
A record is now a key's own only if the key has used a number in it, or if its last action is no later than the key's `safe_until`: the last tick in which the citizen could not have lapsed. A newcomer's join is later than that.
Files, codes and stored keys carry that tick for a key that has yet to act. Without one, as in an older file or a bare `rejoin`, it is counted from the founding. Running clients apply the rule to each record.
A witness could still have held back the action with which a lapsed citizen returned, taken the id, added the key and let the action apply. So no action is signed that outlives `safe_until`.

**Cost.** A lapsed citizen cannot come back with these clients, though the rules allow it. It owns nothing but its untouched gift.
A rightful key that has never acted is refused if another key acted after its `safe_until`. The page then warns and asks, the command line names the value to put into the file, and the libraries take it as an argument.
So a bot's fresh key needs that argument in a world that is over 28 days old. The code of such a key has a third part, which an older page does not read.
An offer that was accepted during a gap is not announced, and a quest that another program finished takes a click. A click while another device's claim is on its way is [a second claim](../what-the-page-stores.md#a-second-claim), which version 3 of the rules makes fail.

**Attack.** A second reader looked for a rightful owner who is locked out, and found three. After an interrupted `replace-key` whose new file had an old `safe_until`, or none, every command said that the key was revoked, and named no way on. The old key's used numbers now vouch for its successor.
A Rust `Bot` left its limit on its `player`, which later called a citizen who had earned lapsed. A later record now puts the limit off. The page said of a doubted key that it no longer acts, and now says how to confirm it.
By reading, no key is deleted on a doubt, and no clock enters the rule.

**Tests.** `web/test/offers.test.ts`, "a citizen's past ends with its join…" in `explorer.test.ts`, and `crates/hollowmere/tests/operators/lapsing.rs`, which waits for real lapses.
The last three tests of `web/test/client.test.ts`, and `test_rejoin_does_not_take_a_lapsed_id_s_new_holder_for_the_old` in Python.
In `returning.test.ts`: "a lapsed id's new holder is not taken…", "nor at a sign-in with a code or file…" and "a replacement key that has never acted still plays…".
Of the lockouts: `the_key_of_an_interrupted_replacement_moves_in_however_old_its_file_is` and `a_citizen_is_not_called_lapsed_by_a_limit_that_its_record_has_outgrown`.
