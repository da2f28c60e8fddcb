# A transport that loss does not slow

**Decision.** Links between witnesses are QUIC (`quinn-proto`), with a congestion window of our own that rests wide open, three streams, and Reed-Solomon parity below QUIC.
TCP with Linux's defaults could not carry one lane at 0.3% loss, and the world stopped. The window alone ends that collapse, but leaves 1% of the batches a round trip late.
Parity removes that tail for 13 to 25% more bytes at 0.3% loss, where repeating every packet costs 100%. [docs/internals/network.md](../docs/internals/network.md) describes what ships.

## The problem

Every run on many machines had packets of 60,000 bytes, BBR and no loss, and the lab imitated loss above the socket, so no congestion control ever saw it. On 64 machines with packets of 1,500 bytes, CUBIC and 0.3% loss,
`93ed34e` never certified half of the peak's actions, and 209 of 385 ticks were late. At that loss and 200 ms a CUBIC flow carries about 1.3 Mbit/s. The busiest lane needs 2.2, and votes waited in the same queue.

## What each part gains by itself

The links have no I/O, so two of them run on a pretend network of packets in pretend time: `cargo run --release -p hollowmere-network --example paths 7`. They send each other one lane's traffic at the peak, four votes and
34 kB of batches in each of 2,000 ticks, over hops of 100 ms. `b9e4ef63` holds the three designs that lost. Each cell is the slowest 1%'s one-way time in ms, for votes / batches, and then the bytes on the wire for each byte of messages.

| Loss | QUIC with CUBIC | Our window | And repeats | **Or parity** |
| --- | --- | --- | --- | --- |
| none | 100 / 147; 1.07 | 100 / 102; 1.07 | 100 / 102; 1.12 | 100 / 102; 1.08 |
| 0.3% | 216 / 471; 1.07 | 100 / 326; 1.07 | 100 / 105; 2.17 | 100 / 105; 1.34 |
| 0.3%, a lane four times as busy | 290 / backlog | 100 / 356; 1.06 | 100 / 112; 2.19 | 100 / 109; 1.20 |
| 1% | 822 / 20,767 | 325 / 405; 1.08 | 105 / 105; 3.23 | 100 / 105; 1.51 |
| 1%, the busy lane | 758 / backlog | 326 / 430; 1.07 | 105 / 112; 3.20 | 100 / 110; 1.29 |
| 5% | 2,857 / backlog | 430 / 650; 1.12 | 105 / 125; 4.33 | 105 / 105; 1.81 |
| 1%, in outages of 10 ms | 331 / 540; 1.08 | 326 / 327; 1.08 | **105 / 102**; 3.04 | 105 / 325; 1.45 |
| 1%, in outages of 50 ms | 335 / 550; 1.08 | 325 / 405; 1.08 | 325 / 290; 3.10 | 325 / 405; 1.48 |

Processor time follows the packets. At 1% a tick takes 38 without redundancy, 57 with parity and 107 with repeats. In `wire-peak` the links' thread took about 0.04 of a core, and among 64 it took 0.16 to 0.24.

**Parity loses in one case.** An outage takes a batch and its parity together, and only spaced repeats survive it. Not built: repeat whole groups after 60 ms, on links whose losses parity does not mend.

## The window

QUIC paces by its window, so a window that merely fits the average rate spreads a batch over a whole round trip. That is what made BBR slow here. The plan was CUBIC with a floor of 5 Mbit/s, but that paces the busy lane's batch over 70 ms,
and 63 such floors cannot back off below 315 Mbit/s. So the window rests at 40 Mbit/s, and only signs of a full path shrink it. From the tests in `crates/network/tests/links/congestion.rs`:

| One download beside a lane | Download, Mbit/s | Slowest 1% of votes |
| --- | --- | --- |
| 200 ms; no loss, 0.3%, 1% | 146, 76, 69 | 102, 102, 105 ms |
| 200 ms, 10 Mbit/s; a queue of 10 ms, of 1 s | 6.2, 8.4 | 135, 176 ms |
| 40 ms, 20 Mbit/s, beside a modelled Reno flow; queues of 10, 40, 150 ms | 13.3, 9.7, 1.9, and Reno 4.5, 8.9, 17.6 | 36, 64, 224 ms |

The first rule, a queue of 40 ms or a loss of 3%, left Reno 3.0 Mbit/s with the queue of 40 ms. Taking any loss beside a queue of 15 ms for congestion made that 8.9.

## Smaller choices

| Choice | Why |
| --- | --- |
| `quinn-proto` on a thread of its own, not `quinn` on the runtime | Parity must see each connection's datagrams, and the tests get pretend time. |
| Bare Ed25519 keys in TLS, not a certificate pinned over the old TCP link | One transport. The peer library's two instances and the beacons ahead of its handshake go. |
| Datagrams of 1,200 bytes, with no search for larger ones | Larger ones would save 1% of the bytes and a sixth of the packets, and bring paths that swallow them. [A later try](fillers.md) gained nothing. |
| Every caller first returns a token | It costs the round trip that TCP's SYN did, and no answer to a forged address is longer than its question. |
| 32 sockets share the port | One socket holds about 180 datagrams under the usual `rmem_max` of 208 KiB. With that setting, 64 machines dropped 9 datagrams in all, as far as the 48 survivors' sockets show. One socket was not tried. |
| No parity for downloads | They need no low delay, and parity would hide from the window the losses that they cause. |

## Sixteen witnesses on one machine

Real packets of 1,500 bytes through a TUN device, CUBIC, 16 cores without IFMA, `61623e55`, a new seed each time. Wait p99 in ms for each measured phase. No tick was late.

| | Limit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| `wire-peak` | 1,300; 1,300 | 1,278; 1,193 | 1,212; 1,191 | 1,240; 1,227 |
| `wire-harsh` | 1,350; 2,600; 1,450 | 1,282; 1,211; 1,192 | 1,229; 1,822; 1,190 | 1,267; 1,229; 1,202 |
| its download of 600 MB, in s | 28.4 | 18.8 | 11.8 | 12.3 |

Later, `273f7551` in turn with `93ed34e`, in the same way and with the same new seed for both. "Never" means that over 1% of the actions were not certified, in every phase.

| | Run 1 | Run 2 | Run 3 | `93ed34e` |
| --- | --- | --- | --- | --- |
| `wire-peak` | 1,231; 1,234 | 1,217; 1,194 | 1,232; 1,197 | never, with 149, 158 and 156 late ticks |
| `wire-harsh` | 1,237; 1,217; 1,206 | 1,238; 1,222; 1,211 | 1,268; 1,235; 1,199 | never, with 301, 236 and 228 |
| its download, in s | 12.5 | 12.1 | 12.4 | never, 121 and 115 |

Simulated, with the lab's model of these links, 64 nearly idle witnesses had no late tick in 202 with 21 dead, and none with 21 `usurp`, at 1% loss and at 5%: `hollowmere-lab leaders dead --at-random --loss-percent 5 --for-s 60 --seeds 911..913`.

## The question for many machines

Sixteen witnesses on one machine meet their limits. One machine cannot show whether 64 do: there all 63 peers' batches reach one thread and its sockets within a few milliseconds, through a real network card and with
the kernel's small default buffers, and with 16 dead nearly every link's every packet counts. That needs `full-internet` as it is written.

One run, of `d6542d4e`: 64 machines of 4 cores with IFMA, packets of 1,500 bytes, CUBIC, `rmem_max` 208 KiB. [The report](../bench/results/full-internet/2027-01-08-d6542d4.json) has the rest. The column of `93ed34e` is from other machines.

| | Limit | Wait p50; p99 | Tick p50; max | `93ed34e`: wait p50; p99 |
| --- | --- | --- | --- | --- |
| no loss | 1,250 | 1,052; **1,384** | 458; 471 | 1,049; 1,382 |
| 0.3% | 1,300 | 1,080; **1,625** | 467; 484 | 31,337; never |
| 0.3%, and 16 die | 1,600 | 1,070; 1,564 | 479; 522 | never |
| 1%, 16 dead | 1,450 | 1,085; **1,654** | 491; 516 | never |

**The collapse is gone, and three of the four limits are missed.** Every action was certified, and loss costs a tick at most 33 ms. The misses are outside the votes: 1% of the actions took a third tick, so they had missed their cut.
The busiest witness sent 157 to 171 Mbit/s on average, in bursts, through a tunnel that carries a few hundred. Its closing batch shares that queue with its players' updates, and parity makes it a fifth longer. That is inferred, since the links' metrics were not recorded.

One cause could be shown afterwards on the pretend network. The queue that the updates make in every tick counted as congestion, and in one of six timings it shrank the lane's window from 1 MB to 150 kB.
Now a link that uses little of its window heeds only a queue that outlasts a tick. What that gains on many machines has not been measured.

## Wrong guesses

- Each link was first called dead by its own silence. In a split both of a pair's links then died at different moments, the ends chose differently, and each closed the one that the other used. Now links are compared with each other.
- We trusted QUIC's probes to end a split soon. With a window full of lost packets they back off as TCP's do. [A second reader found that, and five more flaws](bugs/links-six-flaws.md).
- The lab's model first had three streams on every link. That changed the course of every simulation, and in one seed of `players-catch-up-slowly-at-two-gateways` players then waited 2,760 ms for one second, where 2,600 are allowed.
  Workloads without loss run on one stream again, exactly as before. The miss was not traced. It looks like [N79](bugs/N79-behind-after-a-halt-beside-the-dead.md), which is open.

## Left

- Followers fetch over TCP, which loss slows as it did the links.
- `--real-packets` caps only what a witness sends.
- The audit's relays cannot reset a QUIC connection as they did a TCP one. Their cuts with `reset` drop the datagrams instead, so one under 5 s now forces no new link.

## What the links cost

`examples/cost.rs` in `crates/network` times one witness's thread for 63 links, at twice the peak's bytes, with parity on. These are ms of processor a tick, in turn, on 7 cores of a busy virtual machine with loopback sockets.

| | Three runs | Wake-ups a tick |
| --- | --- | --- |
| A turn for every event | 120, 122, 120 | 560 |
| **A rest of 1 ms after a turn that received** | 110, 115, 111 | 205 |
| That, and acknowledgements held for 130 ms, to ride with the next vote | 128, 118, 126 | 500 |

We expected the third to save a third of the packets. It saved nothing, and a tenth of the messages had not arrived at the end. We did not find out why. It is in a97bcf88.
The rest of the profile is flat: half is the kernel, of which a third is waking the receiver on loopback, and no function of QUIC has over 2%. An eighth of the bytes still cost 70% of the time, so fewer messages gain more than cheaper bytes would.
