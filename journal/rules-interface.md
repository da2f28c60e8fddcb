# One interface to the rules

**Decision.** The executor calls a game only through `Rules`: one `call` with an entry and a ledger, which ends done, trapped or out of budget. A `Rulebook` gives the rules of the version that the state names.
The counting of votes is a crate of its own, `governance`, with two calls.
**Reason.** Rules in a sandbox must fit without a change to the executor, and must need none of the guards that native code needs.
**Result.** No hash changed. Any cost is smaller than the spread of three runs on a busy machine.

## The problem, and how we knew

A prototype ran the rules as WebAssembly by implementing `Game`. To report a trap or the end of its fuel it had to panic with a private payload, and the ledger ended a call by unwinding through the module's frames.
A failed call cost it 14 to 25 µs. It also had to add a second way of asking for hints, since one call for each cost about a tenth of a tick. And the executor held one `&'static dyn Game`, so rules could not change with the version.

## Choices

These were argued, and the losers were not built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does the ledger end a call? | It notes the failure and goes on answering. `Native` then unwinds, and a sandbox would trap | Calls that return an error: a destructor of a native game may read the ledger while it is unwound, and got true answers until now |
| What crosses? | An enum of numbers and byte slices | One encoded buffer: native rules would pay for copies that only a sandbox needs, and the layout belongs to the sandbox's specification |
| Who keeps an instance for each thread? | The implementation, since a call never leaves its thread and none nests | The executor: every task of a tick would carry a `&mut`, for nothing that native rules use |
| Hints | A slice of calls in, both answers out | One call for each: see above |
| Who chooses between native and loaded rules? | A `Loader` decides for all versions, and may give `Native` | Falling back to native code: a module that failed to load would be played by a build's own version of that number |
| Fuel | Only "out of budget" crosses | Fuel used by each call: a cap on a tick's fuel will need it, and nothing reads it yet |

The ledger now carries out the one use that overspends, where it used to unwind before it. That write is thrown away with the rest of the call.

## What it costs

`hollowmere-lab bench ticks --pace-ms 0 --ticks 40` on 2 threads: 18,000 actions on 3 million entities, in turn, with seeds 1 to 3, on a busy machine.

| Processor ms a tick | Before | After |
| --- | --- | --- |
| With chores | 130.4, 107.9, 99.1 | 125.2, 111.6, 104.4 |
| Median of execution alone | 114.4, 93.8, 84.5 | 109.7, 97.9, 88.3 |

Each use of the ledger by a native game makes two more indirect calls. Two runs of three were 4 to 5% slower and one 4% quicker, so a cost of that size is not ruled out.
