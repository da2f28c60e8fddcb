# The release profile

**Decision.** Link-time optimization stays off, and the program is built for any x86-64.
**Why.** On hashing, inputs, receipts, the rules and signatures, the thin kind gained nothing, and the fat kind lost: receipts took 2.3 times as long.
The hot loops already choose their instructions when they run.

The examples `costs` and `crowd` were built each way, and ran at once on each of three cores of a busy virtual AMD EPYC, timed by processor time. A whole witness was not measured, nor its time to link.

| | As shipped | One codegen unit for `game`, `rules`, `protocol`, `state` and the signature library | `lto = "thin"` | `lto = "fat"` |
| --- | --- | --- | --- | --- |
| Receipts, ns an action | 256, 309, 297 | 255, 297, 285 | 245, 298, 289 | **554, 724, 689** |
| Decoding an action with borsh, ns | 125, 99, 120 | 97, 86, 93 | 119, 103, 117 | 94, 86, 96 |
| The rules, ms for 900 actions | 2.0, 2.0, 3.3 | 2.0, 1.9, 3.1 | 2.0, 1.9, 3.2 | 1.9, 1.8, 3.2 |
| Settling an order, µs | 4.1, 4.1, 6.5 | **4.7, 4.6, 6.7** | 4.3, 4.1, 6.3 | 3.9, 3.9, 6.5 |
| One signature, µs | 19.0, 27.7, 20.5 | 18.0, 27.0, 19.2 | 19.0, 28.1, 20.4 | **20.3, 29.8, 21.6** |
| In a pool of 2,048, best run | 3.82 | 3.74 | 3.86 | **4.30** |

## The signature library alone

That one library is compiled as one unit, which costs the build no time that we noticed. A small program checked pools of 3,072 distinct keys, and its builds ran at once on each of four cores of a busy virtual AMD EPYC.

| Processor seconds | With IFMA | The library for other processors |
| --- | --- | --- |
| As it was | 2.02, 1.86, 1.82, 1.91 | 1.21, 1.18, 1.09, 1.12 |
| **The library as one unit** | **1.97, 1.78, 1.77, 1.87** | 1.21, 1.19, 1.11, 1.12, so that is left alone |
| The caller as one unit | 2.03, 1.84, 1.84, 1.91 | 1.22, 1.22, 1.08, 1.11 |
| The caller without overflow checks | 2.08, 1.89, 1.86, 1.94 | 1.21, 1.18, 1.08, 1.12 |
| Both as one unit, with `opt-level = 2` | 2.97, 2.59, 2.49, 2.78 | 1.31, 1.28, 1.16, 1.19 |

In other runs of three, thin optimization gained under 1%, and the fat kind lost 7 to 9%, but gained 6% with one unit for everything. `x86-64-v3` with one unit gained 3 to 5%.
Neither is taken: the first would link every test program that way, and the second would not start on older processors.
The library's loop calls `load_points`, `add_mixed_regs` and `store_points`, which are not marked for inlining. No setting for one package changes that.

## Why fat optimization lost on receipts

Fat optimization probably keeps [the hash kernel's loop](hashing-in-lanes.md) from being vectorized. Its machine code was not read.
