# `rejoin` returned a client for a citizen that had lapsed

**Fixed** in all three libraries.

- **Found by** an independent test of the clients, as a lead from reading.
- **How it showed.** `rejoin` succeeded, and only the first `act` refused.
- **Cause.** It checked whose the id was, and not whether it was open to others.
- **Fix.** Python raises `Lapsed`, TypeScript throws the error that `act` does, and Rust gives `Error::Stranger`.
- **Cost.** A program that catches a lapse only around `act` must now do so around `rejoin`.
- **Tests.** `a_bot_does_not_come_back_as_a_citizen_that_has_lapsed`, and `rejoin refuses a citizen that has lapsed` in the other two.
