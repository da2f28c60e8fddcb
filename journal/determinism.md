# Hunting nondeterminism

**Problem.** At 64 witnesses and 30,000 actions a second, a divergence of one in a billion comes within a day. No single method
finds those, so there are four. [docs/internals/incidents.md](../docs/internals/incidents.md) ties them to other networks' outages.

## 1. Lints

`rules` is `no_std`, and denies floats, hash maps, clocks, unchecked arithmetic, indexing, `unwrap` and unstable sorts by key.
To see that they bite, five offending functions were added to a copy: clippy refused each.

## 2. A committed history

`vectors/history` is 130 ticks of mischief with every verb, outcome, failure and refusal, and an amendment. It must give the
committed hashes on 1, 2, 3 and 16 threads, with cold and warm caches, reloaded at every tick, after undone ticks, unoptimised, with the
clock 30 years back and 70 ahead, and built by Debian's Rust 1.96 for aarch64 and i686 under qemu. All passed at 425afc6.
Its first draft had no successful `cancel`, which the test that counts its variants caught.

## 3. A billion actions

`hollowmere-lab soak` plays one small crowded world after another, 1,000 ticks each, with 2 to 21% mischief. One executor has one thread and
its pages in memory. The other has three threads, prefetches, and reloads from its checkpoint every 40 ticks. Headers are compared and goods
audited at every tick. Each world ends with a rebuild of both roots from nothing, and an audit of all that is held.

| Build | Seeds | Actions | Receipts | Of them failures | Ticks |
| --- | --- | --- | --- | --- | --- |
| ef7ced7 | from 0 | 681,555,556 | 575,079,099 | 72,306,812 | 158,820 |
| 610e478 | from 1000 | 287,968,665 | 241,506,786 | 31,971,231 | 68,695 |
| 008db73 | from 2000 | 71,858,253 | 60,197,632 | 8,450,683 | 16,253 |
| **In all** | | **1,041,382,474** | **876,783,517** | **112,728,726** | **243,768** |

No tick differed, and nothing was lost or made. It took 75 minutes on five cores that others used too. The last worlds of the first run were cut off before their final rebuild.

The first run was stopped because the executor had changed: it now guesses all turns side by side. That showed a hole in the soak. The
guessing is the same on one thread as on three, so both executors would have made the same mistake. From 610e478 on the rules run a third time,
strictly one action after another, and outcomes and records must match that too. A billion actions through *that* executor alone are still owed:
it is about half an hour on five free cores. The actions are unsigned, since a tick never looks at a signature.

## 4. Fuzzers

Random bytes die at the first checksum, so an input edits honest bytes and then forges the checksums ([fuzz/](../fuzz/README.md)).
The first 45 seconds of each target found two bugs. Both need a disk that lies under a good checksum, and both are kept in `fuzz/regressions`.

| Target | Found | Fixed |
| --- | --- | --- |
| `checkpoint`, run 543 | An index could claim a frame of any length: 808 MB were allocated for a file of a few KB. An entity's count of pages was as open | 69b78f0 |
| `restart`, run 62 | A witness believed the tick number of a certificate in its own log without checking it. Given one from the far future, it thought itself behind, and downloaded a snapshot every two seconds for ever. History's newest tick was believed in the same way | 99a8587 |

Later `restart` [lost its way behind the logs' checksums](simulator.md#checks-that-looked-away), and found one more bug once it was mended.

A third alarm was the harness's own: `values` took a deliberately malformed verb for an honest sample. Its samples are now filtered, and the check stayed.

Then ten minutes each, four at a time on a busy machine, found nothing. That build had both fixes, but not yet the executor that guesses, nor
the comparison with a serial run in `ticks`.

| | Runs | Edges | | Runs | Edges |
| --- | --- | --- | --- | --- | --- |
| `values` | 2,291,144 | 3,083 | `snapshot` | 194,223 | 2,613 |
| `ticks` | 127,883 | 3,424 | `checkpoint` | 85,442 | 3,578 |
| `founding` | 466,339 | 2,125 | `history` | 150,984 | 3,781 |
| `gateway` | 431,793 | 1,151 | `peer` | 6,643 | 19,016 |
| `client` | 450,181 | 1,656 | `restart` | 3,753 | 19,443 |
| `proofs` | 3,417,213 | 1,956 | | | |

The last two start four whole witnesses for each run, so they are the least explored, and would repay hours.

**The i686 build paid for itself late.** A loop that only touches memory, to overlap cache misses, summed ids in a `usize`. On 32 bits that overflowed, and the first tick panicked.
