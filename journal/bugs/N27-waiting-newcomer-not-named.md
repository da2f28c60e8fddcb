# N27: nobody named a newcomer that waited for a vouch

**Fixed.**

**How it showed.** In the plot `nemesis4_seats` with the seed 296322 the world halted at the last tick before a newcomer's first. The newcomer was `unsure`, and no witness's `status` named it. Its own named a leaver, who needed no vouch.
A second witness became `unsure` only after the first vouch, which the guide did not foresee.

**Cause.** A witness knew who waits by seat, in the committee of the next tick, and its report gave those seats the names of the newest tick's committee. In an earlier halt it did not look at the next committee's roll call at all.

**Fix.** The status carries names, from the committee that the seats belong to. It adds a newcomer or a leaver that waits in the other open epoch. `hollowmere status`, the log and the alerts use those names, for lost and copied logs too.
The guide says that a second round of vouches can be needed. A leaver and its newcomer share no epoch, so neither names the other.

**Cost.** `/status` has a new field, `names`. Until the newcomer's first tick its seat's row still bears the leaver's name, and `consent --without` takes that name.

**Attack.** A second reader saw the test fail once the other epoch's callers were left out, and only read the rest. A liar can add no name but its own, and names are escaped.

**Tests.** `a_newcomer_that_waits_in_a_halt_is_named_and_its_leaver_is_not_named_for_it` in `crates/hollowmere/tests/operators/succession.rs`. It halts during the notice, and not at its very last tick.
