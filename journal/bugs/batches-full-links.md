# A rush halted a world whose links were far slower than their operators said

**Mostly fixed.** The world refuses what its links cannot carry, and keeps ticking. Ticks are still late in a steep rush, above all as it begins.

**Who found it.** The lab's test of a rush, on modelled links. An independent test of the first fix showed that real packets still halted the world, and that a door now refused players for 20 s after a dip of its link.

**Cause.** A door admitted what fills half of the link that it was told of, which is 1 Gbit/s by default. The overload then fed itself in four ways:

- Peers asked for batches that were only queued, and each answer joined the queue. In one trace, a witness queued the same batch of 44 kB for one peer three times in 0.7 s, on a link of 83 kB/s.
- The congestion window never fell below 2 Mbit/s for each peer. Thinner links lost 50 to 100% of their packets, votes included.
- A leader named batches that voters lacked, and had to pass them on over the same links.
- Late ticks made witnesses repeat claims, quorums and probes, 80 to 130 kB/s on a link of 62.

**Fix.** Each link tells its backlog and its pace, and `ordering/src/uplink.rs` queues no more than that allows: [the rules](../../docs/internals/capacity.md#when-a-door-admits-less-than-its-share).
The window's floor [gives way](../../docs/internals/network.md#lost-packets) on a path whose queue keeps overflowing, or is very deep.

These runs had four seats, real packets, round trips of 200 ms, a queue of 100 ms, and a very busy machine. Each figure is one run.

| Links and load | Before | With the fix |
| --- | --- | --- |
| 0.5 Mbit/s, and 720 long actions a second for 12 s | 76 ticks were overdue 48 s after the rush, and no door had refused anything. | The slowest tick took 3.0 and 4.5 s. |
| 2 Mbit/s, and 3,500 actions a second for 15 s | | 7 and 4 ticks were late, the slowest at 3.0 s, all in the first 5 s. Waits were normal 12 and 14 s after the rush, for most of which clients still send its actions. |
| 7 Mbit/s, one seat dead, and 14,000 a second for 15 s | No action was certified in the 87 s after the rush. | 4 ticks were late, the slowest at 3.1 s. The rush had 7,900 a second certified, and waits were normal 13 s after it. |
| A dip to 0.64 Mbit/s for 4 s | The door refused actions for 15 to 22 s afterwards. | It did for about 3 s. |

Behind a queue of 2 s on 1 Mbit/s, a draft of this fix still halted: the backlog lay on the path, where the link did not count it. With the rule for deep queues, the slowest tick took 2.8 s.
On modelled links of 0.5 Mbit/s, five seeds of seven have one late tick, of 2.3 s at most.

**What remains.** A link shows that it is full only after 1 to 2 s, and what the door admits until then makes ticks late. Only a door that begins low and has to prove its link could avoid that, and it would refuse players at every step in the load on sound links.
A witness that falls 8 s behind meanwhile downloads the state, which takes minutes on such links.

**Cost.** While its uplink is full, a lane uses at most half of it, and a fetch from that witness takes at least 400 ms longer. Batches wait for a quorum's claims under such a leader. A cheat can then hold the door at a quarter of its room.
A lasting rise of the round trip passes for a full link. From 200 to 860 ms, an independent test saw a door admit a tenth of its earlier rate for at least 27 s. A rise to 280 ms cost nothing.
On a path that others' traffic has choked, a link yields as a TCP flow would, where it kept 2 Mbit/s. A route that grows by over 600 ms looks like a deep queue for up to 20 s.

**What else was tried.**

| Design | Result |
| --- | --- |
| No answers until a peer has echoed a marker (17cceb65) | No help on modelled links, where repeats were most of the bytes. |
| One late report limits the door (0255d9a4) | [It broke other tests.](../cost-of-a-peer.md#what-was-taken-out-again) |
| The door admits half of what the peers' claims show to arrive, and that limit rises by age (b6068d43) | It ended the halt on modelled links, with 24 late ticks. Claims do not advance in a steep rush on real packets, so it missed those. It also caused the refusals after a dip. |
| The door follows the slowest link that a quorum needs | On 2 Mbit/s, 21 to 56 ticks were late, up to 16 s. Each lane left another peer behind, and no quorum held them all. |
| Below its floor, a window also yields to a queue without loss | One link fell to 10 kB/s while another to the same uplink had 170. A witness fell behind and downloaded, and 35 ticks were late. |

**Tests.** `links_below_the_windows_floor_send_little_in_vain_and_tell_their_backlogs` and the two after it in `crates/network/tests/links/congestion.rs`, on packets in virtual time.
In `crates/ordering`, those in `uplink.rs`, `full_links_shut_the_door_and_get_no_copies_of_batches_until_they_have_drained` and `a_leader_whose_link_is_full_names_nothing_that_it_might_have_to_pass_on`.
In `crates/lab/tests/overload.rs`, `on_such_links_ticks_are_on_time_five_seconds_into_the_rush`. `on_such_links_no_tick_is_late_as_the_rush_begins` there is expected to fail.
