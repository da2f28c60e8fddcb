# N47: the page could cancel the order of a citizen who was just chosen

**Fixed.** A lookup counts only for the citizen for whom it began.

**How it showed.** Found by reading, and then in a test. The page looks up its citizen's orders, and cancels one that is filled, to collect the proceeds.
If the player changed citizen during such a lookup, it cancelled the new citizen's order of the same number, however little of that was filled.

**Cause.** Each citizen numbers its own orders, and the page knew an order by its number alone.

**Fix.** It forgets what it knew of orders when the citizen changes, and drops the answer of a lookup that began for another.

**Cost.** None.

**Attack.** A second reader ran 2,000 random orders of ticks, slow and failed lookups, and changes between two citizens and back, with a pretend game. Of some 3,800 cancels none hit an order that was not filled.
By reading, a change of citizen also ends an errand, and an action that was shut out is not sent again for another citizen.

**Tests.** `web/test/orders.test.ts`.
