# The simulator

## The problem

The faults that matter overlap: a disk fills while a peer asks for history, the power fails between showing a tick and
writing it down. A trial with real processes takes a minute and a quiet machine, and cannot be repeated. We needed
thousands of such runs, each repeatable, of the code that ships. [docs/lab.md](../docs/lab.md) says how to use it, and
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
way around verification into the crate that ships. Cores were easier to find.

**A seed is a workload file.** `sim --seeds N` prints it, so it can be edited, or run as a trial. Only the pace of disks, the fuses, twins, and
each life's own pace of checkpoints and pruning lie outside the file.

**Seeds became harsher twice.** With one to six faults, the first version found a bug in about one seed of 700, and soon none. A *hail* of 8 to 24 short
faults, in every third seed, found the worst one. And since most of a stormy seed lies inside somebody's allowance, where no tick counts as late, half
now end with an *aftershock*: the leader and a third die the moment that all count as healthy.

## What it cannot show

Computing takes no simulated time beyond a fixed few milliseconds, so it says nothing about load. It has no sockets, HTTP or threads: Commonware's
transport and the gateway's server are covered by trials alone. A state checkpoint happens in one instant, so a fuse seldom lands inside one; the
state crate's own tests do that. `hollowmere-lab sim workloads/smoke.toml` gives a wait p99 of 1,135 ms where the first real trial gave 1,299.

