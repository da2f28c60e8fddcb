# Nominations of 0.1.0 vanished from `status`, and still counted

- **Found by** an independent test of seats and keys.
- **It showed** after an upgrade: `status` listed no nomination, and a newcomer who then started was given the seat.
- **Cause.** The state counts two forms of vote, and `status` and `nominate` read only the newer one.
- **Fix.** Both read both forms, so such a vote is shown, can be withdrawn by name, and is said to add up with no newer one. The counting is unchanged, so it costs nothing.
- **Test.** `nominations_in_the_form_of_0_1_0_are_shown_…` in `hollowmere/src/seating.rs`.
