# One refused notice kept later halts from being posted

**Fixed.** After a refusal, the next waiting notice is tried, and a new concern ends the pause. Found by a tester (model).

**How it showed.** A chat answered 400 to a vote's notice, since its text had a link. The end of a halt was then never posted, and so neither was the next halt.

**Cause.** A new concern always went before an ending, and was repeated for ever.

**Fix.** A status from 400 to 499, other than 408 and 429, speaks of that one notice. Any other failure still speaks of the webhook, and ends the round.

**Cost.** A webhook that refuses everything gets each waiting notice in each round.

**Test.** `a_notice_that_the_chat_refuses_holds_up_no_other` in `crates/hollowmere/src/admin/notify/mod.rs`. Seen failing without the fix.

## What remains

A seat that keeps changing its vote uses up the 12 notices an hour that all votes share. `known_issue_a_seat_that_keeps_changing_its_vote_holds_up_no_other_seat_s` in `steady.rs` is expected to fail. `Retry-After` is ignored.
