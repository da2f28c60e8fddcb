# Relays do not recover from a storm of connections

**Open.** The relay's part of the loop is fixed, but [players in line keep it going](#after-the-fix). No tick was late and no answer false, but players were not served, and fates went missing.

**Found by** [the record night's second run](../the-night-again.md#the-whole-night).

**How it showed.** During 100,000 logins the middle relay had its ticks ever later: 0.5 s after the boundary, and 2.4 s ten seconds on. Its witness had saved them after 0.6 s.
At 2 s behind, a relay says `not_ready` to everybody. Their logins then hit the other relays. A relay caught up within seconds once its players were gone, and stalled for 5 to 10 s whenever it took players again.
Even a request for a certificate then took up to 4 s. Players opened 145,000 connections a second until the end, 2,300 at each relay.

**Cause,** in part inferred.

- A relay paces its players' bytes, and not the packets of their handshakes and goodbyes. In a storm on a small cluster, the machine's tunnel used its whole core at 320 Mbit/s, where it carries 400 with three quarters of one. The feed shares that queue.
- The feed asks for one tick after another, so one slow round trip in each is enough to fall behind.
- A relay that is falling behind sheds nobody, and then everybody at once. A client's dial after `not_ready` is outside its budget of connections, and begins a new search.
- In that run, [the relay was blind to its queue](a-relay-was-blind-to-its-queue.md), and [the lab made every feed 60 to 180 ms late](the-lab-hid-the-upcoming-tick.md). Both are fixed. The first night had only the second, and did not collapse. The run up to the peak had only the first, and some of its relays fell behind for a while.

**Trials.** [`night-eighth`](../../bench/workloads/night-eighth.toml) ran on 36 machines, three times, for 31 core-hours in all. In two runs we stopped all eight relays for 4 s, from the 34th second. A fourth start failed, because its program had not been copied.

| Program | Stopped | Within 2 s: the peak | The failure after it | Connections | Broken promises |
| --- | --- | ---: | ---: | ---: | --- |
| [4836e3c0](../../bench/results/night-eighth/2027-01-10-4836e3c0-excerpt.json) | no | 100% | 97.9% | 261,000 | none |
| [4836e3c0](../../bench/results/night-eighth/2027-01-10-4836e3c0-paused-excerpt.json) | yes | 51.0% | 79.1% | 686,000 | 913 cases of late fates, 1 of skipped ticks |
| [With both fixes](../../bench/results/night-eighth/2027-01-10-mended-paused-excerpt.json) | yes | 61.9% | 94.1% | 562,000 | 157 cases of late fates |

So the fixes help, in one pair of runs that does not tell them apart. That size does not collapse for good, so **it is not shown that the night would now hold.**

On one machine, four relays with 4,000 players each were back 4 s after such a stop, on loopback. With real packets, links of 60 Mbit/s and 1,200 players each, neither 4836e3c0 nor 3ed6f90e had recovered after 29 s.
There the feed was on time, and the relays used under half of their links. The lab's bots and forwarders were short of cores in those three runs.

## The relay's fix

[The decision](../a-late-relay.md) has the reasons and the figures.

- The feed asks for each tick as soon as the certificate before it has come, and for 16 certificates ahead. Its questions about the witness's tick overlap too.
- A tick passes all other answers on the link. Short ones for logins and searches had passed it, and 16 of those can fill the window.
- A relay that is behind keeps its streams and passes their actions on. After 5 s it sends a 16th away in each round.
- A late feed halves the hellos that a round takes. The others get a place in line, and not `not_ready`.
- A witness dials a lost link again without asking the relay's public port for its key. A trial of the other changes showed that: after a pause of 4 s, three relays had their next tick from the witness 1.6, 4.9 and 8.9 s after it, and the fourth not within 11 s, while their players queued at that port.

**Cost.** When a witness dies, its relay says goodbye after 5 s, where it took 2 s or, after a clean stop, none. Clients leave a silent relay after 1.3 s anyway.
After a late spell, 12,000 players take about 10 s to get in. A login's fetch can wait for a tick to pass. A late relay holds up to 16 ticks. No message has changed.

**Tests.** In `crates/lab/tests/relays.rs`, `relays_that_all_stall_keep_their_streams` and `a_round_trip_of_over_a_tick_makes_ticks_late_but_not_ever_later`. With the program before the fix, their workloads had 159 and 151 goodbyes, and the second served nobody.
`a_relay_that_is_behind_keeps_its_streams_and_puts_newcomers_in_line`, `a_link_comes_back_while_its_url_does_not_answer_and_follows_a_new_offer` and the tests of `intake.rs` were not seen failing. No test pins the order of answers on the link.

## After the fix

`night-eighth` ran three more times on 36 machines, for 28 core-hours. These hosts were slower than the earlier ones: a relay's tunnel was full near 300 Mbit/s. So the load collapsed by itself, before any stop.

| Program | Run | Within 2 s | Most connections a second | Broken promises |
| --- | --- | ---: | ---: | --- |
| [01ed991a](../../bench/results/night-eighth/2027-01-10-01ed991a-paused-excerpt.json) | whole, with the stop | 16.8%, then 13.2% | | 27 actions without a fate, 6,371 cases of late fates, 1 of skipped ticks |
| [119c0249](../../bench/results/night-eighth/2027-01-10-119c0249-short-excerpt.json), before the fix | 30 s of the peak | 7.6% | 22,722 | 3,641 cases of late fates, 352 of skipped ticks |
| [01ed991a](../../bench/results/night-eighth/2027-01-10-01ed991a-short-excerpt.json) | the same, on the same machines | 19.3% | 14,548 | 1,399 and 45 |

The fix helps, in one pair, and does not end the collapse. Most connections that remain are those of players in line, who dial for their place and for their fates. [Waiting must become cheap.](line-beside-a-narrow-link.md)
