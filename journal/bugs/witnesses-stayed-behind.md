# Witnesses stayed behind at the record's load

**Partly fixed.** Two causes were reproduced in simulated time, and are gone. No run at that load has followed, so nobody knows that they were the only ones. Found by the runs on 64 machines.

**How it showed.** A killed witness never signed again in three of four runs of `full-record`. In [the record night](../record-night.md), one was 74 s behind at the median and 86 s at worst, with most of its cores idle.

**First cause: old ticks came at the world's own pace.** The pieces of a tick that was over 120 ticks old, which is 72 s, all stayed with one peer. One of 64 witnesses grants 8 requests a second, and such a tick has over 50 pieces.
Answers that take 3 s also shrink the window for all peers. Younger ticks had the opposite fault. At that load they leave the logs after about ten ticks, and each of 43 peers then unpacked the whole tick for one piece of it.

**Fix.** A tick is old after 128 MiB too. A peer that has unpacked it is preferred for a second's worth of pieces, which is eight among 63 peers, and only eightfold, where it was 72-fold.

| 30 ticks of 120,000 actions from 63 peers, 830 Mbit/s, simulated | Times the world's pace: before | after | Peers that unpack a tick: before | after |
| --- | ---: | ---: | ---: | ---: |
| at least 30 ticks old | 4.11 | 3.66 | 43.3 | 8.0 |
| at least 130 | 1.03 | 3.66 | 2.3 | 8.0 |
| the same, and a third withhold pieces | 0.75 | 2.83 | 3.2 | 8.8 |

**Cost.** The first row is slower, in a model that charges nothing for unpacking. A very old heavy tick is unpacked up to 8 times in place of 2, also for a reader of history who has 63 sources.

| Also tried: preferred | Pace | Peers | Pace beside withholders |
| --- | ---: | ---: | ---: |
| eightfold, for any number of pieces | 2.56, which failed `the_heaviest_loads_come_faster_…` | 6.8 | 2.09 |
| fourfold, for any number | 3.78 | 13.2 | 1.83 |
| eightfold, for six pieces | 3.95 | 10.0 | 2.35 |
| eightfold, for eight among any number of peers | 3.66, but six peers unpacked more than `a_reader_of_old_ticks_…` allows | 8.0 | 2.83 |
| 72-fold, for eight | 3.70 | 8.0 | 1.97 |

**Second cause: a download's copy of history began anew for ever,** if its first record took over 4 s, as such a tick's did. [That entry](downloads-stalled-on-full-cores.md) has the fix.

## Checks that a quorum has made

A witness that was left behind checked every signature that was pushed to it, in small pools, which is a third of a witness's work.

| Option | |
| --- | --- |
| Drop those batches | Not built. Each action would cross the link twice, so a witness whose link is over half full could never catch up |
| **Let them wait 1.2 s, and hold unchecked those that a final cut names** | A batch's name covers its signatures, and history is trusted on the same grounds |

**Cost.** Such a witness casts hardly any ordering vote until it has drawn level or the world has stood still for 2.5 s. It claims a batch up to 1.2 s before it can serve it. The gain was not measured.

## A witness that cannot

`status` has a line `behind` once a replay has not gained in 30 s, or a download in 60 s. It says for how much of that time the witness executed, and so whether cores or ticks are short.

## What remains

- [`record-returns`](../../bench/workloads/record-returns.toml) pauses, kills and wipes the real witness among phantoms. It has not run.
  A small one ran once, before these fixes, with 16 seats and 28,000 actions a second on a machine with a load of over 150. It missed all three allowances, and the phantoms' own ticks were late, so it shows only that the trial works.
- By reading, a wiped witness may still not finish at that load. Peers keep a snapshot for 7 ticks, and a pin ends once it holds 256 MiB of replaced entities, which we estimate at 10 to 20 s.
  Each new snapshot takes another pass over all 10,700 blocks, on one thread, before any page. The download's log has `rounds` and `blocks_left`, and a peer logs the end of a pin at the level `debug`.
- A wiped witness fills its history's hole from the start, beside its download and its replay.

**Tests.** `the_heaviest_ticks_gain_on_the_world_and_come_from_few_peers_each_once_they_have_left_the_logs` in `crates/history/tests/history/pieces.rs` gave the table, and failed without the fix.
`a_witness_that_is_left_behind_checks_only_the_batches_that_no_final_cut_names`, `a_witness_that_is_behind_lets_every_batch_wait_for_its_cut` and `a_witness_that_stays_behind_says_so` call new functions, so they could not be run without the change.

## The first runs of `record-returns`

At 739da85c, the wiped witness's download alone took 199, 196 and 209 s, where it must sign after 188 s (`vcpu_wait_s` 20, 7 and 9). Each took eight rounds, and its peers dropped a pinned snapshot about 35 times. That fits the suspect, and does not prove it.
Our limit of 620 s ended all three runs while they were being judged, so the other two recoveries and the promises are not known.
