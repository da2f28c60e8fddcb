# Judging on many machines

**Decision.** The ticks are dealt out among the witnesses' hosts. Each host fetches and checks its share once, and gives each bots' machine only the certificates and its own citizens' receipts.
**Reason.** Each bots' machine fetched and checked the whole history, so judging cost the history's size times the number of machines, and took longer than the trial.
**Cost.** Each host listens on one more TCP port. A tick's bytes are checked by one process of the lab, and no longer by twenty.

## The problem, and the roofline

The one run of `share-steps` was never judged: three minutes after its end, its 20 bots' machines were still fetching. It schedules 18.9 million actions, and history takes about 146 bytes for each.

| For `share-steps` | Every machine fetches all | What is needed |
| --- | --- | --- |
| History out of the witnesses | 20 × 2.8 GB | 2.8 GB |
| Time for that, at the 41 MB/s that each of 16 gateways allows | 84 s | 4.2 s |
| Into one bots' machine | 2.8 GB: 22 s at 1 Gbit/s | 0.95 million receipts of about 30 bytes: 28 MB, 0.2 s |
| Actions that one machine decodes and hashes | 18.9 million | 1.2 million, on a host |

An audit reads two things from a tick: its header, and the receipts of citizens who logged on there. But it must have *all* of those, to catch an action that applied and was never sent, or applied twice.

## Options

| | Why not |
| --- | --- |
| Proofs of ranges of receipts, from the witnesses | A machine's citizens are every twentieth, not a range, and changing that would change what every seed plays. Each witness would also rebuild every old tick's tree. |
| Digests of each troupe's receipts, compared when gathering | A mismatch names no action. Hostile actions apply without anybody being told, so the digests differ in true runs. |
| Gather the bots' full records, and judge in one place | About a gigabyte to copy, and one machine does all the work. |
| The bots' machines deal the ticks among themselves | They do not know each other's addresses, so every script would need a new list. |
| **The hosts deal them** | Chosen. Their addresses are known, they linger anyway, their cores are idle by then, and their own witness is on loopback, with no loss and no distance. |

Only the last was built. A host asks its own witness first, and after 3 s without progress all of them. A bots' machine asks the next host if one does not answer. It verifies each certificate and the chain again.
`Audit` is unchanged but for the type of its receipts, and a trial on one machine goes through the same extracts.

## Measured

`prepare`, `host` and `play` on 5 cores of one busy machine: 4 witnesses, 20 bots' machines, 5,000 bots, and 912,000 actions in 81 s ([the workload](../bench/workloads/judging.toml)).
All figures run from 0.3 s after the last phase until the last `play` has ended, so they include about 2 s of drain.

| Build, in the order of the runs | Wall time, s | Processor s: bots' machines | hosts | witnesses | Bytes moved, MB |
| --- | --- | --- | --- | --- | --- |
| 6df7ebea, which failed (see below) | 46.9 | 67.3 | 1.9 | 47.8 | 1,885 |
| extracts | 4.9 | 12.0 | 2.6 | 2.5 | 161 |
| 6df7ebea | 19.2 | 55.8 | 0.3 | 29.3 | 2,108 |
| extracts | 5.1 | 12.4 | 2.7 | 2.6 | 157 |
| 6df7ebea | 20.2 | 59.4 | 0.4 | 30.7 | 2,110 |
| extracts | 4.9 | 12.0 | 2.4 | 2.4 | 155 |

The first run was also starved by other programs, and the first with extracts lacked the repeated question below. Here all 20 machines share 5 cores and one address, so the wall times show the total work, and not a cluster's.

`a_bots_machine_catches_falsified_records_with_only_its_own_receipts` doctors a real run's records, beside a dead witness and then a dead host. Every false outcome and every hidden action is counted, and false state hashes are caught.

## What that means for `share-steps`

This is an estimate. It has not been run on many machines.

| Step | From the runs above | For `share-steps` |
| --- | --- | --- |
| The busiest host has 19 ticks at 190,000 a second | | 2.2 million actions |
| It fetches them from its witness | 146 bytes each, at 41 MB/s | 8 s |
| It checks them, and answers 20 machines | 3 µs for each | 7 s on one core, partly meanwhile |
| A bots' machine reads and judges its 0.95 million actions | under 14 µs for each | 13 s on one core, of its 4 |

That is about 30 s if nothing overlaps, against at least 84 s before. The drain comes on top, as it always did: 2 s, or up to 66 s if an overload left actions without a fate.
Ticks of 17 MB were not tried, where these had 1 MB. A host whose witness is down fetches over the long links, and will be the slowest.

## What failed

In the first run of 6df7ebea, the machine with the observers came last. The other 19 had used up the gateways' budget for history, it was refused the newest certificate, and the run could not be judged. That question is now repeated for up to 30 s.
