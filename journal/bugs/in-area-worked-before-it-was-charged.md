# `in_area` worked before it was charged

**Fixed.** It gathers no more ids than the call's remaining steps could pay for. No result changes. Found by a tester (model).

**How it showed.** A game had 100,000 things in one area, and a verb of price 1 that called `in_area`. Each action failed as `over_budget`, but only after milliseconds. Under 1% of the cap made ticks 12 s late.

**Cause.** The ledger collected and sorted the whole area, and then spent the steps.

**Why results stay.** A list that reaches the bound costs more steps than are left, so its call fails with the same cause as before. A failed call's writes are dropped, and its count of steps is never read. A shorter list is whole.

**Test.** `in_area_gathers_no_more_than_its_call_can_pay_for_and_fails_as_if_it_had_all` in `crates/state/src/ledger.rs` tries every budget around an area's price. Seen failing without the fix.
