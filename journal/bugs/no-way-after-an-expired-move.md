# TypeScript's `walkTo` said that there was no way when a move had expired

**Fixed.** It sends the move again. We first wrote that Python's did so too. Python's and Rust's ended with `Rejected` until after 6df7ebea, and each now has this test.

- **Found by** an independent test of the clients, as a lead from reading.
- **How it showed.** While witnesses dropped a bot's actions, `walkTo` returned false for a goal that could be reached.
- **Cause.** One condition stood for both "no next leg" and "expired".
- **Cost.** A walk now waits for as long as moves expire.
- **Test.** `a walk goes on after a move that expired`.
