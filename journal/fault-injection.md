# Injecting faults into real processes

A trial must put 64 witnesses 200 ms apart on one machine, break their links, clocks and disks, and still measure
the code that ships. The test machine's kernel has no `netem`, a trial should not need root, and the same faults
have to work in the simulator. Every figure here was taken on one 32-core machine that was **shared** with builds and
other tests, often at a load above 100.

## Where the faults go

| Option | Why, or why not |
| --- | --- |
| Network namespaces and a user-space delay line | Needs root, copies every packet through another process, and does nothing for disks or the simulator. Not built. |
| A TCP proxy on each of the 2,016 links | Doubles the socket work of a machine that is already full. Not built. |
| Switches in the shipped binary | Forbidden: no means of injection may ship. |
| **Wrappers around what a witness is handed** | Chosen. `hollowmere-lab witness` starts the same library code with a wrapped context, disk, archive, executor and links. The simulator uses the same ones. |

What is in force on a witness is one value, folded from all faults so far, and not a series of "do" and "undo" calls.
So overlapping faults need no special cases: a witness that is killed, paused, wiped, full and corrupted at once came
back when the last of them ended.

## Links

The distance is added **where a message arrives**. Held at the sender, a killed witness would take its last 100 ms
of messages with it, and a broadcast would become 63 sends. We did not stamp messages with their sending time either. That
would have hidden encryption and the loopback socket inside the 100 ms, and a real network adds them on top.

We expected the runtime's 1 ms timers to need a thread of their own. They do not. `cargo run --release --example hop`
asks for 100 ms at about 1,600 messages a second:

| | least | median | p99 | to queue a message |
| --- | --- | --- | --- | --- |
| one process | 100.2 ms | 101.1 | 102.4 | 0.6 µs |
| 64 at once (100,000 a second), the worst median | 100.2 | 101.0 | 102.0 | 0.5 µs |

So a tick's four hops are about 4 ms too long, and never too short.

A **cap** is not one queue. One queue would make a vote for one peer wait behind a snapshot for another, which TCP's
fair sharing does not. Each link has its own, and a message is slowed by those that are busy beside it.

A **partition** that only drops messages leaves every connection up, so a heal would never test reconnection. The side
that dialled therefore falls silent too, and its dials hang.

Not imitated: congestion control, so loss costs delay but not bandwidth; and an urgent message overtaking bulk data
that is held back by a cap.

## Power

SIGKILL keeps the page cache, so it tests no sync. Holding writes in memory until their sync would make a plain kill lose
them too, and would take their cost out of the measurement. So writes go to the disk, and the wrapper remembers what each
replaced until a sync covers it. A power cut freezes that list, and it is put back.

The first version (`f650596`) put it back through the runtime's storage when the witness next started, so that the simulator
could share it. That was wrong twice. The simulator grew disks of its own, which can also tear sectors. And the tester's
work was charged to the witness's allowance: 4,222 scattered writes on one witness, with 64 doing the like at once. Now it is done to
the plain files while the witness is down.

The limit: a killed process takes its list with it, so "kill, restart, then lose what the first life never synced" is left to the simulator.

## Rollback

It needs a consistent disk from earlier, and ext4 has no snapshots. The folders are copied under the running witness, which
then stands still while a second pass compares and patches: 323 ms for 1 GB, 137 ms for 600 MB. No schedule excuses that pause.
A hard link would be free, but pages are overwritten in place.

## Cleaning up

No signal handler runs after SIGKILL. So each child asks the kernel to kill it when its parent dies, which also reaches a
paused one, and a small shell removes the scratch folder when a pipe closes. Ports come from below the ephemeral range, and a
trial holds the UDP port of the same number, so nobody takes a dead witness's port.

## What the first runs taught

- **The tester can be the bottleneck, and look like a bug.** The first `box-rejoin` had a wait p99 of 9.4 s with every tick under
  1 s, and the bad seconds matched a download and a replay. We blamed first the clients' failover, then page faults. Sampling the
  bots' threads in a shorter run showed neither: they ran for 15 to 20% of each second and waited for a core for 50 to 90%.
  `nice` does not act across sessions under the kernel's autogroups. Since then `report.html` plots the whole machine's load.
- **A start syncs the whole file system.** The first `box-outage` got about 15 cores and had 133 late ticks, while every other promise
  held. Eight of 21 restarted witnesses printed nothing for 24 s. The runtime calls `syncfs` on its folder before anything else, and
  here 64 witnesses and the builds share one file system. We read that in its source and did not trace it. With those eight away, the
  43/21 split had no quorum. An operator should give the log a file system of its own.
- **A check that fired falsely.** With `--faults-from-outside` the written span of a power cut is wider than the real one, so
  "certified while no side held a quorum" fired. At first it was not judged for such runs. Now the hosts record the real span.
- With 150 ms syncs on every witness, ticks take 2.0 s. After a restart five leaders fail before the timeouts have grown again.

## The three fault trials on a quieter machine

At `c7e56be`, with some other work still running:

| Trial | Outcome |
| --- | --- |
| `box-rejoin` | Met. Wait p99 1,165 and 1,304 ms. Signing again after a wipe of 1 GB in 14.7 s, a rollback in 4.7, a full disk in 2.5. |
| `box-split-vote` | Met. Nothing was certified or signed twice during the split, and the 32 were back 3.0 to 5.9 s after their new build. |
| `box-outage` | **Missed**: 19 late ticks, and restarts up to 2.5 s over their allowance. Every other promise held, and no tick was late with 21 down or in a split. |

Both misses of `box-outage` are restarts. The 21 replayed about 90 ticks each on 11 to 15 cores and grew by 18 GB in 8 s, with the machine 97% busy.
The other 43 were all needed; the slowest had executed 1 s after the boundary, and six live leaders timed out. After the power cut, 10.9 s went to
starting (0.9), opening (1.5), replaying 60 to 70 ticks (5.5) and failed leaders (about 3). Both shrink with a checkpoint's age.
`30e42da` checkpoints small states sooner and lets execution yield to voting. The same workload then met its limits, in one run: wait p99 1,916 ms, no late tick.
The machine's other work differed between the runs too, so we cannot say how much of the gain is the code's.

## A disk that works again (audit finding 19)

After 3 s of failed writes, a witness started again from its disk once a second, for ever. The runtime remembers a failed sync for each file
until the runtime itself ends; the lab's failing disk sits above it, so no trial saw that. Removing the file would clear it, and lose what was synced.
So after two failures while both folders take a test write, `hollowmere witness` executes itself anew, which to the disk is a kill.
It first drops the log's cached pages, which a failed sync may have left unwritten; no test covers that step. The lab's witness process does none of this.
