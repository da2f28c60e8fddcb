# Real packets for witnesses and players

**Decision.** A trial whose players share a witness's link gives each witness a network namespace, and the lab forwards every IP packet through one queue each way for that witness.
**Reason.** An overload feeds itself through the kernel's TCP: players' updates overflow the queue, and the witnesses' own windows yield. No model of whole messages showed that.
Each phase also reports its goodput, since the checker passed runs in which nearly every action was late.
**Cost.** Such trials need root or a user namespace, and about 7 µs of processor for each packet.

## The problem, and how we knew

At 6df7ebea a workload's `link_mbit_s` was a number in shared memory: when each queue would be empty. A bot's frame joined that queue when the bot had already read it,
so it never pushed back on the gateway, and nothing was ever dropped for it. `--real-packets` delayed and dropped the witnesses' datagrams inside each witness, and left the players on loopback.
A prototype in C and Python, with namespaces and one real queue, showed goodputs of 11, 7 and 339 where 3,000 actions a second were offered. It judged no promise, and injected no fault.

On many machines the same model ran on top of the real link, and gave the witness its backlog in place of the real one.

## Options

| | For | Against |
| --- | --- | --- |
| veth pairs with `tc netem` and `tbf` | all in the kernel | Our machines' kernel has no netem. A queue on the sender's own device also pushes back on its sockets, which a provider's does not. |
| Keep the model, and add drops | no root | TCP's windows, bursts and resends are the mechanism, and we would be testing our guess at them. |
| A TUN device for each namespace, and threads that forward | real TCP and QUIC; the queue is a few lines without I/O, and is tested in made-up time | two system calls and two copies for each packet |
| The same with TUN's segmentation offload | fewer calls in bulk transfers | A queue must drop single packets, and most updates are two or three packets. Not built. |

We took the third, and deleted the shared memory (the lab's `unsafe` block for it too) and the delay inside each witness.
The simulator keeps the model, so it cannot show this collapse.

Smaller choices:

- **The workload decides.** `link_mbit_s` and `lines` mean nothing true without real packets, so they imply them. Other workloads keep their modelled links, so that their figures stay comparable.
- **Observers bypass the queues.** A tick's time then says when the witnesses had agreed, and the wait says what players got.
- **A forwarder naps for 0.5 ms,** and is not woken by packets. A packet enters its receiver's queue by its due time, so a late forwarder drops nothing that a timely one would have kept.
- **CUBIC is set on the route,** since the machines default to BBR.
- **`shared_cores` pins.** Lowering the witnesses' priority in every trial would also protect the bots, but would change every earlier comparison. A phase in which the bots or the forwarders lagged is called `DISTORTED` instead.

## What it carries

All runs had 5 cores of a virtual Xeon of 32, whose other cores and hyperthreads were busy with compilers and tests. Trust tenfold differences.

`examples/packets.rs` saturates one forwarder with 32 TCP streams. In four spans of 2 s it delivered 143,500, 150,600, 149,900 and 150,200 packets for each second of processor, or 1.26 to 1.31 Gbit/s.
That includes the receiver's IP and TCP, which run inside the forwarder's `write`. The workloads below need 19,000 to 39,000 packets a second, and their forwarder took 0.15 to 0.27 cores when it was alone.

## The collapse, shown by the lab alone

The witnesses had no fix for overloads. Each first run is of an earlier build of the lab, and the first six had one forwarder, which napped for 0.25 ms. The last two had three, as now.

| Run | Goodput in the rush | Connections a second | In time afterwards | Wait normal after | Late ticks | Bots' lag, p99 ms | Packets forwarded late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [`box-overload-link`](../bench/results/box-overload-link/2027-01-10-5a57ce1.json) | 424 of 3,000 | 164 | 36% | never | 10 | 358 | 0.0% |
| [`box-overload-link`](../bench/results/box-overload-link/2027-01-10-48b90cf.json) | 145 of 3,000 | 314 | 38% | never | 1 | 184 | 0.0% |
| [`box-overload-link`](../bench/results/box-overload-link/2027-01-10-48b90cf-2.json) | 204 of 3,000 | 348 | 47% | never | 2 | 96 | 0.0% |
| [`box-overload-cores`](../bench/results/box-overload-cores/2027-01-10-5a57ce1.json) | 441 of 6,000 | 485 | 69% | 11 s | 0 | 196 | 5.5% |
| [`box-overload-cores`](../bench/results/box-overload-cores/2027-01-10-48b90cf.json) | 1,436 of 6,000 | 269 | 79% | 8 s | 0 | 252 | 8.7% |
| [`box-overload-cores`](../bench/results/box-overload-cores/2027-01-10-48b90cf-2.json) | 572 of 6,000 | 365 | 71% | 9 s | 0 | 428 | 9.2% |
| [`box-overload-link`](../bench/results/box-overload-link/2027-01-10-5af02f2.json) | 133 of 3,000 | 353 | 34% | never | 0 | 61 | 0.0% |
| [`box-overload-cores`](../bench/results/box-overload-cores/2027-01-10-5af02f2.json) | 617 of 6,000 | 351 | 72% | 9 s | 0 | 200 | 2.0% |

All other promises were kept in every run. The prototype's goodputs were lower (7 to 339, and 3 to 518), partly because it left out each phase's first 5 s, in which the world still copes.
On the narrow link the warm-up's 1,500 logins already overload it: 36 to 82% of its actions were in time.

The prototype's own tally of the first `box-overload-cores` run's records gave 49 actions and 523 connections a second from 11 to 28 s, and the report's series 48.5 and 523.1. Its whole rig, run once beside these, gave 64 and 575.
[`box-overload-crowd`](../bench/results/box-overload-crowd/2027-01-10-5af02f2.json) ran once: 5,134 of 8,500 in time, 238 connections a second, and a normal wait after 21 s.

## What failed, and wrong guesses

- A device's queue of 65,536 packets: the kernel refuses that length. It holds 30,000, which is 200 ms of one forwarder's work.
- **Wrong guess: size the forwarders by the mean.** One thread used a quarter of a core in `box-overload-cores`, and was still up to 64 ms behind. With no cap on the links, a tick's 7,000 packets leave at once.
  There is now one forwarder for each 2 cores, with naps twice as long. In the measured phases that cut the late packets from up to 9% to 2%, for 0.05 cores more.
- The first change to stop the second cap on many machines also took the link's rate from the cheat `flood`, which would have sent less. A cheat now gets the workload's whole network.
