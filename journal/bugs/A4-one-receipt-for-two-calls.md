# A4: `act` confirmed deeds that did not happen, and called one safe to repeat that did

**Fixed.** In every client, and in two tabs of the page, each call signs an action of its own.

**How it showed.** Three of `act deposit 1 coin` at once all exited with 0, and one coin moved. After Ctrl-C in a halt, a second run said "it is safe to try again"
while the first had applied. A witness that showed a restarted program an old tick made it sign an earlier action again, whose old receipt then confirmed it.

**Cause.** An action is its number, its expiry and its verb. The first two followed from the record that a witness showed and from the clock, so two runs could sign the same bytes.

**Fix.** `act` locks `citizen.json.lock`, and syncs the signed action into `citizen.json.action` before it sends it. The next run goes on above that number, also after `--sign-only`.
If the action's fate was never reported, that run waits for it, prints it, and then does its own deed. It says "safe to try again" only of an expiry, and not if the earlier action may have applied.
A library has no such note, so the first action of a Rust `Client` skips a random 1 to 2^40 numbers. `act` does the same for a key that it has no note of, or when its tick is old.
Refusing to sign on an old tick was not enough: it trusts the clock, and the earlier action need not have expired.
Every TypeScript and Python client jumps too, also one from `play`, and so each tab of the page. All jump again whenever another has used their key. A counter that tabs share would not do, since one key can be signed in at two hosts. When a jump has shut a tab's action out, the page waits for the proof of its expiry and sends the verb again.

**Cost.** `act` needs a folder that it can write, and two synced writes. Calls with one file take turns, a tick or two each. After an interrupted action that no witness passed on,
the next call waits up to 12 s for its expiry. A jump shuts out what an earlier run still has in flight, which then expires, and the explorer can no longer count
the key's actions from before it. Two runs draw the same jump once in 10^12 times. Two programs on one key make each other's waiting actions expire. Of two tabs that act at the same moment, one may wait 12 s. The explorer can no longer prove that it lists all the actions of a citizen who played on the page.

No client can make that chance zero: two copies of one program that are shown the same record differ only in what they draw, and an action has no room for chance but its 64-bit number.
Jumps had 24 bits at first. Fixed jumps of 40 bits would use up a key in 233 days if two programs made each other jump in every tick, so a jump shrinks with the numbers that are left. After a year of that it still has over 37 bits.

**Attack.** Two copies of a citizen file, or two Rust programs with one key, counted on from the same number as soon as one had seen the other's action, and a copied folder did so at once. Both are mended: the Rust client jumps again, and the note names the lock file and the boot in which it was written, so `act` jumps after a copy or a reboot. After that, a deposit was killed or given a full disk at 48 of its system calls, and was reported exactly when it had happened.
The page's leaps were only read. Two tabs cannot starve each other, since a tab leaps only when the other's action has applied, and a verb is sent again only after a proved expiry.

**Tests.** In `crates/hollowmere/tests/players`: `each_act_that_reports_success_has_happened_though_three_run_at_once`, `the_next_act_reports_an_interrupted_one_and_then_does_its_own`,
`an_act_is_not_called_safe_to_repeat_when_its_interrupted_twin_has_applied` and `two_actions_that_were_only_signed_differ_in_their_numbers`.
In `crates/gateway/tests/liars.rs`: `a_gateway_cannot_pass_off_the_receipt_of_an_earlier_run_as_that_of_a_new_action`.
Of copies: `two_copies_of_a_citizen_file_do_not_sign_the_same_number`, `two_copies_of_a_folder_do_not_sign_the_same_number` and `two_programs_with_one_key_do_not_fall_into_step`. In TypeScript and Python: "one receipt does not confirm the actions of two runs", and its twin. Of `play`: "nor those of two runs…" (two tests) in `web/test/client.test.ts`, and in a browser "two tabs that do the same in one tick make two actions…" in `page.test.ts`.
Of the jump's size: "many runs on one key draw different numbers", in all three clients.
