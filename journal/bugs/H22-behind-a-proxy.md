# H22: behind a proxy, one address locked all players out, or escaped its limits

**Partly fixed.** An address that never ends its requests' headers can still fill the shipped nginx, unless a firewall limits it.

**How it showed.** Behind `deploy/nginx.conf`, one address began requests and never ended them. No new player got in, and no metric of the witness moved.
Behind a proxy that appends to `X-Forwarded-For`, a player who sent `é` in that header counted as the proxy, whose connections have no limit.

**Cause.** nginx holds a request until it is whole, so the witness's fair sharing never sees it, and the file set no limit for an address.
The gateway read the whole forwarded list as text, and ignored it if any byte was not.

**Fix.** The gateway splits the list as bytes, and reads only the last entry. nginx now allows an address 1,000 connections, hangs up on more without an answer (after one it would wait for the body), and allows 5 s for headers or between the parts of a body.
It counts a connection only once the headers are whole. So an address that renews unfinished headers every 5 s still fills it, as do some dozens of addresses with unfinished bodies.
The guide now says so, and advises a limit in the firewall. A `stream` server in front could count connections as they are accepted: that was not tried.

**Cost.** Operators must copy the file again. A player who needs over 5 s for a handshake and headers is cut off.

**Attack.** A second reader read the parsing of the forwarded list, and found no way for a player to choose or spoil the last entry. No fix for unfinished headers was tried.

**Tests.** `behind_a_proxy_that_appends_a_byte_that_is_no_text_is_no_way_around_the_limit` in `crates/gateway/tests/limits.rs`. `crates/gateway/tests/proxy.rs` runs nginx:
`one_address_that_never_ends_its_bodies_locks_no_player_out_of_the_proxy` passes, and its twin for headers is expected to fail.
