# T3: the dead keep the cap high, so a flood makes ticks late

**Open.**

**How it showed.** With a third down and one slow machine in the quorum, a sudden flood made three to five ticks late, by up to 1.3 s.

**Cause.** A dead witness's last demand for the whole cap never fades. And a machine that has timed only light ticks asks for the whole cap too.

**What was tried.** Fading the cap of a lane that a cut does not name, and asking only for what recent ticks have shown, kept every tick on time in a trial. That changes which cuts are valid, and was tried only together with the changes for [T4](T4-expiry-after-a-pause.md) to T6, which made another test fail. It is not adopted yet.

**Tests.** `the_dead_do_not_keep_the_cap_above_what_the_living_bear` and `a_machine_that_has_timed_no_tick_does_not_vouch_for_the_whole_cap` in `crates/lab/tests/work.rs` are expected to fail.
