# H4: witnesses drew different deputies, term after term

**Fixed.** After 8 failed terms, who has led no longer counts in the draw.

**How it showed.** After lost messages, on a perfect network, every term failed because witnesses voted for different heirs. In a unit test two witnesses disagreed in 90 terms in a row, and storm 38 took 47 s to recover.

**Cause.** The draw left out whoever led in any notarization that this witness held since the final view. Old notarizations are neither repeated nor fetched, so two witnesses could differ on that for ever.

**Fix.** In a long halt the rank follows only from what all come to share: the final view, and the bid's own parent.

**Cost.** After 8 failed terms, a cheat that has led is drawn with the usual chance again.

**Attack.** By reading only. What is left in the rank follows from the final view and the newest notarization, which are both repeated. A witness that has jumped over terms may draw otherwise for one more.

**Tests.** `two_who_hold_different_old_notarizations_come_to_draw_the_same_deputy` in `crates/ordering/src/pacemaker/tests.rs`.
