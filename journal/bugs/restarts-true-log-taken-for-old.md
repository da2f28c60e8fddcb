# A true log was taken for an old one after a kill

**Fixed.** Nothing was lost, but the world stayed halted.

**How it showed.** `a_halted_world_goes_on_although_every_state_is_beyond_the_last_sound_record` failed once, and so did its neighbour with one damaged record. Three of four witnesses were killed just after a checkpoint of their newest tick, lost its record, and then called their logs old.

**Cause.** A state is compared with the newest tick that the log shows to be final. That counted only the log's own copies of finalizations, which are written late. The engine's journal, which is synced before a tick is attested, was left out. This was found by reading.

**Fix.** The cut of the journal's newest finalization counts too. So do the cuts of its earlier finalizations, since the newest one's may never have arrived.

**Tests.** That test shows it only if the kill comes right after the checkpoint. `a_true_log_reaches_a_checkpoint_although_the_cut_of_its_newest_finalization_never_came` forces that moment.
