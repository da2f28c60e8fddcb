# The test suite: quick tests, a soak, and helpers that do not ship

**Decision.** `cargo xtask test` runs each test in a process of its own, side by side, with the simulated ones at the lowest priority.
`cargo xtask soak` has the 200 seeds and the planted bugs, and CI runs both. Test helpers live in a crate that the program does not depend on.
**Reason.** Cargo runs one test binary at a time, and most of ours spend their time waiting for real ticks. A check that CI does not run
rots, and so would the planted bugs. A Cargo feature cannot keep helpers out of a program that is built beside the lab.

## Side by side

No test was dropped or shortened. Two were added: twenty seeds, and a simulated world of 64 whose leader dies with 20 others.

| Run of `cargo xtask test`, on 32 cores shared with other work | Load average | Result |
| --- | --- | --- |
| with 95 s of building, on top of `0cad8d5` | 34 to 55 | 600 tests in 102 s, and 221 s in all |
| the same build again | 40 at its start | one test hung, and `claims_that_differ_from_peer_to_peer…` in the lab died of a SIGSEGV in batched hashing, which `bb07a02` fixes |
| at `f8dc08b` | 50 to 100 | one test hung; the simulated ones took about twice as long |

The longest test is the browser's, at up to 134 s, so more cores would not help. We have not timed it on a quiet machine, nor run it on 2 cores since.

- **Real witnesses must not starve.** At most half of the cores take tests on a real clock, and the simulated binaries run at niceness 19. A binary that
  nobody has listed counts as real, which is the safe mistake. On 2 cores two tests run at once, as under Cargo, and the page's tests run last and alone.
- **cargo-nextest** does most of this. We did not try it: a fresh machine would have to build it first, and it would not run the page's tests beside the others.
- **The page made everything build again.** Vite wrote `web/dist` anew on each run, the program carries those files, and the lab depends on the program. Now they are replaced only if they differ.
- **Both hangs** were in `gateway/tests/prepared.rs`, which waits without a limit for an update to be prepared. A test is now ended after 20 minutes, and named.

## Planted bugs in CI

One build already served all eighteen, but in a target folder of its own, so it built every library again. It now shares them through Cargo's
`build-dir`. The copy has another version number, so that its crates never take the place of the true ones.

| At | Hunt | Core-minutes, with the build | Slowest to be caught |
| --- | --- | ---: | --- |
| `fb18974` | every seed for every bug | 44 | seeds 348 and 408 |
| `f8dc08b` | four bugs try only the seeds that can show them | 18 | seeds 408 and 732 |

A client that trusts its witness is caught only in a seed with `lie_to_clients`, and not in each of those. Seed 732 was close to the limit of 1,000,
at which an unrelated change would have turned CI red. Those four bugs now search 10,000 seeds, of which they skip most.
Remembering the seed that caught each bug would be cheaper still, but it does not last: one bug moved from 348 to 732 between those two commits.

A unit test plants every bug in memory, and fails if a text no longer fits. Whether the result compiles is left to the soak.

## Helpers

We meant to put them behind a `testing` feature. But `cargo build --release` builds the lab too, Cargo unifies features across one build, and
the program would have been linked against the helpers. So they moved to `crates/testing`, and `xtask/tests/layers.rs` checks that the program depends on neither it nor the lab.
Four tests of `protocol` became integration tests for that. Three small public functions remain that only tests and the lab call:
`Now::on_one_clock`, `World::with_record` and `World::deltas_since`.

## Two things that the suite let through

- **The 32-bit replay did not build for a day.** The redesign made `state` depend on `host` for one line, and the runtime behind `host` does not compile for that processor. Only the last step of `.ci/run` builds it, and nobody had run that step. `state` does without `host` again.
- **One failure is unexplained.** `four_operators_found_a_world…` once saw honest actions expire, at a load average of about 200 on 32 cores, on a draft of [the new brake](slow-machines.md). It has passed in every run since. An action expires after 12 s, so a starved machine could cause that, but we have not ruled out the brake or the client.
