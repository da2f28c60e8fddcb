# A rush halted a world whose links were far slower than their operators said

**Partly fixed.** The simulated world no longer halts, and every action gets its fate. **On real packets a steep rush still halts it.** The table is simulated.

**How it showed.** The lab's test of a rush found it. Seven witnesses on links of 0.5 Mbit/s certified nothing more after a rush of 1,400 actions a second. A door admitted what fills half of the link that it was told of, which is 1 Gbit/s by default.

**Cause.** Doors went on admitting, and late ticks made witnesses repeat their messages at fixed times. In a trace with the doors shut and no batch sent, each witness still offered 80 to 130 kB/s to a link of 62:
about 45 of claims, 22 of repeated quorums and 15 to 60 of attestations and probes. So the overload outlived its cause.

**Fix.** `lanes/uplink.rs` reads from the peers' claims whether the lane's queue both moves and grows. If it does at most of the peers that report, and at more than may cheat, the door admits half of what arrives, and whole reports, requests, probes and repeats are spaced by the queue's time, up to 3 s.
Nothing changes before that, so lost messages are repeated as soon as ever. A door's room in bytes now also counts the actions that are not sealed yet.

| Links and rush | Seeds | Halts | Late ticks in a run | Slowest tick, s | Actions certified in a run |
| --- | --- | --- | --- | --- | --- |
| 0.5 Mbit/s and 1,400 a second, with only a limit at the door | 5 | 5 | | | 1,973 |
| The same with only the spacing | 5 | 5 | | | 152 |
| The same with the fix | 20 | 0 | 24 | 8.7 to 18.1 | 5,960 |
| 2 Mbit/s and 3,600 a second, before | 4 | 0 | 17 | 4.5 to 8.6 | 43,980 |
| The same with the fix | 4 | 0 | 0.75 | 1.6 to 2.4 | 43,249 |

**What remains.** On 0.5 Mbit/s, ticks were on time again from 5 s after the rush with 18 seeds of 20. Only a door that begins low and has to prove its link could avoid the late ticks, and that would refuse players at every step in the load on sound links.
Repeats are spaced only after a rush, so a long halt of another cause may still fill such a link.

An independent test of this fix then used real packets, with one or two runs of each:

| Links and seats | After the rush |
| --- | --- |
| 2 Mbit/s, 7 seats | It recovered, and d66bea8a did not. |
| 0.5 Mbit/s, 4 seats, which is below the window's floor | 93 ticks were overdue 48 s later. |
| 7 Mbit/s, 4 seats, 14,000 actions a second | Ticks took up to 10 and 23 s (d66bea8a: 5 s). In the next 27 s, 0 to 139 of 500 actions a second were certified (d66bea8a: none). |
| The same with one seat dead | No action was certified for 87 s. |

The rule then counted dead seats as peers that are not behind. That is mended, and was not run on packets again. It also needs claims that advance, so it probably misses the steepest overloads. The links' own queued bytes would be a better sign, which was not built.

**Cost.** On 2 Mbit/s, 1.7% of the rush's actions are now rejected, where all were certified late. Peers whose checks fall ever further behind look like a slow link, and limit the door too. After a dip of 4 s in its link, a door refuses up to three quarters of its actions for 15 to 22 s, since the limit rises slowly. A quicker rise was not tried.

**What else was tried.** At 17cceb65 a peer got no more answers until it had echoed a marker, which did not help: answers are hardly any of the bytes. Nor did a smaller budget for answers.
At 0255d9a4 one late report set the limit, and any longer round trip spaced the repeats. That [broke other tests](../cost-of-a-peer.md#what-was-taken-out-again). Spacing by pings alone also halted in 3 runs of 5 once the limit came 250 ms later, since pings measure the queue too late.

**Tests.** `links_that_are_far_slower_than_their_operators_said_recover_from_a_rush` in `crates/lab/tests/overload.rs`, and those in `uplink.rs`. `on_such_links_no_tick_is_late_as_the_rush_begins` and `the_door_takes_its_old_load_ten_seconds_after_a_dip` are expected to fail. The halt on real packets has no failing test.
