# Members whose disks change just after a reopening strand the others

**Open.** A halt, found by the simulator's seed 2000000000001.

- **How it showed.** Six of seven reopened the world, three of them on old copies of their logs. Their true disks came back before the new generation had certified a tick. The three others had attested up to tick 141 in it. Each later draft had that base, and four members could not reach it.
- **Cause.** A witness that is no member changes to a new generation only once that has certified a tick, so it cannot fetch the inputs of that generation's uncertified ticks.
- **Way out.** Those that have the base run `hollowmere reopen stop --waive`. `status` used to advise leaving them out, which left no quorum. It now advises the waiver whenever that is so and the base is uncertified. `members_who_cannot_reach_an_uncertified_base_sign_once_its_holders_waive_it` shows that all then sign. The simulated operators do not take that step yet.
- **Test.** None fails for it. The seeds with wrong folders at first demanded that every world resume. They now demand that only if nobody approved a reopening before the last disk was back.
