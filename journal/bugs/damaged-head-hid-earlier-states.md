# A damaged `head` hid all earlier archived states

**Fixed.** Found by an independent test of history, on the unchanged program.

**How it showed.** With one flipped bit in the newest state's `head`, `replay --since` named no damage and began at the founding, although two earlier states were sound.

**Cause.** A head that did not verify was taken for "no state". The asker could not tell which state it was of, and so could ask for no earlier one.

**Fix.** Whoever lists the states verifies each head, and passes over a damaged one with a warning in its log. A bad head from a peer is an error, which `replay` prints.

**Cost.** A node checks a certificate for each such question.

**Test.** `a_damaged_head_hides_no_earlier_state`.
