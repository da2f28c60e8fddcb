# A valid module overflowed the native stack, and stopped every witness for good

**Fixed.** A node measures every frame that it has compiled, and gives the module a stack on which our limit on depth is always met first. No hash changes, so a world that this had stopped resumes with the new build.

**Found by** a tester (a model), with a module of 9 kB: 64 floats, and 19 `br_table`s of 412 labels. One action made all four witnesses exit with 70, at every start.

**Cause.** The native stack had 32 bytes for each unit of a frame's weight. That was the second guess at this number. Labels and merges weigh nothing, and the compiler can give each float a new slot at each merge. This module took 33.5.

## Options

| | Verdict |
| --- | --- |
| A larger constant, or a weight for merges | A third guess. A new weight would also change results. |
| Run the call again on a larger stack | The ledger has already been written and charged, so the executor would need a second kind of undo. |
| Read frame sizes from the compiled code | Wasmtime does not publish them. It would take a decoder for each processor. |
| **Call each function with no weight left** | Chosen. It makes its frame and stops at once, and the engine notes the stack's depth. The same on any processor and compiler that makes a frame whole on entry. |

The stack is the largest `frame * 98,304 / weight`, and one frame more. Wasmtime's own check stays behind it.

| Module | Needs |
| --- | ---: |
| Hollowmere's of 0.2.0 | 175 kB |
| The worst of the earlier test of large frames | 1.8 MB |
| The tester's | 3.3 MB |

**Cost.** One more added function to compile. Wasmtime fixes the stack with its engine, so the code of a module that needs over 1 MiB is copied to a second one. At first it was compiled again, and a tester measured 33 s for 16. A thread with less than the need maps a stack for each call.
Ordinary modules gain: they asked for 3.25 MiB, so the gateway's threads of 2 MiB mapped and unmapped a stack for each description. They now ask for 1.25 MiB.

**Test.** `frames_that_are_far_larger_than_their_weight_still_meet_the_limit_on_depth`. It was seen failing without the fix, with "call stack exhausted".
