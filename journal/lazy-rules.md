# Rules in which nothing happens by itself

**Problem.** The world has 3 million entities and a tick has 100 ms, most of it for hashing what changed. Yet creatures must roam,
trees regrow, wounds heal and walks take time.

All figures are from `cargo run --release -p hollowmere-rules --example crowd`: the full world, 40,000 bots, 18,000 actions a tick
in the standard mix with the workloads' skews, every bot two ticks behind. The machine was shared, and its load was over 80 on 32 cores.

## Options

| | Records that change in a tick |
| --- | --- |
| Step everything in every tick | the 650,000 creatures alone take 135,000 steps a tick on average, against 18,000 actions |
| Step only the areas that have a player | not built. Who is online is not state, and 40,000 players with their 3 x 3 areas cover most of the map |
| A queue of timers in the state | not built. The same changes, and the queue's on top |
| **Store the cause, and read the effect as a function of the tick** | only what an action touched |

So a tree stores the tick at which it is full again, a creature when it was last struck, and a citizen its last walk. Roaming stores nothing.
Three things follow for free. An empty tick changes no record (only [scenes](scenes.md) fade), so a day of overdue ticks is cheap. A roaming creature sends no
bytes to anybody. And a step in a crowd is one sight of 11 bytes, 16 with its key, however long the walk.

The price is that every client repeats six small functions, which is why they use 32-bit integers and fit on a page. A creature cannot
chase anybody, and only strikes back, or [at those who gather beside it](adventure.md#danger-loot-and-parties-without-timers). The rules find no paths: a walk goes diagonally and then straight, and stops at an obstacle. With that
shape a shortened walk is a prefix of the long one, which a rounded straight line is not.

## Making actions succeed

A load of failing actions would be cheap to run and prove nothing, so at least 80% must change state.

| Run | All actions | In the busiest area |
| --- | --- | --- |
| 1,000 ticks; 1,335 bots in the busiest area | 97.4%, the same in the last 100 ticks | 86.4% |
| Place skew 1.0: 3,853 there; 200 ticks | 94.6% | 81.5% |
| A crowd of 7,000 on top: 8,104 there; 200 ticks | 94.3% | 80.5% |
| 200 bots, 1,000 ticks | 98.4% | 98.0% |

A bot that sees nothing to gather or attack walks instead, which flatters the crowded areas. Over the whole of the first run that
moved 0.5% of the actions out of the 24% meant for those two verbs. It rewrote 1,976 pages a tick. A choice costs a bot 0.7 to 1.1 µs.

Two rules were tried the usual way too, for 100 ticks each, by changing a line or two:

| | Usual | Chosen |
| --- | --- | --- |
| Reach | 2 tiles: 67% of gathers and 51% of attacks succeed, and two attacks in five find no target at all | 8 tiles: 95% and 90% |
| A full side of an order book | refuse a worse order: 88% of trades succeed | give the worst order back: 100% |

The guess for refusing had been 50%, as the book narrows around the middle price. It is far less because crossing orders keep making room.
Giving back was kept since junk can push out only one better order, and a newcomer's first order never bounces. Better orders could push out all, though, and [the market](market.md) has since replaced this book.
At peak a book turns over within a tick or two, so 98% of the bots' cancellations come too late. They are 0.16% of the actions.

## Speed

The aim was 1 µs an action, or 25 ms for a tick run serially. **At full size that was missed.** A tick took 34 ms at the median under a load of 85 (40 ms at the 99th percentile), and 53 ms with three such runs at once on a still busier machine.
It was never timed on a quiet one. In a world that fits the
processor's cache an action takes 1.2 µs, so the rest is waiting for memory. That is what the executor's batched lookups and parallel guesses
are for. Records average 44 bytes, and a citizen's 253.
