# N14: an action that a tick dropped as over the allowance was not sent again

**Fixed.** All three clients send such an action again about two ticks later.

**How it showed.** In the check with the shipped clients (`follower_loses_its_disk`, seed 20491), a TypeScript bot had 18 actions waiting after its link had stalled for 7 s.
16 applied in one tick. Of the other two, one expired and one applied 28 ticks later, although the bot was live and its later actions applied. Every fate was true.

**Cause.** A door counts the allowance by its own clock and alone, so it can admit more than the tick takes, and the tick drops the rest without a refusal.
A client sent an action again only after a refusal, a move or a blame. After a stall it is slow to blame, and the receipts of later actions kept the witness in good standing.
The tests show this in each client. That it is what struck the bot is inferred from the record, not proved.

**Fix.** A client counts the allowance from its citizen's receipts, whichever key signed. When a tick has used it up, each action on its way may have been dropped.
At its first miss a second or more later, when the door no longer calls a copy a duplicate, the action is sent again as the credit allows. It keeps its misses.

**Cost.** A player at the limit of its allowance may send a needless copy of an action that was merely late. A client knows nothing of what was spent before it logged in.

**Attack.** Read only, and nothing found: the copy is the same signed action, and no fate rests on whether it was sent.

**Tests.** "an action that a tick may have dropped as over the allowance is sent again…" in `web/test/pending.test.ts`, its twin in `python/tests/test_pending.py`,
and `an_action_that_a_tick_drops_as_over_the_allowance_is_sent_again` in `crates/gateway/tests/recovery.rs`.
