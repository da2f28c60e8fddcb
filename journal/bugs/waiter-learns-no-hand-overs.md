# A waiter learned no hand-overs

**Fixed** in all three libraries.

- **Found by** an independent test of the clients.
- **How it showed.** A full world added a seat with 1,000 places, and 170 s after it opened all waiters still stood in line elsewhere. And after any change of the committee, a waiter whose clock was 30 s ahead [threw its turn away](turn-in-line-thrown-away.md) again.
- **Cause.** Hand-overs come only on a stream that has a place. So a waiter knew neither the new seat nor the committee that signs the proof of the present. Knowing the seat would not have been enough: a waiter looks around ever more seldom, and not at all once it holds six places.
- **Fix.** A waiter fetches `/v1/handovers` from each gateway that tells it to wait, at most every 30 s, and before it asks for a proof. It asks at a new seat at once, and every 20 s while that is not ready.
- **Cost.** That request, with the whole chain, for each place that a waiter holds. One that holds six gives up its worst for a new seat.
- **What remains.** A new seat that leaves three calls in a row unanswered, or that is learned in a wait's first 20 s, is left to the usual looks.
- **Tests.** Rust: `a_waiter_learns_of_a_new_seat_and_says_hello_there` and `a_waiter_who_has_stopped_looking_gets_in_at_a_new_seat_once_that_opens`. TypeScript and Python: `a waiter learns of a new seat…` and `a clock that is ahead costs no turn after a hand-over`.
