# How a world gets a module

**Decision.** A vote names a module by its hash. The voters' witnesses then take turns to upload it into the state as a chain of small actions, and the amendment is adopted with the last one.
A founding module lies in the first state, and is uploaded all the same. A vote for native rules names its build.
**Reason.** Votes named only a number, so two builds of "version 2" shared a quorum and halted a world. And every patch needed 64 installations.
**Result.** Whoever has a state or the history has the rules, with no new protocol. [docs/reference/amendments.md](../docs/reference/amendments.md) is the specification, and [wasm.md](wasm.md) has the sandbox.

## Who uploads

| Option | Why not |
| --- | --- |
| The vote names a seat that uploads | If that seat fails or cheats, a quorum must vote again |
| The deciding voter's command uploads through the public port, as ef0a09b6 foresaw | With cold keys the deciding ballot is cast days later, on a machine that may not have the file. A door gives one citizen id 4 actions a tick, so Hollowmere's 1,385 chunks would take 3.5 minutes. And a founding module would need a second mechanism |
| Every witness that has the file sends it at once | 64 copies in history, and 64 times the work |
| The next seat steps in when there is no progress | A cheat that sends one chunk in every few ticks holds the upload up for an hour |
| **Witnesses take turns by the tick's number** | A seat that is down or lacks the file wastes its 6 ticks |

The others were argued, and only the last was built. Its command leaves the file with the witness and ends, and no door admits chunks at all.
They go into the lane ahead of players' actions, since a flood of a bug is just when a fix must get through. They take half of the lane's share, so that the door's players keep the rest.

In the simulator, 7 seats with a cap of 12,000 uploaded three copies of Hollowmere while one seat was down and three lacked the file. All 4,183 chunks counted, and no tick was late.
I expected a third to be repeated at the changes of turn. With round trips of 200 ms, a chunk counts in the next tick.
With 64 seats and the default cap, Hollowmere was uploaded and in force, and the next module refused, 38 s after the start. No tick was late.

## A founding module

A replay needs the module before it can check tick 0, and has only the founding record and history.

| Option | Why not |
| --- | --- |
| The bytes in the founding record | Every browser would fetch and hash 300 kB at each start |
| A file beside the record, served at a new route | Archives, shared fragments and followers would each need to keep and mend it |
| A shelf that is never emptied | A replay from an archive has no state, and the reserved ids have no room for a third shelf |
| **Upload it although the state has it** | For some seconds a new world cannot be replayed, and adopts no other module |

The record must still say which module. A new field would change the world id that every released client computes, and new worlds are founded on a module, so those clients could join none.
With no mark at all, a replay would have to try each chain that it finds, and make a first state for each. So the hash is at the end of `game_params`, which no client interprets.

A witness that must make the first state again finds the module in its own history in the same way.

## Versions

ef0a09b6 found a shelf by the version's number, so each module needed a new one. An author who edits under `dev --watch` would then have to raise a number in the source each time.
The hash already tells modules apart, so the state now names the source beside the schedule, and a module may keep the number. An earlier module can return, without an upload if the other shelf still has it.

## Naming a build

| Option | Why not |
| --- | --- |
| A hash of what the rules do on made-up ticks | It misses whatever those ticks do not reach, which is how the two builds differed |
| A hash of the rules' source | The trait cannot give one that an author could not forget to update |
| **The program's hash** | Equal source can give different programs. So `--build` lets an operator vouch for another's |

It is the voter's word and no defence against a cheat, so 8 bytes are enough, and are what `version` and `status` already printed.
A witness whose build is not the adopted one still executes the version, since every later build must. `status` says so.

## Trying a module

The witness has the newest states in memory, so an order to its admin port would answer in a second. But whoever proposes a module could then run it inside every voter's witness without a vote.
A replay from an archived state can be a day behind. So `try-module` is a follower that lives for 20 ticks. It costs a download and a second copy of the state, and runs on any machine.
Its first version also began to fetch all of history, as followers do.

## Compiling

Hollowmere took 0.9 to 2.0 s on a thread with a niceness of 5, and up to 14.5 s where 16 witnesses compiled it on 3 busy cores. It begins when an upload does, at witnesses that have the file, and elsewhere at the adoption.
At first only a tick began it, so tick 1 of a new world and the first tick after each restart waited. A node now keeps a copy of the module in force, and compiles that while its state loads.
A tick also waited for that thread however long it took. On a starved machine, a witness that was catching up stood still for 56 s and again for 59 s. Whoever needs a module now compiles it too after 2 s, and a start does so at the usual priority.
Keeping the machine code would be quicker still, but loading it is unsafe, and a flipped bit in it would outlive restarts.

The service unit had `MemoryDenyWriteExecute`, which forbids all this, and no test applied it. An independent test found that a witness which kept that unit would pledge, vote, and then stop at the module's first tick together with all the others.
A node now runs a tiny module before it touches its folders, so the fault shows at the first witness of a rolling upgrade.

## Hostile games on real processes

Four witnesses and the load shared 3 virtual cores of a machine with a load of about 100.

| Load | Slowest tick |
| --- | --- |
| All 15 bugs at once, 4 players for each, every tick executed twice | 609, 401 ms at a player; 2,867 ms beside two more worlds on those cores, at a load of 776 |
| Full ticks under a cap of 12,000, four of each costly bug | 641 ms at a witness, for endless loops; 699 ms in that crowded run |

No run had the default cap, which is meant for 4 cores to a witness. [wasm.md](wasm.md#a-ticks-fuel) has those ticks in memory.

## What remains

- The test of the grown world timed out twice in its last replay, with 16 witnesses on 3 busy cores, and passed unchanged in 54 s and in CI. The first time, those cores were shown to be starved. The second was not explained.
- The users' audit knows no chunks, and has not been run on a world that is founded on a module.
- Rules are lent for the life of the process, so a node frees no module. Each takes a quorum's vote.
- A module's `check` of the world's parameters is asked by `amend`, and not at its first tick.
- Nobody can fetch a proposed module from the world before a quorum has voted for it.
