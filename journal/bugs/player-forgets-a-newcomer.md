# Rust's `Player` forgot a living witness after seats were renumbered

**Fixed.** It keeps a newcomer's URL by that witness's key, until the key has no seat.

- **Found by** an independent test of changes of seats.
- **How it showed.** After an addition, a removal and another addition, a `Player` no longer knew the first newcomer, and hung when that was the witness it needed.
- **Cause.** `find_newcomers` kept one URL for each seat number, and a removal gives numbers to other witnesses. TypeScript and Python go by the card.
- **Cost.** None.
- **Test.** `a_newcomer_is_forgotten_only_once_it_has_left_whatever_its_seats_number`.
