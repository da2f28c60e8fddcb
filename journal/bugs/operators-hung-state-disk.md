# A hung state disk is not reported while the witness still signs

**Open.** No test covers it.

**How it shows.** With every write to the state folder hung, a witness of 93ed34e signed on for 100 s, and `/ready` stayed 200. Nothing was logged.

**Cause.** Signing does not wait for a checkpoint, and no metric shows the age of the newest one. The phase `stalled` appears only once signing stops.

**Harm.** No answer is wrong. The operator learns late, and a restart has more ticks to replay.

**A fix would** export the tick of the newest checkpoint, and alert when it falls far behind the saved one.
