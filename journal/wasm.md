# Rules as metered WebAssembly

**Decision.** A module is validated by its bytes alone, rewritten to count its own fuel and depth, and run on Wasmtime in an instance that is restored after each call.
Each action has fuel of its own that no flood can take, and one that needs more gets a second try from a reserve of the tick.
**Reason.** A nondeterministic tick can be certified by chance, and a loop halts every witness. Only lints and luck stood against either.
**Result.** Hollowmere gives the same hashes as a module. A tick in memory takes 1.26 to 1.43 times the processor time. The worst flood found takes 2.2 s of processor time, and 0.9 to 1.1 s on three busy cores.
[module-votes.md](module-votes.md) says how a world gets one, and [game-kit.md](game-kit.md) how a game is built and what a whole witness pays.

[docs/reference/modules.md](../docs/reference/modules.md) is the specification. `crates/sandbox/examples/modules.rs` repeats every figure but the prototype's.
All are from 3 virtual EPYC cores of a machine with a load of 40 to 160, which has no instruction counters. So only ratios within one run mean much.

## Isolation

A prototype against 6df7ebea measured the ways to give each call a new instance, as multiples of native time for a tick in memory:

| Way | Times native |
| --- | --- |
| None, and no meter (unsound) | 1.22 |
| **Marks on written cards, which are then restored** | 1.33 to 1.41 |
| Copying all 256 KiB back | 3.0 to 3.6 |
| A new instance from Wasmtime's pool, with resident memory | 4.9 to 5.7 |
| The same without | 11 to 13, and 42 on 4 threads |

The prototype had cards of 1 KiB, and an analysis that merged the marks of one function. Now every store marks, with one shift and one store of a byte: the constant offset goes into the mark's own offset,
and a mark covers a little more than two cards of 256 bytes to make up for the lost carry. That needs no analysis, and the ratio stayed in the same range. The two were not run in turn.

The test of 200 random modules shows the whole memory after each call. It caught each of five planted faults, one of them a spill that was 3 bytes short.

## Fuel

Wasmtime's own fuel was 0.03 cheaper in the prototype, but may change with its version. `finite-wasm` took 4.5 times native, and `wasm-instrument` could not parse the module. So the sandbox adds its own counter, paid by straight runs, which is the simplest to specify.

- **Ending a call.** The prototype trapped, which takes a signal: 14 to 25 µs for each failed call. The added code now calls the host. A flood that runs out of fuel at once costs 0.3 µs an action more than one without a bug, and a real trap 5 µs.
- **Prices.** Floats cost 64, since a loop of subnormal products was the prototype's worst flood. Loads cost 4, and chasing pointers is now the worst loop, at 0.4 ns for each fuel. Hollowmere's own code takes about half of that.
- **A second engine.** Running the rewritten module on V8 would show only that two engines agree on our added code, and Node 20 lacks the second memory. So `second_engine.mjs` meters the original module by itself, and repeats recorded calls in new instances.
  The same person wrote both, so a misreading that they share would not show.

### Wrong guesses

- **"A frame takes at most 16 bytes for each unit of its weight."** The prototype's seven modules with large frames all passed. But 64 calls that each return a float, all passed on to one function, take more. Wasmtime's own limit was then met first, which is no outcome, so such a module would have stopped every witness.
  The native stack now has 32 bytes a unit, or 3 MiB. The state's threads have 8 MiB, and any other that is short maps a stack for the call.
- **"More inlining is quicker."** The prototype gained 0.07 from LLVM's threshold of 1,500. Here thresholds of 1,500, 600 and the default gave 1.37 and 1.36, 1.38 and 1.38, and 1.38 and 1.32. It does save a sixth of the fuel, but has eight times the complexity, so the default stays.
- **"The comparison with V8 checks the depth."** A frame weight that was wrong by 1 passed it. A test now stands exactly on the limit.

## A bound on compiling

A hostile 2 MiB was thought to take a minute. In fact one function of 21 kB, with 3,000 nested loops, took 49 s, and 78 s with 1,000 locals. Limits on locals and length are not enough either:
1,500 products that the optimiser keeps alive through 2,000 runs took 3 to 4 s for each 50 kB, with 4 locals.

So loops nest at most 16 deep (Hollowmere has 5), and the sum of each function's length times its runs is at most 2^27 (Hollowmere has 38 million). Of 25 modules that were filled to those limits with one slow function, the slowest took 12.2 s, and Hollowmere takes 0.9 s.
That was a search and no proof, and an independent one beat it. One `br_table` into 2,200 nested blocks, with 1,000 locals that differ by edge, took 50 s and 3.85 GB at a fifth of that limit: values merge without any instruction.
So a function's locals times its runs and labels are now at most 2^19 (Hollowmere has 66,000), and 2^21 for all (320,000). That shape took 5 s and 0.87 GB for each million. There may be others. A world's notice must leave time to compile, and a voter should compile before it votes.

## A tick's fuel

Honest actions need a wide margin, and a flood must not get that margin 104,000 times. These were argued, and only the last was built.

| Option | Why not |
| --- | --- |
| One meter for the tick, in the order of the lots | A few looping actions leave nothing for all who come later. And each turn would depend on all earlier ones, so turns could not run side by side |
| Run the tick with wide budgets, and again with narrow ones if it used too much | Turns that are run on a guess burn fuel that does not count, so no thread knows when to give up |
| Divide the tick's fuel by its work | Simple, but a heavy honest action fails in every full tick, with no attack at all |
| **Own fuel, and a second try from a reserve** | A heavy action runs after its citizen's later ones, and a flood can take the reserve |

An action that ran out of fuel waits as if for a settlement, so the parallel executor needed no change. Its fate is the receipt `over_budget`, which clients know already.
A unit is twice the 24,559 fuel of Hollowmere's heaviest action under a mob (the mean of a move is 9,729). A game that keeps to that is safe from floods, and one that does not has 32 times as much in ordinary ticks.

Settlements cannot share that reserve, since a failed one loses what its actions staked, and a flood could then cause that. Their fuel follows from the waiting actions alone.
A large auction uses 6,500 to 7,500 fuel for each unit of price, and is promised 12,288. One of 524,288 trades, at the highest cap, used 6,800 and fitted the memory. One trade that sweeps a book overspent its 64 steps, so each settlement also has a base of up to 128 units. Native versions keep their budgets, since their history must replay.

A tick of 104,000 actions that all have one bug, on 3 threads. The prototype had 4 threads and 65,536 fuel a unit.

| Bug | Processor ms, two runs | Wall ms | The prototype's wall ms |
| --- | --- | --- | --- |
| None | 137, 171 | 139, 66 | 39 |
| Endless loop | 1,188, 885 | 658, 390 | 843 |
| Endless reads of the ledger | 384, 537 | 137, 192 | 1,974 |
| Recursion | 528, 588 | 282, 244 | 792 |
| Allocating 1 GiB | 178, 252 | 112, 173 | 681 |
| Panicking destructor | 343, 265 | 134, 265 | 404 |
| Endless settlements | 473, 469 | 423, 410 | 619 |
| Endless timers, without the next tick's 30 to 37 | 149, 106 | 83, 110 | |
| Endless hints | 159, 182 | 89, 172 | 202 |
| Subnormal products | 480, 496 | 419, 306 | 2,840 |
| Chasing pointers | 2,175, 2,012 | 888, 1,146 | |
| Divisions | 1,094, 1,029 | 1,095, 661 | |
| Counting bits | 1,514, 1,330 | 920, 564 | |
| Writing to every card | 616, 629 | 360, 363 | |
| A load out of bounds | 693, 719 | 361, 379 | |
| Looping after a write to one entity | 564 | 315 | |
| The same, but ending just within its fuel | 871 | 657 | |

The wall times show the machine's load: some ticks got one core of the three. The prototype was not run in turn with these.

**Still open.** The bound is on the calls that count. A turn with wrong hints may run up to four times, and turns that all write one entity run on one thread, so a game whose actions use all their fuel on one entity would take the processor column as its wall time. The brake must then lower the cap.
And a player who can make an action heavy can make it run after everybody's turn, which some games may reward.

## What a tick costs

18,000 actions of the usual mix, in memory, natively and as a module in turn, with equal hashes. Each figure is the median of 30 ticks.

| Threads | Native processor ms | Module | Median ratio |
| --- | --- | --- | --- |
| 1 | 73, 71, 69 | 100, 95, 92 | 1.38, 1.37, 1.39 |
| 1, later and busier | 73, 83, 65 | 101, 117, 92 | 1.39, 1.43, 1.43 |
| 3 | 73, 67, 74 | 99, 93, 97 | 1.38, 1.43, 1.26 |
| 3, only trades | 96 | 162 | 1.68 |

The prototype had 1.33 to 1.40 here, and 1.16 to 1.24 for whole ticks with their disk and chores. So the aim of 1.1 for a whole witness is not shown, and is not likely without quicker code in the module.

In one profile the module's own code took about twice the time of the native rules, and was most of the difference. Crossing the boundary, copying and restoring were the rest.

## What is left

An independent attempt to make two witnesses differ found three ways to halt a world, all now closed: the bound on compiling, [the service unit](module-votes.md#compiling), and a version number of 4 billion, through which each tick searched for a migration for 35 s. Versions now end at 4,096.
[ARM gives the same results](bugs/modules-were-untried-on-arm.md), under an emulator. Nothing has run on a second version of Wasmtime.
