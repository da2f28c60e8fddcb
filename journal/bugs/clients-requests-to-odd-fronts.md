# Node read a refusal's body without a limit, and Python gave up a POST on a closed connection

**Fixed.** Both were found by an independent test of the clients' HTTP.

| How it showed | Cause | Fix | Cost | Test |
| --- | --- | --- | --- | --- |
| Under Node, a witness made a client download 300 MB | The body of an answer that is not 200 was drained until the timeout | The answer is destroyed | A new connection after each refusal | "the body of a refusal is not read" |
| Python's lookups failed behind a front that closes each connection unannounced | aiohttp repeats only a GET on such a connection, and the proof of the present is a POST | A POST whose connection breaks is sent once more | A second try at a witness that is down | `test_a_post_is_repeated_if_its_connection_was_closed_unannounced` |
