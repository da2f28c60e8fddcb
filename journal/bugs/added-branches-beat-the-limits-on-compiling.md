# Added branches beat the limits on compiling

**Fixed: the rewriter adds no branch inside a run, because the limits count only runs.** Found by a tester (model). 0.2.0 has the bug.

**How it showed.** A valid module of 44 kB, with 4,000 values alive across 8,000 `memory.grow`s, took 25 s and 4.7 GB to compile. Both grew quadratically. `memory.fill` and `memory.copy` did the same.

**Cause.** The rewriter checked the fuel with a `br_if` at each of those three instructions. So a function that counted as one run had thousands of blocks.

**Fix.** Each becomes a call of an added function, which pays, checks, marks and then does the work. That function has no weight, so the limit on depth is unchanged.
A write of a constant length up to 512 bytes stays in place, since the compiler may make a few moves of it. The sign of the fuel is put into the address of its mark, so without fuel the mark traps, and that counts as out of fuel.
The module now takes 0.1 s and 0.04 GB. With 5,000 short fills or copies it takes at most 0.5 s and 0.1 GB, where those of 8 bytes took 17 to 20 s and 2.7 GB.

Counting the branches in the limits would have made valid modules invalid. Paying for a constant length at the start of its run would have changed how some calls end.

**Cost.** No fuel count, ending or format changed. A call whose fuel ends at a short write now ends by a signal, as any trap does.
A turn may take 0.05 µs more, which is within the noise. In six pairs of `modules ticks 1 20000` on a busy machine, with about 2.7 µs for a native turn, the module's time over the native time was:

| | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.279 | 1.357 | 1.306 | 1.281 | 1.282 | 1.325 |
| After | 1.292 | 1.319 | 1.347 | 1.295 | 1.358 | 1.328 |

**Tests.** `growth_adds_no_branch_to_a_run` and `a_bulk_write_adds_no_branch_to_a_run` were seen failing without the fix.
`a_bulk_write_that_takes_the_last_fuel_is_the_last_thing_that_a_call_does` passes before and after it, and was seen failing when the mark ignored the fuel.
