# A4: `act` confirmed deeds that did not happen, and called one safe to repeat that did

**Fixed.** Each call signs an action of its own, and a run after an interrupted one reports that one's fate first.

**How it showed.** Three of `act deposit 1 coin` at once all exited with 0, and one coin moved. After Ctrl-C in a halt, a second run said "it is safe to try again"
while the first had applied. A witness that showed a restarted program an old tick made it sign an earlier action again, whose old receipt then confirmed it.

**Cause.** An action is its number, its expiry and its verb. The first two followed from the record that a witness showed and from the clock, so two runs could sign the same bytes.

**Fix.** `act` locks `citizen.json.lock`, and syncs the signed action into `citizen.json.action` before it sends it. The next run goes on above that number, also after `--sign-only`.
If the action's fate was never reported, that run waits for it, prints it, and then does its own deed. It says "safe to try again" only of an expiry, and not if the earlier action may have applied.
A library has no such note, so the first action of a Rust `Client` skips a random 1 to 2^24 numbers. `act` does the same for a key that it has no note of, or when its tick is old.
Refusing to sign on an old tick was not enough: it trusts the clock, and the earlier action need not have expired.

**Cost.** `act` needs a folder that it can write, and two synced writes. Calls with one file take turns, a tick or two each. After an interrupted action that no witness passed on,
the next call waits up to 12 s for its expiry. A jump shuts out what an earlier run still has in flight, which then expires, and the explorer can no longer count
the key's actions from before it. Two runs draw the same jump once in 16 million times. Two copies of one key that act at the same time can still collide, as the documents say.

**Tests.** In `crates/hollowmere/tests/players`: `each_act_that_reports_success_has_happened_though_three_run_at_once`, `the_next_act_reports_an_interrupted_one_and_then_does_its_own`,
`an_act_is_not_called_safe_to_repeat_when_its_interrupted_twin_has_applied` and `two_actions_that_were_only_signed_differ_in_their_numbers`.
In `crates/gateway/tests/liars.rs`: `a_gateway_cannot_pass_off_the_receipt_of_an_earlier_run_as_that_of_a_new_action`.
