# A finding of unstable rules is lost if its report cannot be created

**Open.** Found by reading. No test covers it.

**Cause.** `Driver::record` tries once, and only logs a failure. The finding is otherwise in the replica alone, which ends with the run. A disk that refuses the report also fails the next checkpoint, and the witness then starts again by itself, without the finding.
`record` also removes the old file first and writes in place, so a kill can tear a `split-vote.json`.

**Harm.** That witness previews again with unstable rules. The inquiry after a start guards only a halt that is a minute old.

**A fix would** keep the finding across runs, and write reports by a rename, trying again until that works.
