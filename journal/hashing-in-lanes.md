# Hashing in lanes

**Decision.** Short inputs are hashed side by side by a BLAKE3 kernel of our own, in `protocol/src/hash/lanes/`. Tree nodes and single inputs stay with the library.
The rounds are written once, in safe Rust, and the compiler vectorizes them for each processor. Only the loads are written apart, for AVX-512 and AVX2.
**Why.** The library's lanes take only whole blocks, equally many in each, so nearly every input's last block was hashed alone, at about 100 ns.
Short inputs now cost a quarter of what they did, and no hash has changed.

## Figures

`cargo run --release -p hollowmere-protocol --example costs -- hashes`, on a virtual AMD EPYC with AVX-512 whose other cores were all busy. Its cores differed by up to 1.6 times,
so old and new ran at once on each of three cores, and were timed by processor time. Each figure is a median of 21, in ns for one input.

| Input | Alone | Before | Now |
| --- | --- | --- | --- |
| 61 to 79 B, an action's body | 196, 199, 226 | 178, 166, 200 | 35, 30, 49 |
| 80 to 199 B | 299, 301, 380 | 177, 187, 223 | 35, 35, 57 |
| 250 to 449 B, a citizen | 694, 691, 779 | 298, 276, 373 | 75, 69, 112 |
| 1 to 4 KiB, a page, not in the cache | 4,349, 4,194, 5,161 | 1,748, 1,529, 1,969 | 600, 604, 791 |

Sixteen lanes can compress a block in about 8 ns. The kernel takes 11 to 15 ns with its loads and sorting.

Each kernel was also forced on this processor, in a separate program. No real AVX2 or ARM machine was timed.

| ns for one input, three runs | AVX-512 | AVX2 | Portable, as SSE2 |
| --- | --- | --- | --- |
| 61 to 79 B | 34 to 36 | 71 to 82 | 145 to 153 |
| 250 to 449 B | 61 to 94 | 155 to 202 | 304 to 423 |

## What was tried

- **Only the library.** `hash_many` fixes a block's length at 64, and that length goes into the hash, so padding cannot help.
- **Rounds in intrinsics** would be needed once for each instruction set. A plain loop over the lanes compiles to the 224 `vprold` and 336 `vpaddd` that one would write by hand.
  The price is that it depends on the optimizer: [fat link-time optimization](release-profile.md) made hashing 2.3 times as slow. Run `costs` after changing the compiler or the profile.
- **Prefetching.** The processor does not follow sixteen streams: over half of the kernel's time went to loads. Asking two blocks ahead took pages from 1,490 to 930 ns (one run each),
  but short inputs from 55 to 67 ns, so only inputs over 512 B get it.
- **Nodes in our kernel too** (9841ccd6) took 45 to 60 ns against the library's 25 to 37. They are two whole blocks, and need no sorting. They went back to the library, and without the old copy take 18 to 20 ns where the old code took 25 to 33.

## Safety

`unsafe` is three expressions in `x86.rs`: a masked load, and two calls after a check of the processor's features. A test compares every kernel with the library at every length up to 10,000 B, and the fuzz target `lanes` on mixed lengths.
In one further run, 975,000 inputs that began or ended at an unreadable page all agreed in all three kernels.
