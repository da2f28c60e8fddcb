# A10: a game was told that entities which exist are vacant

**Fixed.** A guess that strays now reads and writes a true state.

**How it showed.** A game that relied on an entity which its optional `reads` did not name panicked on the first ordinary action, in every witness at once. Hollowmere's own rules bear a vacant id, and were not hit.

**Cause.** Each turn is first run as a guess, with only its citizen and one named entity. Every other read gave `None`, and every other write was dropped. The guess was thrown away, but the game had already acted on the false answer.

**Fix.** A guess that strays works on a private draft over the parent state. That is the state which it would see as the tick's first turn. The guess is still thrown away, so no state hash changes.

**Cost.** Such a turn runs to its end twice, and may read a page twice.

**Attack.** By reading only. Every method of a guess's storage falls back on the draft and marks the guess as lost, and none of that draft's writes reaches the tick. Only the making of the first world still has no such draft, and it has no parent state.

**Tests.** `a_game_that_gives_no_hint_is_never_told_that_an_entity_is_vacant` in `crates/state/tests/games/main.rs`.
