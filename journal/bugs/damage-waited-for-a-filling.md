# A damaged segment waited for the end of a long filling

**Fixed.** Found by an independent test of history, by reading, and shown in simulated time.

**Cause.** The mender filled one hole to its end before it looked at damage or at other holes. A newcomer's first hole can take months.

**Fix.** A filling stops after ten minutes, and goes on after the others have had their turn.

**Cost.** One shorter segment and a second's pause every ten minutes.

**Test.** `a_long_filling_does_not_keep_a_damaged_segment_waiting`.
