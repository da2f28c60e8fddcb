# The index claimed ticks that it had not searched

**Fixed.** Found by an independent test of history, by reading.

**How it showed.** During a rebuild, an answer of `/v1/index/citizens` could leave out a citizen's tick that lay within its `covered`.

**Cause.** The gateway read the covered range apart from the lookup, while ticks were added and forgotten.

**Fix.** A lookup itself returns the ticks that were covered both before and after it.

**Cost.** None.

**Test.** `a_lookup_claims_no_tick_that_was_indexed_after_it_had_searched`.
