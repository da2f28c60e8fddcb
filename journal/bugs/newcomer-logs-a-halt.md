# A newcomer logged a halt at a switch that was on time

**Fixed.** An epoch stands still only once its first tick is late.

**Who found it.** It was listed among the last release's known issues.

**How it showed.** As its seat began, a newcomer said once that the world was halted, and that it needed a vouch.

**Cause.** Its ordering had seen no cut during the whole notice, and took that for a halt.

**Fix.** While the world moves, the ordering's word counts only from 2.5 s after its epoch's first tick is due.

**Cost.** None.

**Test.** `a_newcomer_speaks_of_a_halt_only_once_its_first_tick_is_late`, in `crates/witness/src/replica/tests.rs`.
