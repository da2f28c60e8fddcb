# Relays do not recover from a storm of connections

**Open.** No tick is late and no answer is false, but players are not served, and fates go missing. No test shows it, since it needs real links.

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

**What to try.** Let a client's dials after `not_ready` back off, and skip the search. Let a relay that has caught up take players back no faster than its feed stays current. Ask for the next tick before the last is applied.
