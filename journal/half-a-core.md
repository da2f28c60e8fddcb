# Half a core for each witness

**Problem.** `box-peak` puts 64 witnesses on 32 cores, and its wait p99 was 1,498 ms against a limit of 1,300. A witness used only 190 of its 300 ms a tick,
so it was not the amount of work. We sorted a profile's samples by kind, and by the time since the last boundary:

| Work | ms a tick | When it ran |
| --- | --- | --- |
| executing | 45 | from 130 to 370 ms, where 90 ms would do |
| checking signatures | 42 | a third of it from 200 to 300 ms |
| freeing the state of 16 ticks ago | 11 | from 50 to 300 ms |
| links and the runtime | 40 | all along |

Execution yields to voting, so it also yielded to all else. Work that nobody was waiting for pushed it 130 ms past its place, and the previews with it.

## Steps

`box-peak` cut to 40 s (`bench/results/box-peak-short`), one run each. Four of the cores had other work, and **the noise is as large as most differences**.

| What | Executed at, p50 | Tick p50 | Wait p99 | Kept |
| --- | --- | --- | --- | --- |
| before (60 s; a first run had a wait p99 of 2,557) | 368 | 621 | 1,557 | |
| checks wait up to 135 ms for company; old states are freed on idle cores (`af0613b`) | 245 | 491 | 1,323 | yes |
| and link-time optimisation | 265 | 508 | 1,361 | no |
| and huge pages, which the trial had turned off (two runs) | 236, 255 | 492, 502 | 1,264, 1,335 | yes |
| or, instead of huge pages, an allocator that returns memory after 20 s | 305 | 552 | 1,408 | no |
| huge pages and long scheduler slices for execution | 243 | 493 | 1,307 | no |
| huge pages and `SCHED_IDLE` for execution | 269 | 514 | 1,305 | no |

With other work in the background, 602b4d1 also had a run of 1,657. On a quiet machine the whole workload gave **1,251, 1,263 and 1,272 ms**, and 1,679 in a run that came straight after a large build.

The settings were tried on top of `04d1f6b`, whose name their reports carry.

We defer the checks and do not lower their priority, since a vote may come to need one, and a thread cannot take its niceness back. The leader never defers.

## A processor without IFMA

On a second machine (AMD EPYC, AVX2 only) the baseline and the new code both collapsed. We had put that down to slower cores. A profile showed over a third of
the machine in the signature library's plain fallback. Commonware's older Ed25519 has AVX2 code and can reuse a key's point, so batches now go to it there (`57a0936`).
Our research had found such a cache not worth having, which is true only with IFMA. The price is a second library that decides validity: both follow ZIP-215, and every outside vector is put to both.

| `box-peak` there, in turn with the baseline | Wait p99, ms | Late ticks |
| --- | --- | --- |
| baseline, six runs | 20,531 and worse | 127 to 180 |
| `9df388d`, with the steps above | 39,111; 22,865; 18,589 | 88; 80; 72 |
| `53b5f16`, with the second library | 10,857; **1,505**; 3,954 | 0; 0; 1 |

The three differ as the time that the host took from the machine did (66, 2 and 15 s). It keeps up, with nothing to spare, and misses the limit.

### A second look

A profile taken there has 31% of the machine in Ed25519, a third of that in one square root for each signature. The rest is flat, and 85% of the machine is busy at best.
Two small things stood out. The allocator gave memory back after a second and the kernel cleared it again (9 ms a tick here, and up to 5.5% of the machine there). And with ticks of 0.8 s
the wait was 2.9 s, because 8 threads of *bots* had to share cores with 64 witnesses and left updates unread for seconds.

| `box-peak` cut to 45 s, in turn ([all runs](../bench/results/box-peak-short/without-ifma.json)) | Wait p99, ms | Cores, busiest witness |
| --- | --- | --- |
| `3de5608` | 17,290; 9,446; 2,930 | 0.48; 0.47; 0.46 |
| the same, never giving memory back | 6,153; 1,503; 18,788 (the host took 430 s) | 0.45; 0.45; 0.41 |
| `a49bda7` | 29,675; 14,491; 1,543 | 0.49; 0.43; 0.46 |
| memory kept for 30 s, single checks with AVX2 (`c6979cd`), and 26 threads of bots (`fe903d0`) | 3,446; 1,721; 3,706 | 0.43; 0.45; 0.43 |

We kept all three. The ranges overlap, so this shows no more than that the collapses are shallower, and **part of that is the tester's and not the witness's**. The limit is still missed there.
Keeping memory costs a witness about 100 MB, and the project its only `unsafe` line.

## Not built

- **Checking each lane on fewer witnesses.** With 43 checkers any quorum holds an honest one, which saves a third. With 22 and their word passed on beside the proposal, it saves half and costs no hop.
  But today it takes 43 cheats to forge a player's action, and then it would take 22. The measure also forbids witnesses to share checks.
- **Sending each signature's x-coordinate along**, so that a witness checks the square root instead of taking it. That is a tenth of the machine, for 32 bytes an action. Neither library can build a point
  from its coordinates, and we will not write curve arithmetic.

## Wrong guesses

- That the syncs were the 37 ms by which votes are late. They take 1 to 12 ms, and neither scheduler setting moved it. We do not know where the rest goes.
- That huge pages would take half the machine. A witness grew from about 600 to 675 MB.

## The margin is gone

After a round of fixes, `box-peak` gave 1,290, 1,298, 1,316 and 1,327 ms, where it had given 1,251 to 1,288. **Two more runs gave 1,833 and 1,965.** We first blamed files that were being deleted,
but the second had a quiet machine, and `a8f428e` gave 1,245 just before it. In both, from about tick 65 on, the stages that wait for a sync stalled by hundreds of ms; in the second the processor had a quarter to spare. So we suspect the one disk.
In the other runs the bottleneck is still the processor: the machine is three quarters busy on average, and all 64 check the closing batches and execute at the same moments.

Two of the fixes add work to every tick. A tick is now [shown only once its record is synced](showing.md), which is one more large write for each of 64 witnesses on one disk, and each runs [the network library twice](links.md).
Both mend audit findings, so both stay. We suspected them, and then looked (wait p99, in ms):

| Try | Machine | Result |
| --- | --- | --- |
| The code before those fixes and after, in turn | Intel | 2,179 before (`a8f428e`), 1,736 after (`3a4dc7d`). So the old code has bad runs too |
| Spread the witnesses' sealing of archives over time | Intel | 1,641. Not kept |
| As it is (`eba4952`) | AMD with IFMA, 1 to 22% of it taken by its host | 1,382 and 1,455; under the profiler 1,887 and 1,965 |
| An upper bound: no archives and no checkpoints, which leaves 160 MB/s | the same | 1,409 and 1,336 |
| All files in memory | the same | 1,827, spent on faulting in fresh pages |

64 witnesses write 350 to 380 MB/s between them: each has 1.9 MB/s of checkpoints, 1.3 of archives, 1.2 of history and 1.2 of lanes. The one virtual disk sustains about 380 once its first 20 GB are written,
and that makes the bad runs. But without half of that writing the limit is still missed, by the processor, and its profile is flat: the kernel has 24% of the machine and the state 12%.
The bots' own reading lags by 100 to 140 ms at p99. We found nothing to remove, and neither bottleneck exists when each witness has a machine.
At `40e2976`, with none of this changed, three runs on an Intel machine gave 1,282, 1,258 and 2,042.

With the same change, a restart in `box-outage` takes up to 7.7 to 9.0 s of its 10.25, where it took 6.9.
