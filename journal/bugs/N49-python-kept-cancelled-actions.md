# N49: the Python client kept some cancelled actions for ever

**Fixed.** An action leaves the list of those that wait once its expiry has passed.

**How it showed.** Found by reading, and then in a test. If an `act` was cancelled, as by a timeout, and the stream skipped a part of the action's life, the action stayed in memory, and every later tick looked at it.

**Cause.** After a skip the stream cannot prove an expiry. Only `act` asks for that proof over HTTP, and only a proof took an action off the list.

**Fix.** The list keeps no action beyond its expiry. An `act` that still waits holds its own, and asks for the proof as before.

**Cost.** None.

**Attack.** A second reader ran 150 random stories of calls, cancels, skips, steps of the clock and proofs that failed, on a pretend clock. Every call that was not cancelled got its fate, and the list ended empty.

**Tests.** `test_an_action_whose_expiry_the_stream_cannot_prove_is_not_kept_for_ever` in `python/tests/test_pending.py`.
