# A NAT's new port, a name's fifth address, a sentry's second, and a narrow path

**Fixed,** but for followers' links behind a NAT.

**Who found them.** An independent test that tried the known faults of the libraries and protocols that we use, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| When a NAT changed a witness's port, a bare quorum's tick took 3.5 s. | QUIC's migration was off, so that no peer could aim our traffic at somebody else. Packets from a new port were dropped. | Migration is on, and `Links::handle_quic` drops packets from another host. | `a_link_follows_a_nat_to_another_port_but_to_no_other_host` |
| With four IPv6 addresses and one IPv4 address for a name, no link formed. | Only the first four were dialled, and the system sorts IPv6 first. | `worth_dialling` takes the two kinds in turn. | `a_name_is_reached_at_its_one_ipv4_address_behind_four_of_ipv6` |
| A witness needed up to four tries to reach a sentry with two addresses. | It called both at once and kept the first link, while the sentry kept the last. | The calls begin 250 ms apart. | `a_second_address_is_not_called_while_the_first_has_time_to_answer` |
| `doctor` passed a path of 1,200 bytes, on which no link forms. | The kernel split the probe, which it may not do with a link's datagrams. | The probe's socket is set up like a link's. | `a_probe_does_not_pass_a_path_that_is_too_narrow_for_a_link` |

**Cost.** A peer can move its link to another port of its own host, which gets at most three times what the peer sends until it has answered. A silent first address delays a follower's link by 250 ms.

**What remains.** A follower's link runs on the library's own sockets, where we cannot tell a new port from a new host. After a NAT's change it is silent for 2 s, and is then dialled again.
Turning the library's migration on was tried. The link then follows a new port, but a new host as well, so a follower could aim answers at a stranger, and have its requests charged to another's address.
A filter around the socket cannot tell whose packet it holds, since a follower may use any of several connection ids. A fix has to drive QUIC itself, as the witnesses' links do.
`a_followers_link_follows_a_nat_to_another_port` in `crates/network/src/links/followers.rs` is expected to fail, and `a_follower_cannot_aim_its_answers_at_another_host` refuses that try.

Two calls to a sentry can still cross, if the first address is slower by just that gap. The next try follows in half a second.
