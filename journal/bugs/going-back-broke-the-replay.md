# Going back before the switch of counting left a history that could not be replayed

**Fixed, but for one form.** Found by an independent test of the operator's tools. No release has it.

**How it showed.** Three of four seats tried the new build and went back to d66bea8a. Later the fourth upgraded first. Its word was the last one, so new builds switch in that tick, but the old quorum certified it without the switch. `replay` then called the tick bad for good.

**Cause.** A seat's word that it has the [corrected counting](../counting.md) outlives its build.

**Fix.** A witness gives its word only while every seat that has given one is linked to it with a new build. The link's version says so. A seat's `status` names the seats that are not. A follower or a newcomer has no links, and names those whose word is missing. Where history is shared, an old build pledges by itself, which takes its word back.

**Cost.** A seat that has upgraded and is down now holds the switch up, like one that has not upgraded.

**What remains.** The switch also comes in an epoch's first tick. So a quorum that has gone back, and then removes the only seat without a word, still breaks the replay. That world also keeps the first counting until its seats change again. A second independent test showed both on real processes. There is no failing test, since the tests have no old build.

**Test.** `the_counting_stays_while_a_seat_that_has_said_that_it_upgraded_cannot_show_it`.
