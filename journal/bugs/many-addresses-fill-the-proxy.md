# Some dozens of addresses could fill the shipped nginx

**Partly fixed.** It now takes about 300 networks, as many as can hold all places of a gateway anyway. A witness without a proxy is not affected.

**Who found it.** A reader of the fix of [H22](H22-behind-a-proxy.md).

**How it showed.** Addresses in many networks each began as many requests as nginx allowed one address, and never ended them. No new player was served.

**Cause.** A full nginx refuses the newest connection. The witness would displace one of the network that holds the most, but sees no request before it is whole.

**Fix.** nginx cannot displace, but it can keep room. A `limit_conn` in dry-run mode tells whether a connection is among its network's first 32. All others pass a second server, which takes 18,000 in all.
That leaves 10,000 of the loopback's 28,000 ports for first connections. A plain limit for each network would have refused a carrier's players in calm times too.

**Cost.** Operators must install the new file, and allow nginx 150,000 connections, which take about 65 MB in each worker (an estimate). Connections beyond a network's 32 pass the loopback once more.

**Trial.** With TLS, and a tenth of both totals, 30 networks began 7,000 handshakes and ended none. Another player was served 0 times of 30 before, and 30 of 30 now. The full size was not run.

**What remains.** Some dozens of addresses can still use up the 18,000, and a network's 33rd connection is refused meanwhile. About 300 networks fill all.
If the witness spoke the PROXY protocol, it would see unfinished requests, but still no unfinished handshakes. A full fix needs TLS in the witness.

**Tests.** `forty_networks_that_never_end_their_headers_lock_no_player_out_of_the_proxy` in `crates/gateway/tests/proxy.rs`. Its nginx has 240 connections, since the earlier 40 could not hold one for each network.
That case is now `more_networks_than_the_proxy_has_shares_for_lock_no_player_out`, which is expected to fail.
