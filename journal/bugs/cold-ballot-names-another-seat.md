# In a removal's notice, `cold sign` named the wrong seat

- **Found by** an independent test of seats and keys, and by a review of the code.
- **It showed** as another operator's name on the ballot, and as "this ballot is no seat's" for the highest seats.
- **Cause.** The ballot took its seat's number from the committee in office, and its description looked that up in the newest one.
- **Fix.** The description uses the committee of the ballot's own tick, and says when the seats change. A command also refuses to vote if the seats changed while it connected. It costs nothing.
- **Test.** `a_ballot_from_the_notice_of_a_removal_names_the_seat_that_made_it` in `hollowmere/src/ballot_file.rs`.
