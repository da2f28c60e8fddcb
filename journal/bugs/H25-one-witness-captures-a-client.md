# H25: one witness could capture or exhaust the TypeScript client, and end the Python one

**Fixed.** What one witness names or sends is bounded, and a failed connection is only that.

**How it showed.** The first address that answered named 512 decoys, and the TypeScript client dropped every address that its caller had given. An answer of 98 kB, compressed, took 3.5 GB and a minute to parse.
A redirect to `http://a%3Ab:c@host/` made every later call of the Python client raise `ValueError`.

**Cause.** Named addresses went into a list of 512 before the caller's. An HTTP answer was read without a bound, and so was a frame in Node 22.
The Python client counted only some kinds of error as a failed connection, and ended on any other.

**Fix.** The caller's addresses come first, and both clients take at most two named addresses for each seat. TypeScript reads an answer in pieces, up to 4 MiB or 16 MiB for a scene, uses the `ws` package with its bound
in every version of Node, and in a browser refuses a long frame before decoding it. In Python, any error while connecting fails only that connection.

**Cost.** Of a witness that honestly names more than two addresses for each seat, a random part is used. A browser still receives a long frame whole before the page can refuse it, since it offers no way to bound one.

**Attack.** A second reader read the bounds on addresses, answers, frames and hand-overs in both clients, ran the tests below on a busy machine, and found no way round them. No new cheat was run.

**Tests.** In `web/test/liars.test.ts`: "one witness cannot crowd…", "nor keep a page…" and "a witness's answer cannot use up the program's memory".
In `python/tests/test_cheats.py`: `test_a_redirect_does_not_end_the_client` and `test_one_witness_cannot_bury_the_given_addresses_under_decoys`.
