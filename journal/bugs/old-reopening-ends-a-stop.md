# A reopening of an earlier epoch, shown late, ends a signer's stop

**Fixed.** A second reader of the reopening found it by reading. It was shown only in a unit test.

**How it showed.** A witness that had missed a reopening signed a statement in a later epoch. A peer then showed it the old reopening, and its stop ended, though a signer must stop for good.

**Cause.** Every change of generation ended the stop, and the verdict on an old log with it. But a reopening of an earlier epoch replaces neither the log nor the ordering of the present one.

**Fix.** Such a reopening is still recorded, for its holes, and ends neither.

**Cost.** None is known. That stop still ends when the witness rejoins.

**Test.** `a_reopening_of_an_earlier_epoch_that_is_shown_late_ends_no_stop` in `crates/witness/src/reopening/tests.rs`.
