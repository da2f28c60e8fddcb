# H18: with every state folder lost, a world with all its history never started

**Fixed.** The documents said that a state needs no backup, but at least one witness had to keep its own.

**How it showed.** All four witnesses were stopped, and their state folders emptied. Logs and archives were whole. All stayed in `downloading` for ever.
A build that cannot read the old format of the state would have done the same.

**Cause.** A witness without a state knew only how to download one.

**Fix.** A witness makes the first state again from the founding record, checks its roots, and replays its history on it. It does so once all peers
have said that they have no state and nobody has served it for 5 s, or a quorum has said so and nobody has served it for 60 s.
Cheats cannot bring that about, since a third is no quorum. A witness that falls over 400 ticks behind more than a third of its peers downloads from them instead.

**Cost.** The world is halted for as long as a replay from tick 0 takes. If the only witness with a state returns after the others have begun,
they go on replaying. Emptying their state folders again, all before any restarts, makes them download from it.

**Attack.** Cheats alone cannot start a replay, by reading. But a witness whose state had outlived its log [overwrote it with the first](N7-last-state-overwritten.md), which is mended.

**Tests.** `a_world_with_all_its_logs_and_history_outlives_the_loss_of_every_state_folder` and
`a_world_whose_logs_and_archives_are_whole_outlives_the_loss_of_every_state`, both on real processes.
