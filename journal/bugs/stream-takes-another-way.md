# Rust's stream failed where its lookups worked

**Fixed.** The stream connects through the same connector as HTTP, and sends the same credentials.

- **Found by** a reading of what the code assumes about the outside, and shown on real processes.
- **How it showed.** If a witness's name had an IPv6 address that dropped all packets, lookups worked and the stream never opened. The stream also left out the user and password of its URL.
- **Cause.** The WebSocket library dials a name's addresses one after another, and ignores a URL's credentials.
- **Fix.** `open` in `client/src/transport.rs` dials with hyper's connector, which races IPv6 and IPv4, and copies the `Authorization` header that a request would carry.
- **Cost.** None.
- **Tests.** `the_stream_takes_ipv4_where_ipv6_is_silent`, which needs root, and `the_stream_carries_the_credentials_of_its_url_as_http_does`.
