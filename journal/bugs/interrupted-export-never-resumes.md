# An interrupted export failed at every later run

**Fixed.** Found by an independent test of history, on the unchanged program.

**How it showed.** `replay --export` got Ctrl-C after tick 10,000. From then on the same command said "export lacks tick 0, but the replay begins after tick 10000".

**Cause.** The replay saved its state without regard to the export, whose unfinished files a kill loses. A failed write of the export, such as on a full disk, did the same to a `--work` folder.

**Fix.** No state is saved that is ahead of the export's finished files: the files are ended before each checkpoint, and nothing is saved after the export has failed. A default work folder that is ahead all the same is begun anew.

**Cost.** Files end at least every 10,000 ticks, so a quiet world's export has more of them.

**Test.** `a_replay_keeps_no_state_that_is_ahead_of_its_export`. Only the tester's script reaches a checkpoint.
