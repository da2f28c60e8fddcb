# A finding of unstable rules was lost if its report could not be created

**Fixed.** Found by reading. `a_report_that_the_disk_refuses_is_written_once_it_can_be` covers the second try.

**Cause.** The driver tried once, and only logged a failure. The finding was otherwise in the replica alone, which ends with the run. A disk that refuses the report also fails the next checkpoint, and the witness then started again by itself, without the finding.

**Harm.** That witness previewed again with unstable rules.

**Fix.** A finding waits in memory that outlasts a run, and is tried every 5 s. No run begins until it is written.
A kill meanwhile still lost it, [until the log folder kept a copy](findings-had-one-copy.md).
