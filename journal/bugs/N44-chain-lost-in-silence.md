# N44: the Python client failed to keep its chain, and said nothing

**Fixed.** It warns, as it does for the folder in the user's home.

**How it showed.** Found by reading, and then in a test. With `World.open(chain=FILE)` and a file that could not be written, as in a folder that does not exist, no hand-over was kept and nothing was said.
Every later run then began with the founders again, and lacked the guard of A11 against old keys.

**Cause.** The error was raised where the hand-over was learned, in a stream or a lookup. Both take an `OSError` for the witness's failure, and move on.

**Fix.** The error is caught where the file is written, and becomes a warning. The other clients already say so.

**Cost.** None.

**Attack.** A second reader only read the change, and found nothing.

**Tests.** `test_a_chain_that_cannot_be_written_is_not_lost_in_silence` in `python/tests/test_cheats.py`.
