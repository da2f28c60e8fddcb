# Some dozens of addresses can fill the shipped nginx

**Open.** A witness without a proxy is not affected, and players move to other witnesses.

**Who found it.** A reader of the fix of [H22](H22-behind-a-proxy.md).

**How it shows.** Addresses in many networks each begin as many requests as nginx allows one address, and never end them. No new player is served.

**Cause.** A full nginx refuses the newest connection. The witness would displace one of the network that holds the most, but sees no request before it is whole.

**What was weighed.** Neither was built. A limit for each network stops only attackers within one /24, and refuses the players of a carrier's pool.
If nginx only ended TLS and the witness spoke the PROXY protocol, the witness would see unfinished requests, but still no unfinished handshakes. A full fix needs TLS in the witness.

**Test.** `forty_networks_that_never_end_their_headers_lock_no_player_out_of_the_proxy` in `crates/gateway/tests/proxy.rs` is expected to fail.
