# N60: signers forked the world although their own states or archives had the later ticks

**Fixed.**

**How it showed.** In the plot `signers_logs_imaged` of `audit/users`, only the log folders of three signers went back to an image of tick 16, and the machines rebooted. Their states were of tick 81. Each downloaded tick 15 from the fourth witness, and all certified ticks 17 to 81 again.
In `signers_imaged_but_archives` only the archives kept the later ticks, and nobody even noticed the fork.

**Cause.** Whole logs everywhere were taken for a loss of power, [which looks the same](S2-old-disks-fork.md). But that leaves no state and no archive beyond the log, and nothing compared them.

**Fix.** Before it answers a roll call, a start reads the tick of its newest checkpoint and the name of its archive's last segment. If either is beyond the log's history, the log counts as a copied one, and no consent has effect, until a final cut that closes that tick is shown.
So one such witness keeps the world waiting. One that was merely killed after a download learns that cut from its peers, and needs nobody.

**Cost.** One small read and two listings at each start. An archive that hangs delays the start by 2 s, and then tells nothing. Nor does a witness that cannot start for a full disk tell of its state.
To go on from an earlier tick, operators must now set later segments aside too.

**Tests.** `restored_images_fork_no_world_in_which_one_state_is_beyond_them` and `…_one_archive_is_beyond_them` in `crates/lab/tests/lost_disks.rs` fork without the fix.
