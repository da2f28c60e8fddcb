# Making a game as a module

**Decision.** A game is a small Cargo package. The stock program builds it with a pinned compiler, runs it, and runs its unit tests' worlds. `dev --watch` takes an edit by a real vote. Hollowmere's own module is committed, and new worlds are founded on it.
**Reason.** A newcomer's first build took 13 min 42 s, each edit needed a restart and often a new world, and a voter could not check what it voted for.
**Result.** On three busy cores a new game ticks after 58 s, and an edit is in force after 8 s. In `box-deep` a witness takes 1.01 to 1.10 times the processor time of native rules.
Executing a tick of 114,000 actions still takes 1.25 to 1.31 times as long.

[wasm.md](wasm.md) has the sandbox, and [module-votes.md](module-votes.md) the vote.

## A project without the engine

| Where `TestWorld` runs | |
| --- | --- |
| Linked into the game's tests, as for native rules | The tests would compile the executor, the signatures and Wasmtime, which alone takes 3 minutes on 4 cores. Not built |
| The rules natively, against a mock of the ledger | Shows no fuel, and is a second executor to keep true. Not built |
| **In the stock program, behind lines of JSON on a pipe** | The first `cargo test` took 21 s, most of it for the macros of serde and borsh. The program gains the small crate `solo` |

`fuel_percent` was added since a second try hides a price that is too low. It found one at once: Marches' `Enlist` used 144% of its fuel beside a full chat, and a flood could have made it fail.

The guide, followed once on three cores of a machine with a load of 35, with the compiler installed and the crates in Cargo's cache:

| Step | Wall time |
| --- | --- |
| `new-game`, which is all npm | 15 s |
| `dev --watch`, to the first tick | 43 s, of which the build took 22 |
| An edit, three times | 8.3, 8.2 and 8.0 s: 2.6 s to build, and 9 ticks for the vote, the upload and the notice |
| Installing the compiler from a nearby mirror of conda-forge | 6 s, and 908 MB |

Swapping the module inside the dev witnesses would save those 9 ticks. But the world would no longer replay, and witnesses would need code that only `dev` uses.

The page is a folder that operators name. Inside the module it would need no installation, but each change of a colour would need a vote, and the module's hash would depend on npm.

## One hash everywhere

- **The pin is in the package's metadata.** A `rust-toolchain.toml` would make every Cargo command ask rustup for a download, which some networks refuse, and would not work without rustup.
- **Each fetched package's folder is renamed to its name and version.** Renaming only Cargo's home leaves the registry's folder in every panic's text, and that differs with a mirror.
- **The profile is given on the command line,** and variables that change it are dropped. A test builds with another home, another folder and other flags.
- Cargo mixes the host into the identity of each macro crate, so we expect another hash on ARM. That was not tried, and neither was rustup's copy of the compiler.

| How the program gets Hollowmere's module | |
| --- | --- |
| A build script | `cargo install` would need a second compiler and its target |
| A download at the first start | needs a host that everybody trusts |
| **A committed file, and a test that builds it again** | 300 kB for each change of `rules`, `game` or `guest`. Even a comment can change it, since panics name their lines |

Only the newest module is kept. A world that adopted an earlier one has that in its own history.

## Compiling in every process

Each process that runs Hollowmere's module spends about a second on compiling it. A dev world has six, and with the module as the default that became a fifth of the test suite's processor time.

| Option | |
| --- | --- |
| Cranelift's quick register allocator, without optimising | Slower rules, and larger frames than the bound on the native stack was tested with. Not tried |
| Native rules in the tests' worlds | They would no longer test what a new world runs |
| A cache for every witness | A bit that flips while one compiles would outlive the restart that should cure it, to save a second |
| **A private folder that only `dev` and the test suite name** | The first process compiles, and the others load its code. A dev world took 8.6, 8.1 and 8.6 s of processor time to its first tick, and now 3.5, 3.8 and 3.7 s, or 2.7 and 2.5 s where an earlier one has left the code |

`dev` empties its folder at each start, since compiled code is not sandboxed and a world's folder can come from anyone.

## The heaviest citizen

A citizen with every good, bound and free, eight orders, the longest name, speech and offer, and no health, used 38,837 fuel of 49,152 for one blow. A mob had never got past 24,974.
With the quicker fields below it uses 32,686, and a test keeps every verb under three quarters.

## Speed

18,000 actions in memory on one thread, as multiples of the native rules of before these changes. Three runs each, in turn, on a machine with a load of 40 to 54.

| Change | Times native | Mean fuel of a move |
| --- | --- | --- |
| None | 1.49, 1.49, 1.49; earlier 1.43, 1.49, 1.47 | 9,667 |
| **A citizen's fields without borsh's derived code** | 1.40, 1.42, 1.41 | 7,902 |
| Looking at the fuel only before imports, in loops and at functions' ends (52e1f4d2) | 1.46, 1.46, 1.49, beside the earlier three | 9,667 |
| Both | 1.37, 1.37, 1.37 | 7,902 |
| LLVM's inlining threshold at 800 | too complex to be a valid module | |

Borsh's errors hold a string, so each decoded field went through memory and few were inlined. That code was over half of the module's time. Native rules use the new fields too.
Fewer looks at the fuel were the wrong guess: their branches are never taken and cost little. That change gained 0 to 0.04 for 70 lines on which every hash depends, so it was taken back.
What is left is spread thinly. In a profile, the module's code took about twice the time of the native rules, and the boundary and the restore a third of the difference.

### A whole witness

`box-deep` with phases of 12 and 24 s, at c782a68e, in turn on one machine of 32 cores without IFMA. Every promise was kept, and no tick was late.

| | Native | Module |
| --- | --- | --- |
| Cores of the busiest witness | 1.471, 1.692, 1.567 | 1.480, 1.761, 1.717 |
| Seconds for which the machine waited for its host | 1, 22, 7 | 1, 58, 35 |
| Wait p99, ms | 1,233, 1,262, 1,245 | 1,228, 1,302, 1,266 |
| Tick p99, ms | 478, 489, 478 | 478, 498, 496 |
| Players' moves in the whole run | 36, 17, 17 | 771, 1,817, 787 |
| Wall ms of 114,000 actions in memory, on 8 threads | 96, 115, 98 | 118, 151, 124 |
| Processor ms of the same | 439, 558, 474 | 644, 813, 673 |

The medians give 1.096, within the limit of 1.1, and the pairs 1.01, 1.04 and 1.10. The runs differ by more than the rules do. From the last row, a module costs 1.8 µs an action, or 0.05 cores at this load, and would cost 0.34 at the record's 190,000 a second.
`box-city` and `share-steps` were not run with both, so nothing yet shows that only native rules meet their limits.
