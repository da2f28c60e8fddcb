# Fuzzing modules and letters

**Decision.** The target `modules` builds each module from its script, out of pieces that it repeats and nests up to the validator's limits, and only then spoils the bytes. The target `letters` chooses readers' keys, the text and the sealed bytes.
**Reason.** The costly shapes that [were found by hand](wasm.md#a-bound-on-compiling) are thousands of like instructions, which three edits to an honest module never make. And Hollowmere's own module takes a second to compile, so a run would try few.

| Target | Runs in 7 minutes on a crowded core | Edges | Most memory | Found |
| --- | --- | --- | --- | --- |
| `modules` | 14,563 | 2,366 | 282 MB | nothing, and no input took 10 s |
| the same for 2.5 minutes, under a limit on address space | 5,077 | | 324 MB | nothing |
| `letters` | 677,228 | 292 | 29 MB | nothing |

Those runs traced only the targets and the crates `sandbox` and `letters`, and had the bounds of `fuzz/run`: 60 s, 2 GB, and 64 MB in one allocation.

**What this does not show.** The fuzzer is led by edges of our code, and not by the compiler's time, so it is a weak search for slow shapes. The pieces call no import. A letter's text is sealed only by our own code, so only the unit tests have a writer that encrypts control characters.
