# H22: behind a proxy, one address locked all players out, or escaped its limits

**Fixed.** The shipped nginx counts an address's connections as it accepts them.

**How it showed.** Behind `deploy/nginx.conf`, one address began requests and never ended them. No new player got in, and no metric of the witness moved.
Behind a proxy that appends to `X-Forwarded-For`, a player who sent `é` in that header counted as the proxy, whose connections have no limit.

**Cause.** nginx holds a request until it is whole, so the witness's fair sharing never sees it, and the file set no limit for an address. A limit in the `http` server was not enough, since that counts a connection only once its headers are whole.
The gateway read the whole forwarded list as text, and ignored it if any byte was not.

**Fix.** A `stream` server, in `deploy/nginx-stream.conf`, takes port 443 and allows an address 1,000 connections. It hands them to the `http` server on the loopback, with the player's address.
That allows 5 s for headers or between the parts of a body. The gateway splits the forwarded list as bytes, and reads only the last entry.

**Cost.** Operators must install nginx's stream module and both files. A player takes four of nginx's connections instead of two, and its bytes pass the loopback once more. One who needs over 5 s for a handshake and headers is cut off.
nginx does not share by network as the witness does, so [many addresses together](many-addresses-fill-the-proxy.md) could still fill it.

**Attack.** Both files were run with TLS and their own limits, on 4,096 connections. One address opened 6,000, which were silent, began a handshake, or sent a false PROXY line. Another was served 30 times of 30,
and the server behind saw its true address, also when it sent a false `X-Forwarded-For`.

**Tests.** `behind_a_proxy_that_appends_a_byte_that_is_no_text_is_no_way_around_the_limit` in `crates/gateway/tests/limits.rs`. `crates/gateway/tests/proxy.rs` runs nginx:
`one_address_that_never_ends_its_headers_locks_no_player_out_of_the_proxy`, and its twin for bodies.
