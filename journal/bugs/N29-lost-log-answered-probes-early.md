# N29: a witness with a lost log could help to a lease on a stale tick

**Fixed.**

**How it showed.** By reading, and then in a unit test. A witness signs a tick and loses its disk and its mark. Only cheats hold the tick's certificate, so no report names it. On 43 reliable reports the witness answered probes with the tick before.
With 21 cheats and 21 witnesses that missed the tick, that makes a lease on a tick that is not the newest. No run went as far as that.

**Cause.** A log that is not sure answers with the newest tick that it knows to be final. The roll call shows it that tick, but a lost or old log did not wait for the roll call.

**Fix.** Until it is admitted, such a witness answers no probe before ordering has judged the answers of 43 peers with logs, or of all. One of 43 is an honest signer of the tick.

**Cost.** It begins to answer probes one roll call later at most, where those peers answer.

**Attack.** A second reader only read it, and found nothing.

**Tests.** `a_lost_log_answers_no_probe_before_its_roll_call_has_shown_what_is_final` in `crates/witness/src/replica/tests.rs`, and `it_is_informed_by_43_peers_with_logs_or_by_everybody` in `crates/ordering/src/admission.rs`.
