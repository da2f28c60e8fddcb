# The running witness, and what a bug does to it

**Decision.** All that a running witness decides is in `Replica`, a struct without I/O: events and the time go in, effects come out. One `Phase` says what it may do.
A follower is a replica without a `Signer`. Assertions guard every signature, append and show, and one that fails ends the process and bars its restart.
**Reason.** The old loop shared 38 fields among six files, spawned tasks and awaited the network in mid-turn, and so had no direct test. It had no assertion, and answered a panic
by starting again a second later and signing on. A witness that halts costs the world one of 21 spare seats. One that signs with a bug may cost it a fork.

## The parts

| Part | Owns | Knows nothing of |
| --- | --- | --- |
| `Execution` | the pipeline, the one job in flight, doubts about a result, catching up | keys, peers |
| `Signer` | the attester, the [roll call](rejoin.md), peers' reports, what to report next | inputs, states |
| `Shown` | the saved ticks that gateways are given | how they came about |
| `driver/` | tasks, queues, logs, the clock | any rule |

`Execution` tells the signer what has changed as a list in order (executed, final, undone, certified). So a follower needs no tests for a missing seat: nobody reads the list.
Every replica starts as a follower, and `start_signing` makes it a witness, which is also what a newcomer to the committee will need.

## The phase

It is `Opening`, `Downloading`, `Running` or `Stopped`. Only `Running` holds an `Execution`, so nothing can be executed or signed in the others, and no flag need say so.
`Running` has three steps of readiness, `Behind`, `Voting` and `Serving`, which decide what ordering and the gateway are told.

We first meant to make the operator's twelve words the enum that drives. That does not work, because they pick the most telling of several facts that hold at once: a witness
that says `no_quorum` may be voting or not, and one that says `catching_up` must sometimes vote, since after a crash everywhere the last tick that was shown needs votes again.
So that word is now a label, which is computed from the phase and which nothing in the witness reads.

## What changed in behaviour

- Damaged pages are mended while messages are still read. The old loop stood still for that, for up to several seconds.
- A witness that lacks the rules for a tick beyond an uncertified one waits for that to be certified or undone. It used to execute the tick again every 20 ms.
- A stopped witness shuts its door at once, and not when it has fallen 2 s behind.
- Reports are read, and roll calls answered in full, while the state loads.
- The path from executing to showing has the same steps. `each_step_of_a_tick_follows_its_event_at_once_and_none_comes_before_its_sync` plays it with a clock that stands still.

## What it costs

**Lines.** The crate grew, from about 3,000 lines of code to about 3,700, and ordering lost 85. Events and effects must be named and dispatched, where the old loop called the disk directly, and parts that
own their fields must pass what they share.

**Time.** The median tick of seven simulated witnesses, 200 ms apart, took 416 ms before and after (20 seeds, 654f982 and 0b253f3). It was not timed on real machines by itself.

## A second reading, for lines to delete

The redesign was to leave the shipped crates with fewer lines than they had before it, comments, assertions and tests aside. **It did not.** They had 27,975 at 654f982 and 35,274 at 6563f70.
About 2,000 of that growth is the redesign's, and the rest is features: hand-overs, the index and the new game among them. Both figures include 268 lines in three files that only tests compile.

Somebody who had written none of it then read the eight crates from `host` to `hollowmere`, `index` aside, and had the compiler list the users of every public function, constant and field. **That found 205 lines**, which left 35,069.
The simulator's fingerprints of seeds 1 to 48, and of three stories with a hand-over, were the same before and after.

| What went | Why it was there |
| --- | --- |
| A second copy of the code that passes a context's traits through, which is half of the gain | The monotonic clock and the engine's journal each had one. Each is now a `host::Layer`. |
| Ten helpers that unwrapped a lock | Five crates used the standard library's locks, and the others `parking_lot`. |
| A second kind of ballot | Nominations were written after amendments, with a copy of the rule for who may vote. |
| A guard that ends a task, and a conversion of votes | Commonware has both. |
| The text form of a divergence, and one accessor | Nothing that ships used them. |
| Second ways to start a fetch, make a lane, read the address list, ask for a status and write a secret | They were written side by side. |

We expected more dead code. What remains is rules with their own tests, and the events and effects that keep I/O out of them, so a real gain would have to give up one or the other.

These still fall short of one home for each thing.

- **Peers.** Beside the table, `replica/reports.rs` keeps each peer's last report, whose tick the table has too, and `follower.rs` notes which sources are up. [peers.md](peers.md#options) says why some other facts stay outside it.
- **Time and tasks.** The gateway has its own clock and spawns on Tokio. `host` has two ways to run blocking work, on a context and on `Tasks`.
- **Fetching.** Ticks, snapshots and pages share the `Fetcher`. Hand-overs, a follower's news and its guesses each ask peers in turn with a loop of their own.
- **Logs.** Votes, batches and attestations share the write-ahead log. History's log has its own format, since its frames are also the archive's.
- **Helpers of tests.** A dozen small functions in shipped crates have only tests and the lab for callers, such as `History::get`, `World::with_record` and `Founding::fresh`.

## Stopping

There were three ways back from a panic: the restart within the process, the program's replacing itself after repeated restarts, and the service unit's `Restart=always`. All were meant for disks.
Panics were caught because the ordering engine once answered a failed write with one. It has not seen a failed write since its files went into memory, so that reason had lapsed.

| Option | Why not |
| --- | --- |
| `panic = "abort"` | The service manager restarts it, and the simulator could no longer report a seed's panic. |
| An exit status that the unit does not restart | Kept, for a disk too full for a file. Alone it does not outlast a reboot, and containers ignore it. |
| Stop for a panic on any thread | The gateway's threads read strangers' bytes and hold no key. One bug there would let one player stop all 64 until their operators act. |
| **A panic hook that writes a file and exits; a start refuses while the file is there** | chosen |

The file is not synced, since other threads would sign on meanwhile. A power cut in the next seconds can lose it.

That made one harmless panic dangerous: the logger reports a failed write with `eprintln!`, which panics if standard error is on a full disk. That report is now switched off.

`a_failed_assertion_stops_the_process_until_the_operator_has_seen_it` gives a real process an executor that loses its changes, and checks the exit, the refusal and the recovery.

## The search for an assertion that a peer can trip

Somebody who had not written them read the assertions, `expect`s, indexes and sums of the shipped engine, and those of the ordering library's voter, batcher and resolver. That was before seats could change hands, and nothing was fuzzed. None could be tripped.
These came nearest.

| Attack | What stops it |
| --- | --- |
| A tick, view, height or time of 2^64 - 1 in a report, cut, vote, claim, link, pong or batch | Each is compared before anything is added to it, or saturates. The library looks at a vote's term only within its window. |
| Draw an answer of over 4 MiB, at which the transport panics | The largest is history's 3 MiB. |
| Have a valid batch marked as bad, so that a final cut is "invalid" | A batch's name covers its signature. This rests on both Ed25519 libraries giving the same verdicts. |
| End a download with blocks missing | Work is always queued or awaited, and a new aim queues all that differs. |
| Show two hashes for a tick across a download | The attester's floor never falls. |
| Have the ghost's vote complete a quorum that cannot be assembled | A quorum of seats without the ghost's still takes a quorum of witnesses. |

What a cheat could do was to keep this task busy with signatures: see [peers.md](peers.md#what-an-attacker-found) and [rejoin.md](rejoin.md#what-we-got-wrong).

## Limits

- A bug that any peer could trigger outside the gateway now halts the world until operators act, where it used to cost a restart each time. The simulator, the fuzz targets and the cheats
  already counted every panic as a failure.
- The planted bugs `signs-before-finality` and `snapshot-is-not-checked` now switch an assertion off as well, so that they still try the checker.
