# The simulator

## The problem

The faults that matter overlap: a disk fills while a peer asks for history, the power fails between showing a tick and
writing it down. A trial with real processes takes a minute and a quiet machine, and cannot be repeated. We needed
thousands of such runs, each repeatable, of the code that ships. [docs/internals/lab.md](../docs/internals/lab.md) says how to use it, and
[simulator-bugs.md](simulator-bugs.md) what it found.

## Decisions

**Commonware's deterministic runtime, with a process of our own on top.** That runtime has one storage for everybody,
and crashes only as a whole. `sim::process` gives each life of a witness its own drive, and a gate before every task's poll, which
is how a pause and a kill work. Delay, partitions, clocks, slow and full disks, divergence and cheats come from the very wrappers that trials use.

**A drive is two images of each file**, what it holds and what was synced, sharing 4 KiB sectors. A sync, a copy for a rollback and
64 copies of the first state then cost a list of pointers. A loss of power keeps any mix of old, new and torn sectors, which is what the runtime's
contract allows and more than trials do, where unsynced writes just vanish. A sync that nobody waits for saves nothing.

**Crashes have a fuse.** A crash at a random time nearly always finds a witness idle, since its writes take a few milliseconds of each tick.
So three in four wait, at most 400 ms, and strike at the witness's *n*th next write or sync.

**Real signatures.** BLS is about 60% of a small seed's time. Remembering verdicts across witnesses would about halve the cost, but would put a
way around verification into the crate that ships. Cores were easier to find, until CI ran out of them: [verdicts are now shared](test-suite.md#cheaper-simulations).

**A seed is a workload file.** `sim --seeds N` prints it, so it can be edited, or run as a trial. The pace of disks, the fuses, twins, and
each life's own pace of checkpoints and pruning are in its `[simulator]` table.

**Seeds became harsher twice.** With one to six faults, the first version found a bug in about one seed of 700, and soon none. A *hail* of 8 to 24 short
faults, in every third seed, found the worst one. And since most of a stormy seed lies inside somebody's allowance, where no tick counts as late, half
now end with an *aftershock*: the leader and a third die the moment that all count as healthy.

## Ten thousand seeds

At 4d310d7, **all of the 10,120 seeds 920000..930120 pass** ([summary](../bench/results/sim/2027-01-01-4d310d7.json)), 203 of them with 64 witnesses. That is 105 simulated hours, 673,000 ticks and 23 million
audited signatures. The known misses: slow links made ticks late in 87 seeds, and four or more faulty leaders in a row in 1. In 85 a witness that had lost its disk voted twice unnoticed.

These seeds were not new to that commit: it mends the one of them that failed at fcacf59. The 10,080 before, at 5eb104f, had one failure too. **So expect about one in the next 10,000.** Both were late ticks, and no wrong answer.

After the changes to links, showing and overload, **10,200 new seeds passed at the first try** (`337a70f`, [summary](../bench/results/sim/2027-01-01-337a70f.json)), then 1,000 more at `80d04f2`, 1,800 at `3a4dc7d` and 1,000 at `40e2976`.

The first run was of seeds 0 to 9,999, at bc0a32a ([summary](../bench/results/sim/2027-01-01-bc0a32a.json)): **9,993 pass and 7 fail**. Of the 200 with 64
witnesses, 196 pass. All seven fail on time alone, and are listed in [simulator-bugs.md](simulator-bugs.md). None broke any of the other five promises.

That is 104 simulated hours, 671,000 ticks, 79,000 faults and 22 million audited signatures, in 7.9 core hours: 2.8 s a seed, and about 30 s with 64 witnesses.
The known misses: slow links made ticks late in 151 seeds, and four or more faulty leaders in a row in 3. In 46 seeds a witness that had lost
its disk voted twice unnoticed, which the threat model counts among the 21; no attestation was ever contradicted.

## Checks that looked away

**A forged snapshot went unnoticed**, as [a planted bug](planted-bugs.md) showed. We blamed the seeds, but mostly a check was missing: a witness that takes in a false state
diverges at the next tick and repairs itself, and nobody asked why. Now a seed fails if a witness diverges that no fault made miscalculate. Forgeries were rare too, since a download rests
a peer after its first lie. So every other cheat now lists the blocks truly and forges the first, and a second ambush has a block for each peer. Of the 48 ambushes with
7 to 10 witnesses in the first 1,000 seeds, 11 catch the bug, and 7 did before the cheats' change.

**The check that a shown tick is synced** could fail, but was lenient. It looked only at the newest tick, passed whenever the tick before was missing too, and was off for everybody
if one disk rotted. Now it looks at every shown tick, in the log or the archive, on each disk that has not rotted. It still looks only every 50 ms.
Its exemption for what a killed process wrote is sound: a real start syncs the log's files before it reads them, and the exemption covers only what the process found at its start.

The stricter check found **a real bug** in seed 749. A witness downloaded tick 11, lost power and then showed tick 11, whose record was a hole in its history, against
[docs/reference/history.md](../docs/reference/history.md). The tick was true and the peers had it. A start now shows its state's tick only if that is the newest in its history.

**The `restart` fuzzer's forged checksums** did not fit the logs of lanes and promises, which also cover an entry's place, and in the lanes a secret. A test now compares them with what a witness writes.
That alone found nothing in 3,000 runs. Once each edit picked an entry, about 1,000 runs found **a real bug** twice: a false offset in the journal of votes, under a good checksum, asked for
petabytes and aborted every start. Such an entry is now skipped, like a damaged one. 3,700 more runs found nothing, nor did a minute of each other fuzzer.

After all this, the 966 seeds up to 1,000 with at most 16 witnesses pass, and so do eight with 64. The ten thousand above ran with the older checks.

## What work costs

Ten thousand seeds had passed while real players took 44 s to come back from a halt of 20 s. Serving them cost nothing here, and no seed asked whether they were back.
Now [`costs.rs`](../crates/lab/src/sim/costs.rs) charges simulated time to four queues on each machine, and [a seed fails](../docs/internals/lab.md#the-simulator) if its players are not back 10 s after a heal.

| Charge | Time | From |
| --- | --- | --- |
| executing a unit of work | 3.5 µs | 4 cores took 2.7 µs at the peak, 3.3 µs at twice and about 4.8 µs at three times the peak |
| a signature in a lane, on the same queue | 1.5 µs | [5.9 µs](signatures.md), on 4 cores |
| a frame to a player | 12 µs | [24 µs](crowds.md), on 2 cores |
| an update that shares its packet with the next | 6 µs | [half of a frame](catching-up.md) |
| a frame from a player; a new connection | 8 µs; 100 µs | estimates |
| a byte to a player | 8 ns | 1 Gbit/s |
| rebuilding an old tick, for each receipt | 2.2 µs | [1.2 µs](history.md), on half a core |

40,000 bots would take 20 minutes a run, so **each bot and action costs as much as `scale` real ones**, and history's cache is as much smaller. We did not charge the processor time that the code really takes, since a seed must repeat.
Simulated time cannot pass within a call, and the witness times its own execution. So the executing task alone sees a later clock, and its result is held back until then.

`mid-heal` at a hundredth of its size, at 369d253, whose client and throttle are those of f1e431d. One run each:

| | Ticks on the clock, s after the heal | Wait p99 from 15 s after the heal, ms | Moves for each player |
| --- | --- | --- | --- |
| 13 real machines, at 7101467 | 6 | 11,846 | 3.4 |
| 7 simulated, nothing charged | 1.5 | 1,142 | 0.3 |
| **7 simulated** ([the test](../crates/lab/tests/heal.toml)) | 6.7 | **7,845** | 3.3 |
| 13 simulated | 13.5 | 7,676 | 0.8 |
| the same 7, with the cap and the client of 8d898d7 | 2.6 | 1,264 | 0.09 |
| 13 real machines with those, run afterwards | 2.4 | 1,252 | 0.05 |

With the new client both opened 10 connections for each player. The charges were not fitted to any of this. Our first ones (7 µs for any action) gave 7.7 s and 6,158 ms. With 4 witnesses the gateways were full before the fault, and never came back.
`mid-step` on 13 is milder than on real machines: no late tick against 9, and 3,910 ms against 17,530. The queues are independent, while a real gateway takes cores from execution.
Signatures delay no vote, and serving peers is free. So the simulator shows whether a design can get stuck, and gives no figure for a machine.

The rule alone found nothing: the 195 seeds of the tests passed it with the old client, since 16 bots overload nobody. So about one seed in 130 now has the load of the peak. With the client of 8d898d7, 22 of the first 23 pass.
**Seed 1039 failed**, and passes since [the client opens fewer connections](recovery.md#what-i-had-wrong). Two of seven witnesses are dead, and a split of 7.4 s is too short for a skip. Each player dials about once a second in the halt, and 20 s after the heal the wait is not yet normal.
We first blamed the simulator, whose stream read no actions during a catch-up, unlike the shipped one. With that corrected the seed was worse, and also had a late tick.

## What it cannot show

Its charges are a model, so its times under load are not measurements. It has no sockets, HTTP or threads: Commonware's
transport and the gateway's server are covered by trials alone. A state checkpoint happens in one instant, so a fuse seldom lands inside one; the
state crate's own tests do that. `hollowmere-lab sim workloads/smoke.toml` gives a wait p99 of 1,135 ms where the first real trial gave 1,299.

## The 2 s promise at its worst

This section and the next are of the rule that [leaders](leaders.md) replaced.

`hollowmere-lab leaders`: 64 simulated witnesses, 200 ms apart, with next to no computing time. A healthy tick takes 430 ms, so add whatever
more a real one takes. The slowest tick in ms, least and most over four moments within a tick ([all runs](../bench/results/leaders)):

| Leaders in a row | 1 | 2 | 3 | 4 | 6 | 8 | 9 | 14 | 21 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| dead | 545-846 | 653-1,350 | 760-1,458 | 867-1,566 | 1,085-1,781 | 1,302-1,997 | 1,410-**2,105** | 1,958-**2,654** | **3,151-3,448** |
| mute: they vote, and propose nothing | 546-844 | 1,052-1,349 | 1,558-1,856 | **2,064-2,361** | **3,074-3,373** | **4,486-4,784** | **5,490-5,790** | **13,519-13,817** | **49,660-49,959** |

With the leader and 20 others killed at random, over 500 seeds: median 857 ms, p99 1,474, worst 1,694, none late. The longest run of dead leaders drawn was five.

A dead leader costs a hop, and a mute one 500 ms. In the table (78a7014) it gets much worse from the sixth mute one on, and that was our own doing: five failed terms
of leaders that were alive looked like a slow network, so the timeouts grew. On a slow network a proposal does come, only late, so since 531a103 only a leader
that proposed counts. The slowest tick is then 1,856 ms for 3 mute leaders, 2,362 for 4, 4,382 for 8 and 10,956 for 21. A cheat can still propose late.
At 720cddf a new leader has 340 ms, not 400. [The slowest tick](../bench/results/leaders/2027-01-01-720cddf.csv) is 1,742 ms for 3 mute leaders, 2,188 for 4 and 9,793 for 21; for 8, 9 and 21 dead ones 1,899, 2,010 and 3,354.

Ways to shorten it that we looked at:

| Way | Verdict |
| --- | --- |
| Elect only among those who seem alive | Breaks the engine's rule that electing is pure. |
| Vote ahead, outside the engine, to nullify the terms of leaders who seem dead | The engine would not know of those votes, and could finalize in such a term. Unsafe. |
| End the term once a third have voted to nullify | Saves nothing in the cases above, where all time out together. Built later for halts, where they do not. |
| **End the term on proof that the leader signed two proposals** | Built. Two equivocating leaders in a row: 2,525 ms before, 1,354 after in that run. Three take 1,463 at 720cddf. |

What remains beside the table: a cheat that proposes at the last moment and names a batch which nobody can fetch would use the whole 680 ms
and a hop. By arithmetic, two such leaders in a row can make a tick late. None of our cheats does this.

## Slow networks and wrong clocks

64 simulated witnesses at 8373b55, one run each, from [bench/slow-networks](../bench/slow-networks). Times in ms.

| Workload | Slowest tick while adapting | Then: tick p50 / max | Wait p99 |
| --- | --- | --- | --- |
| round trip 400 ms | 828 | 826 / 828 | 1,663 |
| round trip 600 ms | 2,274 | 1,237 / 1,243 | 2,154 |
| round trip 1 s | 5,185 | 2,026 / 2,027 | 3,140 |
| 200 ms, then 1 s for 34 s | 7,653 | 2,026 / 2,027 | 3,191 |
| ...and 200 ms again | 643 | 426 / 427 | 1,295 |
| the leader and 20 others 5 s ahead | 620 | 433 / 434 | 1,320 |
| the leader and 20 others 5 s behind | 1,150 | 433 / 434 | 1,173 |

So the world settles at four hops on any of these links. No tick was certified before its boundary. As the clocks jumped back, a few
actions waited 3.6 s.
