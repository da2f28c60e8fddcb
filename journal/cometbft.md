# The CometBFT baseline

**Question.** Would an engine off the shelf have done? [bench/cometbft](../bench/cometbft) gives CometBFT v0.40.1 the same job: signed actions of 120 bytes,
open loop, 200 ms round trips, and a wait that ends when a quorum has signed the *result*.

**Answer so far.** With 4 validators at 30,000 actions/s, its best run had a wait of 1.44 s at the median and 1.85 s at p99. With 64 on one machine, the best p99 was 2.86 s at
500/s, and 8.6 s at 7,500/s. **All runs shared their machine with heavy builds, and those with 64 validators are worse than CometBFT deserves.** An earlier study with one
machine for each of 64 validators got 2.07 s at 500/s, 2.95 s at 5,000/s and 9.0 s at 15,000/s. Compare with those, or repeat these on a quiet machine.

Most of the gap is structure, not speed. A block carries the previous block's state hash, so an action waits for the next block to start, for that block, and
for one more. Even with 4 validators, 2,000 actions/s, no pause between blocks and free syncs, a block took 0.46 s and p99 was 1.55 s.

## Side by side on a quiet machine

Later the two took turns on one machine of 32 cores (AMD EPYC, no IFMA) that ran nothing else, with 64 members each. Wait p99 in seconds, [three runs each](../bench/results/box-steps/beside-cometbft.json):

| Actions a second | Hollowmere | CometBFT |
| --- | --- | --- |
| 500 | 1.19, 1.18, 1.19 | 8.05, 3.37, 5.10 |
| 2,000 | 1.21, 1.24, 1.20 | 3.34, 3.36, 3.40 |
| 5,000 | 1.22, 1.26, 1.25 | never, in all three: 2 to 45% were not certified |

So quiet did not help it. It used 20 to 25 cores, and at 500/s the full mesh, its best setting on the first machine, was probably the wrong one here. The study with a machine for each validator remains the fairest to it.

## Tuning

Gossip and flush pauses are 10 ms, packets 32 KiB, rates 100 MiB/s and blocks up to 8 MiB. Indexer, RPC and peer exchange are off. The mempool is the application's own, sent every
50 ms and passed on for at most two hops, which that study found better than flooding. `timeout_commit` is set after each block to what is left of 600 ms, or to nothing.

**In CometBFT's favour:** its state is one array with a nearly free hash; it has no players' connections, receipts, scenes or proofs; the load is made inside the validator;
signatures are not checked again in a block, and with 8 peers some validators never check a given action. **Against it:** Go's batch check of signatures is slower than ours, and 64 validators
share 32 cores; the delay is added by TCP relays that use those cores too; its libp2p transport was not tried.

## Every run

30 s each after 8 s of warm-up, on a new chain, on one shared machine of 32 cores. Times are in seconds. "Never" means not certified by the end of the drain, 4 to 15 s later. The last column is the machine's load average
just before the run, which includes the run before it.

| validators | peers | pace, ms | offered /s | data on | committed /s | block interval | wait p50 | wait p99 | cores used | load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 3 | none | 2,000 | disk | 2,015 | 0.46 | 1.30 | 1.58 | 0.6 | 34 |
| 4 | 3 | none | 2,000 | memory | 2,017 | 0.46 | 1.28 | 1.55 | 0.5 | 209 |
| 4 | 3 | 600 | 2,000 | disk | 2,017 | 0.60 | 1.40 | 1.75 | 0.6 | 23 |
| 4 | 3 | none | 10,000 | disk | 10,020 | 0.49 | 1.36 | 1.71 | 1.6 | 34 |
| 4 | 3 | 600 | 10,000 | disk | 9,956 | 0.60 | 1.44 | 1.93 | 1.6 | 34 |
| 4 | 3 | none | 30,000 | disk | 30,493 | 0.53 | 1.44 | 1.85 | 3.8 | 62 |
| 4 | 3 | none | 30,000 | disk | 29,918 | 1.43 | 4.33 | 6.45 | 3.2 | 88 |
| 4 | 3 | none | 30,000 | memory | 26,864 | 1.88 | 4.82 | never | 2.9 | 265 |
| 4 | 3 | 600 | 30,000 | disk | 29,727 | 0.61 | 1.54 | 2.04 | 3.9 | 113 |
| 4 | 3 | 600 | 30,000 | disk | 27,428 | 1.50 | 4.47 | 7.08 | 3.2 | 99 |
| 64 | 16 | 600 | 500 | disk | 499 | 0.97 | 2.67 | 3.40 | 12.2 | 102 |
| 64 | 63 | none | 500 | disk | 487 | 1.41 | 3.97 | 5.99 | 17.7 | 95 |
| 64 | 63 | 600 | 500 | disk | 496 | 0.81 | 2.24 | 2.86 | 22.9 | 81 |
| 64 | 63 | 600 | 500 | disk | 514 | 1.61 | 4.32 | 6.43 | 15 | 39 |
| 64 | 63 | 600 | 500 | memory | 503 | 1.04 | 2.89 | 4.08 | 18.6 | 140 |
| 64 | 16 | 600 | 2,000 | disk | 1,970 | 0.97 | 2.65 | 3.24 | 16.9 | 106 |
| 64 | 16 | 600 | 2,000 | disk | 2,016 | 1.15 | 3.17 | 4.55 | 14.8 | 38 |
| 64 | 16 | 600 | 2,000 | memory | 2,013 | 0.94 | 2.67 | 3.47 | 15.8 | 131 |
| 64 | 63 | 600 | 2,000 | disk | 1,372 | 3.12 | 18.74 | never | 20.3 | 77 |
| 64 | 16 | 600 | 5,000 | disk | 2,637 | 7.44 | never | never | 16 | 91 |
| 64 | 16 | 600 | 5,000 | memory | 3,903 | 1.72 | 4.44 | never | 19.2 | 193 |
| 64 | 8 | 600 | 7,500 | disk | 7,613 | 1.58 | 4.66 | 10.61 | 17.1 | 92 |
| 64 | 8 | 600 | 7,500 | disk | 0 | stalled | never | never | 9.9 | 118 |
| 64 | 8 | 600 | 7,500 | memory | 7,619 | 1.36 | 4.15 | 8.64 | 18.9 | 193 |
| 64 | 16 | 600 | 7,500 | disk | 589 | stalled | never | never | 24.5 | 9 |
| 64 | 16 | 600 | 7,500 | disk | 40 | stalled | never | never | 11 | 64 |

## Wrong guesses

- **That lower priority for the builds would keep the machine quiet enough.** It did not: the scheduler shared the cores between terminal sessions first. The same settings gave
  a p99 of 1.85 s and of 6.45 s a quarter of an hour apart.
- **That the shared disk's syncs were the cause.** With the data in memory (`-in-memory`), the runs were no steadier, and one was the worst of its kind. So it was most likely the processor.
- **That dropping the pause would help a lot.** With 4 validators it gains about 0.2 s at p99, since a block takes 0.46 to 0.53 s anyway. With 64, a block already takes longer than 600 ms.
