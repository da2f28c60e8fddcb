# The state as an immutable value

**Problem.** One state must be many things at once. A tick is executed on a proposal that may lose, so it must be undoable.
Players prove things against the last 16 ticks while the next one runs. A checkpoint takes seconds and a download minutes, and both
need a state that holds still. The spike before this work updated flat arrays in place, at 10 ms a tick, but then paid 0.3 to 1.4 s
to clone them for a pin and 50 to 120 ms to assemble a checkpoint, and left undo open.

## Options

| | Undo | Readers | Pin | Tick |
| --- | --- | --- | --- | --- |
| Arrays in place, with undo records | replay the records | a lock, and only the newest tick | a second, lagging copy | cheapest |
| Arrays for a lagging base, with a map of changes for each tick above it | drop a map | look through up to 16 maps | the base stops, and maps pile up for minutes | grows with the pile |
| **A persistent tree** | drop it | any thread, any kept tick, no lock | keep it | copies each changed path |

Only the third was built. The first two need a separate mechanism for each column, and each mechanism is a way for two witnesses to differ.
With a persistent tree they are one mechanism, and two more come free: a checkpoint and a divergence report are both a walk over two trees
that skips what they share.

The page file's bookkeeping fell out of it too. A page owns its slot and frees it when the last world that names it is dropped. The store
keeps the world of its last checkpoint. So "never overwrite what a restart or a pinned snapshot or a slow reader needs", which the spike
listed as three open problems, is not code anywhere.

## What it costs

I estimated 22 ms of processor time for the entity tree in a peak tick, against the spike's 40 (10 ms on 4 cores) for 30,000 leaves.
It took 32 ms for 18,400 leaves on a busy machine, even after the work in [execution.md](execution.md). That is about a third more for each leaf than
in place, though the two were not measured side by side. Dropping the old paths costs nearly as much again, later and on another thread.

The cost is not hashing. Copying a node counts a reference to each sibling that it keeps. Each count lies in another cache line, and an atomic
increment waits for its line alone. Three things keep that down:

- A node holds its children's hashes, so hashing it reads nothing else.
- Before a subtree with up to 64 changed leaves is updated, plain reads fetch all its nodes and counts, level by level, many at a time.
- An entity's list of pages is shared between its versions, since nine actions in ten change only the record.

Wider nodes in memory would mean fewer levels but more counts, and were not tried.

## Sizes

A world of 3 million entities is about a million nodes of 192 bytes, and about 100 bytes for each of 7.7 million pages. Resident memory for the whole process is in
[bench/state.md](../bench/state.md). Pages that changed since the last checkpoint are in memory as well, so a slow disk costs memory before it costs time.

## How it is checked

`crates/state/tests/execute.rs` plays a crowded world and, after every tick, rebuilds both roots from nothing with the plain tree of
`protocol::merkle`, from a ledger that knows no tree and ran the actions one by one. Every restart rebuilds both roots from the records, too, and
compares them with the certificate.
