# A transport that loss does not slow

**Decision.** Links between witnesses are QUIC (`quinn-proto`), with a congestion window of our own that rests wide open, three streams, and Reed-Solomon parity below QUIC.
TCP with Linux's defaults could not carry one lane at 0.3% loss, and the world stopped. The window alone ends that collapse, but leaves 1% of the batches a round trip late.
Parity removes that tail for 13 to 25% more bytes at 0.3% loss, where repeating every packet costs 100%. [docs/network.md](../docs/network.md) describes what ships.

## The problem

Every run on many machines had packets of 60,000 bytes, BBR and no loss, and the lab imitated loss above the socket, so no congestion control ever saw it. On 64 machines with packets of 1,500 bytes, CUBIC and 0.3% loss,
`93ed34e` never certified half of the peak's actions, and 209 of 385 ticks were late. At that loss and 200 ms a CUBIC flow carries about 1.3 Mbit/s. The busiest lane needs 2.2, and votes waited in the same queue.

## The question for many machines

Sixteen witnesses on one machine meet their limits. One machine cannot show whether 64 do: there all 63 peers' batches reach one thread and its sockets within a few milliseconds, through a real network card and with
the kernel's small default buffers, and with 16 dead nearly every link's every packet counts. That needs `full-internet` as it is written.
