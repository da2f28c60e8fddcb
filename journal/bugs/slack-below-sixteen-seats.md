# Below 16 seats, shared history seemed to have too little slack

**Fixed.**

- **Found by** an independent test of history, which saw it once.
- **It showed** as a slack of 2 in place of 4, long after the world had shrunk to 15 seats.
- **Cause.** A pledge counts only where its newest manifest is known. Seats code a chapter in turns, and stop below 16 seats. If a third or fewer had coded the last one, the others never learned that manifest, and counted none of those seats' fragments.
- **Fix.** Below 16 seats, a pledge names no chapter beyond those that some seat has given up.
- **Cost.** None. A cheat that claims to have given up more can bring the low count back, which deletes nothing.
- **Test.** `below_16_seats_those_who_have_coded_one_more_chapter_still_count` in `history/tests/history/fragments/stories.rs`.
