# H2: a witness never fetched the batches of a cut of over 32 ticks

**Fixed.** A halt of 20 s could become final, with no cheat and no lost message.

**How it showed.** After a halt, one cut closes all the ticks that fell due meanwhile. One witness was away while that cut became final,
and another stopped before its ticks were certified. A quorum was up and made cuts final, but certified nothing, also after restarts.

**Cause.** To bound memory, a witness asked for a final cut's batches only if the cut's last tick was within 32 of the next tick that it needed.
For a longer cut that never came true, since the witness could not execute the cut's first tick.

**Fix.** The cut's first tick is compared instead, in `ordering/src/cuts/finality.rs`.

**Cost.** None. Only the first two ticks of a cut carry work, so the bound on memory stays.

**Attack.** A second reader checked the bound against the agenda's floor and against a download, and ran the workload again. Nothing was found.

**Tests.** The workload `regressions/a-needed-witness-missed-a-cut-of-fifty-ticks.toml` certified 18 ticks before, and now 160, with none late.
Beside the other fixes that workload passes without this one too. `the_batches_of_a_final_cut_that_ends_a_long_halt_are_asked_for`, in `ordering/src/orderer/tests.rs`, fails without it.
