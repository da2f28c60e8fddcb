# HTTP and the stream took different ways out

**Fixed.** In each client both use the same proxy, send the same `User-Agent` and `Accept`, and follow no redirect.

**Cause.** Each client uses one library call for HTTP and another for the stream, and their defaults differ.

| Before | Proxy | Redirects | `User-Agent` |
| --- | --- | --- | --- |
| Rust | HTTP only | `discover` followed ten | none |
| TypeScript on Node | HTTP only, under `NODE_USE_ENV_PROXY=1` | HTTP followed them | HTTP only |
| Python | neither | the stream followed them | aiohttp's |

A redirect let a witness aim a bot's request at the bot's own network. Web firewalls refuse a request without a `User-Agent`.

**Fix.** Rust asks the matcher that reqwest uses, and opens a `CONNECT` tunnel. TypeScript gives `ws` Node's global agent, which was tried against a loopback proxy on Node 24.16.
Python names the proxy in each call. aiohttp's `trust_env` was rejected, since it also sends the passwords in `~/.netrc`, and witnesses name the hosts.

**Cost.** Rust's stream takes only an `http://` proxy, and fails with any other kind. It never goes round one. Node 20 knows no proxy, for either.
For an `http://` witness, Python and Node pass the stream's upgrade to the proxy without a tunnel, which not every proxy allows. A Python bot behind a proxy needs `no_proxy` for a local world, as curl does.

**Tests.** `crates/hollowmere/tests/players/ways_out.rs`, `web/test/ways-out.test.ts` and `python/tests/test_ways_out.py`.
Two are expected to fail: `the_stream_takes_a_proxy_that_is_reached_over_tls` and `test_the_stream_to_a_plain_witness_asks_the_proxy_for_a_tunnel`.
Neither fix was built. The first needs TLS inside TLS, and so another public type for Rust's `Socket`. For the second, aiohttp opens a tunnel only to `https://`, so the library would need a connector of its own.
