# After a skip, Python's waiting actions got their fates minutes late or never

**Fixed.** The Python client now settles a gap as the other two do: by the record after it, and with one recall on the stream for all that is left.

- **Found by** an independent test of the clients.
- **How it showed.** After an outage of 30 s, 250 waiting actions took 323 s to return, and none of 600 had returned after 429 s. The address got no answers from the witness meanwhile.
- **Cause.** Each action asked `/v1/fate` by itself, all at once. An answer reads up to 101 ticks, and an address has one rate, shared equally among its connections. So all requests advanced together, met their 5 s, and began again.
- **Fix.** `python/hollowmere/gaps.py`. `World.fate`, which a caller or the page may also call for many actions, runs four lookups at a time in Python and TypeScript.
- **Not done.** A gateway still runs a request to its end after its asker has gone, since it cannot tell that from a half-closed connection. Only that address's own rate pays.
- **Cost.** None is known. An action whose number is unused needs no request at all.
- **Tests.** In `python/tests/test_links.py`, from `test_actions_whose_numbers_are_unused_after_a_gap_expire_at_once` to `test_a_witness_that_answers_no_recall_is_left`. `many lookups of fates take turns`, in both libraries.
