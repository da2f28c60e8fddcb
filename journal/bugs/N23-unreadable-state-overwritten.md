# N23: a world's last state was overwritten because it could not be read for a moment

**Fixed.**

**How it showed.** By reading, and then on real processes. One witness of four lost its log and its archive, and the others lost everything, as in [N7](N7-last-state-overwritten.md).
The newest checkpoint of the one state could not be opened for ten seconds. After that its folder held tick 0, where it had held tick 209.

**Cause.** A failed read of a checkpoint counted as damage. A damaged state is not kept, so the witness made the first state again, over the sound one.

**Fix.** The store remembers a failed read. If the state is not whole then, the node writes nothing to it, and opens it again every 5 s.
It counts as damaged only once the node knows a certificate for a tick that was not yet due at its start: a quorum then has a later state. So in a running world a bad sector still needs no operator.
A witness takes that time from its clock as it is set now, or from its peers' if most are ahead.
It also counts as damaged if the log has history and is not known to be lost, old or copied, and more than a third of the peers have saved a tick that is less than 128 before its end.

**Cost.** In a halted world whose peers have saved no such tick, or if its log is lost, old or copied too, such a node stays `opening`, and serves no history, until the read works or its operator moves the state folder aside. In a running one it starts 5 to 10 s later, or once the world has caught up with the clock.
A state whose bytes are read and are wrong is replaced at once, as before.

**Attack.** A second reader saw that the first rule alone halted a quorum which needed that witness, where it had downloaded before. Hence the second.
A third broke both on real processes, with the peers back from older backups. Beside a restored log the state of tick 24 became that of tick 19. Beside a lost log and a clock that was an hour behind, 27 became 20. Both are mended.
The rules still rest on a restore being [noticed](S2-old-disks-fork.md), and on the witness's clock or most of its peers' not being behind. A fourth only read the mended rules, and found no new wait for a follower, a newcomer or a leaver. After a consent or a vouch a restored log counts as current, so one that is given wrongly can still let a later state go.

**Since then.** The two rules only decide when to stop waiting. The state is then set aside and never overwritten, so a wrong clock, vouch or restore can no longer destroy it. See [errors are not absence](../errors-and-absence.md).

**Tests.** `the_last_state_of_a_world_is_not_overwritten_while_it_cannot_be_read`, `a_state_that_cannot_be_read_is_replaced_while_the_world_goes_on` and `so_is_one_whose_witness_the_quorum_needs`,
and the three whose names begin with `an_unreadable_state_`, in `crates/hollowmere/tests/disks/passing.rs`.
