# The test suite: one queue, and cheap simulations

**Decision.** cargo-nextest runs every test, lint and script of all three languages from one queue, each in a process of its own, the longest first. Tests on a real clock have a quarter of the cores to themselves, and a disk in memory.
The nodes of a simulation share their verdicts on BLS signatures. Test helpers live in a crate that the program does not depend on.
**Reason.** A run took 35 to 55 minutes in stages that each waited for their slowest test. In one queue it is bound by processor time, and the largest part of that was one pairing, computed again by every simulated node.

## One queue

Our own runner had 285 lines, and ran the lints, the quick tests, the long ones, the planted bugs, the other builds and the audit one after the other. Nextest comes ready-built from conda-forge, and `xtask/tests/scripts.rs` offers it all that is not a Rust test.
Nothing is retried. Each run measures every test, and `cargo xtask keep-durations` keeps those figures to order the next.

| Kind | Runs | Why |
| --- | --- | --- |
| real clock | on all cores, at the usual priority | An action expires after 12 s, so a starved witness fails its test. A program that nobody has listed counts as real, the safe mistake. |
| builds | on three quarters of the cores, at niceness 19 | |
| simulated | on the same cores, only when they are idle | No result depends on their speed. |

- **Priorities do not reach across sessions.** Linux's autogroups share the processor evenly between sessions, and niceness counts only within one. So a build from another terminal starves the real witnesses however nice it is. Keep the machine quiet for a run.
- **A disk of their own.** Beside builds and 48 worlds, a witness that synced its file system waited over two minutes. `.ci/on-own-disk` puts temporary files on ext4 in memory.
- **And their own `/dev/shm`.** Killed processes leave files of libfaketime there, and the `faketime` program refuses to start under an id that has some. Ids repeat within one run too, so the replay preloads the library, which does not mind.
- **Searches run their seeds side by side.** One at a time, they were the run's last 8 to 16 minutes.
- **The page made everything build again.** Vite wrote `web/dist` anew on each run, and the program carries those files. Now they are replaced only if they differ.

## Cheaper simulations

BLS was 60% of a small seed's time: every witness, bot and observer checks the same seed and the same certificates. A thread that simulates now keeps each verdict under a hash of the keys, the tag, the message and the signature.
The library still judges every distinct signature once, forged ones included. [We had refused this](simulator.md#decisions) as a way around verification in the crate that ships. But the table can hold only what the library has said, and the program never switches it on.

| Change | Measured on | Before, core-seconds | After |
| --- | --- | ---: | ---: |
| Shared verdicts | the 22 seeds up to 25 with at most 7 witnesses | 86 | 42 |
| `memmem`, newest file first, to see whether a tick was synced | a halt of a quarter of an hour | 18 | 10 |

Each is one run on a busy machine, and the last figure is by the clock. Three seeds had the same fingerprints with and without the table. The old search compared at every byte of all history, for each tick.

What is left is flat. BLS takes 7 to 40%, since each witness adds up another quorum of shares. Ed25519 takes 4 to 18%, the allocator 3 to 8%, and the runtime 3 to 7%. Two further steps were not built:

- **No pairing for a sum of shares that the thread itself signed.** That would save about a fifth, but simulations would no longer run the check that ships.
- **Shared verdicts on Ed25519.** A check in a batch costs 4 µs, so that would save under a tenth.

## Whole runs

Each began with a fresh clone, on 32 cores.

| At | Beside it | Build, minutes | Tests | In all |
| --- | --- | ---: | ---: | ---: |
| one queue | not noted | | | 34 |
| shared verdicts | other builds | 6.8 | 21.1 | 28.5 |

In the second, the tests counted 377 core-minutes: simulations about 170, planted bugs 64, the other builds 29, the stranger's build 17, lints 7, and real worlds most of the rest. That leaves out processes that a test killed without waiting for them.

We suspected that each of the 92 test programs compiles the witness again. Those of the lab do not, and take seconds each. Of the time that the build's jobs ran, libraries took 42%, integration tests 27%, our own crates 13%, their unit tests 12%, and examples 4%.
The witness is generic over its runtime, so it is compiled anew in `hollowmere`, the lab, their unit tests, and five more test programs. Merging `failures`, `chain` and `reach` of the witness's crate is the next gain. The build now goes on while Debian's packages are installed.

## Judging a change

`cargo xtask check` runs the lints, twenty seeds, and the brief unit tests and simulations of the crates that changed. It builds incrementally, and hardly optimises the two crates that compile the whole witness.
On a busy machine, with the tests on five cores, a changed constant in the witness took 81 s. The first such run took 237 s, and one with every crate stale and fully optimised took 385 s.

## Planted bugs in CI

One build already served all eighteen, but in a target folder of its own, so it built every library again. It now shares them through Cargo's
`build-dir`. The copy has another version number, so that its crates never take the place of the true ones.

| At | Hunt | Core-minutes, with the build | Slowest to be caught |
| --- | --- | ---: | --- |
| `fb18974` | every seed for every bug | 44 | seeds 348 and 408 |
| `f8dc08b` | four bugs try only the seeds that can show them | 18 | seeds 408 and 732 |

A client that trusts its witness is caught only in a seed with `lie_to_clients`, and not in each of those. Seed 732 was close to the limit of 1,000,
at which an unrelated change would have turned CI red. Those four bugs now search 10,000 seeds, of which they skip most.
We thought that remembering the seed that caught each bug would not last, since one moved from 348 to 732 between those two commits. But a stale seed costs only the search that ran anyway.
So the last seeds are now tried first, and the command line's crate, of which a simulation runs next to nothing, is not optimised. With 21 bugs the two changes together took the job from 64 core-minutes to 21, of which the hunt is about one. They were not measured apart, and the second figure is of an incremental profile.

A unit test plants every bug in memory, and fails if a text no longer fits. Whether the result compiles is left to the soak.

## Helpers

We meant to put them behind a `testing` feature. But `cargo build --release` builds the lab too, Cargo unifies features across one build, and
the program would have been linked against the helpers. So they moved to `crates/testing`, and `xtask/tests/layers.rs` checks that the program depends on neither it nor the lab.
Four tests of `protocol` became integration tests for that. Three small public functions remain that only tests and the lab call:
`Now::on_one_clock`, `World::with_record` and `World::deltas_since`.

## Two things that the suite let through

- **The 32-bit replay did not build for a day.** The redesign made `state` depend on `host` for one line, and the runtime behind `host` does not compile for that processor. Only the last step of `.ci/run` builds it, and nobody had run that step. `state` does without `host` again.
- **One failure is unexplained.** `four_operators_found_a_world…` once saw honest actions expire, at a load average of about 200 on 32 cores, on a draft of [the new brake](slow-machines.md). It has passed in every run since. An action expires after 12 s, so a starved machine could cause that, but we have not ruled out the brake or the client.
