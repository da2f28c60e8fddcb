# Each bulk write merged all locals

**Fixed: a bulk write of unknown length is one call, because a call merges nothing.** Found by a tester (model). No release has the bug.

**How it showed.** A function with 1,023 locals and 7,400 `memory.fill`s of unknown length took 1.59 GB and 1.1 s to compile, where 0.2.0 takes 0.17 GB and 0.4 s.

**Cause.** To [mark a short write without a call](../turns.md), the rewriter put an `if` around the marking of a long one. All locals merge at its `end`, and the limit on merges does not count that.

**Fix.** [The rewriter adds no branch inside a run](added-branches-beat-the-limits-on-compiling.md). That function now takes 0.03 GB and 0.1 s.

**Cost.** A write of unknown length makes a call again. That entry has the measurements.

**Test.** `a_bulk_write_adds_no_branch_to_a_run`. It was seen failing without the fix, with 317 branches and ends for 17.
