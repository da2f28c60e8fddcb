# A hung state disk was not reported while the witness still signed

**Fixed.** Tests: `a_checkpoint_is_reported_for_as_long_as_it_hangs`, `a_hung_state_disk_is_reported_while_the_witness_still_signs`, and the alert's in `deploy/alerts.test.yml`.

**How it showed.** With every write to the state folder hung, a witness of 93ed34e signed on for 100 s, and `/ready` stayed 200. Nothing was logged.

**Cause.** Signing does not wait for a checkpoint, and no metric showed how one was getting on. The phase `stalled` appears only once signing stops.

**Harm.** No answer was wrong. The operator learned late, and a restart had more ticks to replay.

**Fix.** `hollowmere_checkpoint_running_seconds` says for how long the checkpoint in progress has run. After 60 s the log has an error, `hollowmere status` has a line, and `DiskHung` fires.
`/ready` stays 200, since the witness still serves its players. The distance from the checkpoint's tick to the saved one would have been a poor signal: a witness that catches up passes hundreds of ticks between two healthy checkpoints.
