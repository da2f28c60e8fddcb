# One failed state cost those of the next ten minutes

**Fixed.** Found by an independent check of the promises, on the unchanged program.

**How it showed.** With periods of 20 ticks, a follower's `states/` was unwritable for 6 s. It then archived no state in four periods, on a sound disk.

**Cause.** The pause after a failure was 600 s, whatever the period.

**Fix.** The pause is a quarter of a period, and at most 600 s.

**Cost.** None with the default period. With a short one, a failing archive is tried more often.

**Test.** `a_failed_state_costs_no_later_period_its_state`.
