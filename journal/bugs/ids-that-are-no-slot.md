# The libraries followed ids that are no citizen's

**Fixed.** Each library ends at its first current tick if the newest committee has no such slot.

- **Found by** a [second reading](second-reading-of-seats.md) of the changes of seats.
- **How it showed.** A client for an id that a vote could make a slot waited for a citizen that could not exist. Rust's `Player` kept connecting for an id that can never be one.
- **Cause.** The check used the founding record alone. Only a current tick shows that a client knows of every added slot.
- **Fix.** TypeScript raises a `RangeError`, and Python a `ValueError`. Rust's client stops with `Health::NotInWorld`, and does so at once for what can never be followed.
- **Cost.** `Health` and `ActError` each have a new variant.
- **Tests.** `a_player_stops_if_what_it_follows_is_not_in_the_world`, `an id that could become a slot is not followed while it is none`, and `test_what_cannot_be_followed_is_refused_at_once`.
