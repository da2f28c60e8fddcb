# N60: signers forked the world although their own states or archives had the later ticks

**Fixed.** The fix below took a failed read for an absence, so a fault of one second at the start still forked the world. Under [the present rules](../restarts.md) such a log is lost, and no word counts until both have been read.

**How it showed.** In the plot `signers_logs_imaged` of `audit/users`, only the log folders of three signers went back to an image of tick 16, and the machines rebooted. Their states were of tick 81. Each downloaded tick 15 from the fourth witness, and all certified ticks 17 to 81 again.
In `signers_imaged_but_archives` only the archives kept the later ticks, and nobody even noticed the fork.

**Cause.** Whole logs everywhere were taken for a loss of power, [which looks the same](S2-old-disks-fork.md). But that leaves no state and no archive beyond the log, and nothing compared them.

**Fix.** Before it answers a roll call, a start looks for a certificate beyond the log's history in its checkpoints and its archive. If it finds one, the log counts as a copied one, and no mark, vouch or consent has effect, until a final cut that closes that tick is shown.
So one such witness keeps the world waiting. One that was merely killed after a download learns that cut from its peers, and needs nobody.

**Cost.** One small read and two listings at each start. An archive that hangs delays the start by 2 s, and then tells nothing.
To go on from an earlier tick, operators must now set later segments aside too.

**Attack.** A second reader reran both plots, which no longer fork, and broke the first fix in four ways, each now mended. A damaged state was overwritten by an older download, and the next reboot forked: it is now kept.
A witness with a full disk answered as if nothing were beyond its log, and the others forked. A vouch, a mark or sure peers outweighed the certificate. And a cheat's file with a late name, once copied into an archive, would have blocked every consent.
No false wait showed in losses of power soon after a long absence, beside a full disk, or with one history destroyed, also at a hand-over. Followers and newcomers are still not asked.
A third reader found one more fork, also mended: a state whose folder had lost its hand-overs was judged before the log's were read.
A fourth broke that mend: with the last hand-over damaged in the state's folder and the first in the log, the chain was whole only together, the state was not judged again, and the world forked. It is now judged again whenever more is known than its folder holds. A fifth only read that mend: it judges again in every case in which the last did, and only a certificate that verifies counts.
By reading, a state tells nothing if its epoch's hand-over is in neither place. To believe it unchecked would let a cheat's state folder, which operators may copy, block a witness. So that is left to [S2](S2-old-disks-fork.md). In the one such run that was tried, the newcomer had the ticks, and nothing forked.

**Tests.** `restored_images_fork_no_world_in_which_one_state_is_beyond_them` and `…_one_archive_is_beyond_them` in `crates/lab/tests/lost_disks.rs` fork without the fix. The seven tests after them cover the attack, with `no_vouch_ends_a_halt_for_a_witness_whose_state_is_beyond_every_log` in `crates/ordering/src/admission.rs` and `only_a_certificate_shows_that_an_archive_is_beyond_a_log` in `crates/history/tests/history/archive.rs`.
