# Where the seconds go before a witness signs again

**Decision.** A checkpoint is due after 20 to 50 ticks as before, and also once the ticks since the last one have taken 4 s to execute on this machine, or 1 s for each GB of state if that is more.
**Reason.** A restart's allowance is in seconds, and its replay was bounded only in ticks. Fifty ticks of the peak are 3 s on the recommended machine, and 14 s on a slow one.
**The price** is more checkpoints on a machine that is slow or overloaded already. One that is catching up writes no more than before.
**What it does not solve:** signing within 10 s of a pause of a minute. That time is nearly all execution, and it is **still missed**. None of the three runs was repeated on real machines.

## After a loss of power

Witness 10 of `mid-heal-power` at 9ac86a5 signed after 20.9 s, where 20 s are allowed. Its log and its stages give this.

| | Seconds | A quick witness of the same run |
| --- | --- | --- |
| The process starts | 0.3 | 0.1 |
| Loading 3 million entities | 7.4 | 3.6 |
| Replaying ticks 1 to 42, of which 25 were busy. It had finished no checkpoint yet. | 7.1 | 2.1 |
| The empty ticks of the halt | 0.2 | 0.1 |
| The 22 ticks that the others had certified meanwhile | 5.7 | none |

The executor hardly ever waited, so neither the fetch nor the roll call cost any time. A busy tick took this machine about 280 ms, and the quick one about 75 ms.
At that speed each second of loading or replaying brings nearly one more, for the ticks that pass meanwhile. And the run was lucky: the power could have failed 50 busy ticks after a checkpoint, not 25.

The missing invariant is that **a replay is bounded in this machine's time**. The bound is two fifths of the allowance. A state of 20 GB meets it only with ticks of over 400 ms, and one of 4 GB with ticks of over 80 ms.

We simulated four machines that take about 290 ms for a tick, with at most 50 ticks between checkpoints and an allowance of 10 s. They lose power for 1 s. There is one run for each seed, with the rule off and on.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| The last witness signs again, s: before | 9.9 | **13.6** | 6.0 | **12.4** | **16.3** | 8.6 |
| after | 3.2 | 4.5 | 3.3 | 4.6 | 4.8 | 3.4 |
| Late ticks: before | 0 | 5 | 0 | 3 | 2 | 0 |
| after | 0 | 0 | 0 | 0 | 0 | 0 |

Seed 2 is frozen as `slow-machines-replay-a-long-interval`. Our first draft of that workload had a cap that took its machines 2 s to execute. It gave the same gain, from 5.9 to 14.0 s down to 3.2 to 4.8 s,
but the players' backlog then made 3 ticks late in the six runs, against 49 before.

The simulator charges nothing for loading, and no processor time for a checkpoint. On witness 10's machine, a replay of 4 s and the ticks that pass while a checkpoint is written leave little of the 20 s, so it may still miss.

For the price we ran `bench ticks` with 4 GB for 120 ticks, once for each interval, at a load average of over 150. With a checkpoint every 50 ticks it finished two, and used 368 ms of processor time and wrote 4.2 MB a tick, bots included.
Asked for one every 15 ticks it finished four, since only one runs at a time, with 390 ms and 9.3 MB. The effect on an overload such as `mid-step` was not measured.

## After a pause

The logs of `mid-catch-up` and `mid-catch-up-full` were not kept, so we simulated the first at 1:100, with seven witnesses.

| After a pause of 60 s | Signing again, s | Ticks gained |
| --- | --- | --- |
| Simulated, with work that costs next to nothing | 1.6 | 103 |
| Simulated at the peak's costs | 12.8 | 122 |
| Real machines at the peak | 10.3 | 117 |
| Real machines with full ticks | 22.6 | 138 |

So the links, the first reports and the first fetch take about 1.6 s, which are round trips. If that holds on real machines, the rest is 74 ms a tick at the peak and 152 ms for a full one.
[Executing alone](../bench/state.md) takes 59 to 66 ms at the peak. We found no wait to remove. To sign in 10 s, a tick must take at most 72 ms.

| Option | Verdict |
| --- | --- |
| No checkpoint while catching up | Not built. It saves about 0.8 s of the 41 s of four cores, and the pages would be spilled instead. |
| Do not check the live lanes while far behind | Not built. At [4% of the cores](replay.md) it might just close the gap at the peak, and not with full ticks. |
| Fetch the difference of the states | Not as the download is now. It [took 9 s](replay.md) for 82 ticks of the peak, the ticks that pass meanwhile must still be executed, and it leaves a hole in history. |
| Hash once for several ticks | Not built. At an estimated 40% of execution it would meet the peak with room to spare, and full ticks would still take 13 s or more. It gives up comparing each tick. |

A witness whose replay would take over 12 s [now downloads](bugs/T8-slow-recoveries.md) all the same.
Only a download that uses all cores and the whole link could meet the allowance with full ticks, and nobody has measured how large their difference is.

The simulation showed one more thing. For 2.8 s after its first contact, the woken witness still counted as keeping up, although it was 100 ticks behind, because a replica gets 2 s to reach a tick that it has learned of.
It attested no tick in that time, and what it could show was certified, but old.

## On real machines again

`mid-heal-power` passed at df7032f, where all 13 witnesses signed again within 4.1 s. That run had no slow host, so it does not show that the fix would have saved the one that failed.
