# T3: the dead kept the cap high, so a flood made ticks late

**Partly fixed.** The dead no longer keep the cap high. Cheats that stay in touch and stop signing still do.

**How it showed.** With a third down and one slow machine in the quorum, a sudden flood made three to five ticks late, by up to 1.3 s.

**Cause.** A cut keeps a dead witness's last demand for the whole cap, although the cap must be what a quorum of the living bears. And a machine that had timed only light ticks asked for the whole cap too.

**Fix.** Each whole report tells what the sender's own machine bears. While peers are silent or catching up, a witness demands no more than a quorum of the rest bear. A machine vouches for half of the cap, or for what its recent ticks have shown.
The same cuts are valid as before, so logs and frozen histories read as they did. To fade a silent lane's cap inside the cut was rejected: an upgraded witness would have stopped at the final cuts in its own log.

**Cost.** `Holds` has one more field, so builds from before and after do not read each other's whole reports. A quiet world shows half of its cap, and a step in the load gets more only after two or three ticks.
Cheats that claim the whole cap and stop signing as a flood begins are still met only by the brake on certificates: to the others, one slow honest machine looks like one more liar.

**Attack.** A second reader put two cheats that sign wrong hashes in place of the two dead of seven: 5 ticks were late, the slowest at 2.7 s, and 6 if they had cheated since before the flood. No fix was tried.
To count a peer as absent while its signatures are missing might mend the second case. Against cheats that sign until full ticks are ordered, only the slowest machine's own figure would do, and any one liar could then hold the cap at a quarter.
By reading, a third of liars alone get no lower than the slowest honest machine, and beside one more absentee they can hold the cap at a quarter. Among 64, a cap amended to half or less stays at its floor while ticks have under about 870 units, since such ticks show too little: a lone busy lane then gets 406.

**Tests.** `the_dead_do_not_keep_the_cap_above_what_the_living_bear`, `nor_do_those_who_die_just_before_a_flood` and `a_machine_that_has_timed_no_tick_does_not_vouch_for_the_whole_cap` in `crates/lab/tests/work.rs`.
`nor_do_cheats_who_vouch_for_the_whole_cap_and_stop_signing_as_a_flood_begins` is expected to fail.
