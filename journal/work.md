# A cap on each tick's work

**Decision.** Every action counts for 1 to 8 units, which its verb's tag states, and a tick holds at most 96,000 on 4 cores ([now 104,000](capacity.md#the-cap-and-64-lanes)). Each lane's owner says in its batches how much it wants, and which cap it can bear.
The next cut's cap is the median, and the shares are filled from the smallest demand up. So a door knows its share before it admits, and voters agree on it without having executed anything.
Work that is counted only after it was admitted comes too late, and a door that holds back by itself only feeds the cheats.
[The protocol](../docs/internals/capacity.md) has the rules and the argument.

**The problem.** At f1e431d the only hard bound was a quota for each lane: 816,000 actions a tick in all, where 4 cores manage about 50,000. 21 cheats alone could legally add 268,000.
[The throttle](overload.md#the-throttle-swung-and-execution-starved) saw an overload four ticks after the doors had admitted it, and `mid-step` had 9 late ticks.

## Prices

`hollowmere-lab bench ticks --only KIND`: 18,000 actions of one kind in a tick, by 40,000 players, with 3 million entities, 4 GB and 4 threads. Medians of 50 ticks, one run each, on a busy machine, before scenes became tries.
Signatures, links, logs and history add the same for every action, and are not in these figures. We guess 12 µs for them.

| | craft | junk of 256 bytes | keys | move | trade | travel | attack | gather | the usual mix | deposit, withdraw | say | build |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Processor time in the tick, µs an action | 4.5 | 5.0 | 6.0 | 6.3 | 7.3, serial | 7.7 | 8.4 | 9.3 | 8.6 | 12.0 | 14.3 | 14.8 |
| Bytes of state rewritten, an action | 219 | 285 | 856 | 219 | 225 | 285 | 292 | 293 | 475 | 2,441 | 2,553 | 1,269 |
| **Units** | 1 | 3 | 3 | 1 | 2 | 2 | 1 | 1 | 1.49 | 5 | 5 | 5 |

Speech by 200,000 players, whose pages are mostly cold, took 16.8 µs and 3,081 bytes. Most key changes in that run failed, so their price rests on the size of a record with 16 keys. A join costs 8 units, since it stays for ever.

The processor would price a speech at under 2 walks, and the disk at 12. One number must serve both, and 90,000 actions a second of the usual mix must fit. By arithmetic:

| A page's price | The cap that 90,000 a second need | A full tick of walks | A full tick of speech |
| --- | --- | --- | --- |
| 4 | 88,000 | 88,000 | 22,000 pages, 92 MB/s |
| **5** | **96,000** | 96,000 | 19,200 pages, 80 MB/s |
| 8 | 117,000 | 117,000 | 14,600 pages, 61 MB/s |

A higher price buys little, since the usual mix has pages too, and it lets cheap actions fill more of the processor.

## Where the price is written

| Option | Verdict |
| --- | --- |
| A field that each action declares, and that the tick checks | Not built. It adds two ways to be wrong: too little, and too much, by which a player could fill a door with few actions. Every client would need the table. |
| A table in the founding record | Not built. An amendment could not change it without voters having to know which tick they vote on. |
| **The top three bits of the verb's tag** | Chosen. An underpriced verb cannot be written, and a client has nothing to fill in. A new price is a new tag. |

## Shares

| Option | Verdict |
| --- | --- |
| Equal shares | Not built. The busiest of 64 lanes carries 6.8% of the peak, which is 1,800 units, and an equal share is 1,500. |
| Only a total, which the leader shares out among what waits | Not built. No work would go unused, but a door would learn of an overload only from its backlog. |
| Shares from each lane's use in the last cuts, with an eighth and one batch as headroom | The first plan, not built. The headroom takes up to 37% of the cap, so by arithmetic the busiest of 13 lanes is refused at 90,000 a second. And a leader who leaves a lane out would shrink its share. |
| **Shares from what each owner demands** | Chosen. A liar gains no more than by filling its lane. How much to ask for is then no rule of consensus, and can change with a build. |

`lanes/tests.rs` runs doors, demands and shares in a closed loop at full size. The peak on 64 uneven lanes meets no refusal, nor does it after 21 deaths. Beside 21 lanes that take all they can, under 0.1% waits a tick.

The same median carries an amendment of the cap. Ordering runs up to 128 ticks ahead of execution, so voters cannot read the cap from their states. They need not: each only says what its own state says.
The price is that the change takes effect within a tick or two of its first tick, and not exactly.

## The brake

The first brake (7e72a50) looked only at work that was ordered and not yet certified. We expected it to do for machines that are a little slow, and tested it on simulated ones that need 1,200 ms for a full tick, with two stuffers of seven.
It had no memory, so it let the full cap back in whenever the backlog was gone: 22 of 71 ticks were late. Now each witness also asks for no more than it would execute in one tick at the speed of the last, and none is late (`lab/tests/work.rs`).

**Memory was the cost that we had not priced.** Written pages wait in memory for a checkpoint, and a checkpoint rested 40 ms after each 512 pages, so it wrote 30 MB/s at most. Under speech alone one took 25 to 30 s, and full ticks write 80 MB/s, so the
backlog could have grown to the size of the state. Now 256 MiB of pages make a checkpoint due, it gives up its rests when it falls behind, and the cap falls if that is not enough.
The 16 newest worlds also hold every page that a later tick rewrote. `attack chatter` grew a witness by 1.3 to 1.4 GB that way, and by 1.0 GB once at most 256 MiB of those were kept. The limit is now 160 MiB, but seven ticks are always kept, and it grows by 0.90 to 0.97 GB. [Spilling pages](memory.md) has since replaced that limit, the early checkpoint and its hurry.

## Attacks from the source

**A slow leader could shut the doors.** A door took all that cuts had left out off its room, so that no queue would stand in its lane. But voters let a leader name every batch three ticks late, and a door then kept a quarter of its share.
In `lanes/tests.rs` one such leader had 20% of the peak refused. A door now counts only what a cut had no room for, and none is refused. The bound of three shares in flight still holds, so such a leader leaves a lane about two thirds of its share.

Reading found no way to do any of these:

- Pass the cap, also in a cut of two ticks, or make voters differ on a cut. Shares follow from the parent alone, whose lanes are counted before it is kept, and no sum can overflow.
- Wedge a lane or its nonce by a falling cap. The least share holds the largest batch, and batches above a gap are dropped after 8 ticks, so they cannot keep the missing one out.
- Hold the cap down. Each part of the brake lets go once the work is gone, and a dead lane's last word counts among the third.
- Make voters wait on an honest leader by the rule for overdue ticks, which begins 11 hops after the boundary, when the view has failed anyway.

By arithmetic, the allowance for checking is saved in parts of a share, so cheats who take a large share in turn get about 2.3 caps checked in a tick, and not 1. And a record of over 15 MiB is fetched only when its turn has come,
which would slow catching up on full ticks once the cap is above 96,000. Neither was run or changed.

## Results

| | Before | With the cap |
| --- | --- | --- |
| `mid-step` on 13 machines of 4 cores, one run each | 9 late ticks; 78,000 receipts a second (7101467) | none late, the slowest 1,660 ms; 79,313 a second, where 80,000 are asked for (the first brake only) |
| A step to 2,400 units a tick, simulated, on machines that bear about 1,500 | with a cap of 9,600: 11 late ticks | with 960: none |
| One stuffer of four for 75 s, real processes on one busy machine, 1 GB, the cap for 4 cores (c797413) | not run | none late, the slowest 1,096 ms; honest wait p99 1,945 ms; 1.8 GB of memory |

On real machines at de30169, `mid-stuff` had no late tick and a wait p99 of at most 2,485 ms, and `mid-step` gave 80,091, 81,490 and 83,067 receipts a second.

Before [memory was bounded](memory.md), `mid-step` gave only 66,631 at 2dc4b68. We tried priorities there, one run each: 72,518 with the gateway's threads at niceness 19, and 76,610 with execution's at 0. Neither reached 80,000, and we did not measure what they cost votes and delivery elsewhere, so neither was kept.
In `mid-triple` a machine was 88% busy: 23% in the witness's tasks and signatures, 20% in execution, 19% in the gateway and its door, 19% in the tunnel and the kernel's workers, and 3% in freeing. No function took over 2%. So 90,000 a second needs less work, and not another schedule.

In the first run of `mid-step` a tick of about 79,000 units took 530 ms to execute, and the peak's 27,000 took 62. So a unit cost three times as much while the gateways refused the rest and took 50,000 connections a second, and the brake held the cap down.

## What remains

- The brake needs half of the witnesses, and a certificate two thirds. If between a third and a half are slow, only the uncertified work holds the cap down, and ticks can be late. The cap has since become [what a quorum can bear](slow-machines.md).
- A few slow disks get no relief, and their pages pile up in memory.
- The cap can be amended only between a quarter of the founding record's and eight times it, since the size of a batch is fixed.
- A lane that demands much and sends nothing wastes its share.
