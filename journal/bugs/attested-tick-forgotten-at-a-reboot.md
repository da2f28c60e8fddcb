# A reopening left out an attested tick without a word

**Fixed for a halt,** and open for a power cut in the two seconds after an attestation. Found by reading [the judge of folders](../one-judge-of-folders.md#what-is-left).

**How it could show.** A quorum attests a tick, and only a witness that is then cut off sees its certificate and shows it. The world halts. The others reboot, which takes their marks, and then lose their logs. Their archives and their notes beside the key end one tick earlier, so they reopen from there with no waiver, and that tick is certified anew.

**Cause.** The note beside the key names only ticks that the witness has seen certified.

**Fix.** A tick that stays attested and unsaved for one to two seconds is written to a second note, `.last-run-*.unsaved`. The judge takes it as it takes the mark: no base leaves it out without `reopen stop --waive`, and a log that lacks it is old. It counts only beside the first note, and a member clears it as it enters a reopening.

**Cost.** One write beside the key for each tick that is that late, and none while the world moves. The simulator's witnesses have no such note yet.

## What remains, and why

If every member loses power within those two seconds and then loses its log, nothing tells of the tick.

No note can bring the tick back, since every copy that the members had is destroyed. It can only make them ask for a waiver. To be sure of that, each attestation would have to wait for the key's disk: the members of a reopening and the signers of a tick may share a single honest witness, and it cannot know whether its attestation was the one that completed a certificate.
That puts a second sync into every tick, and lets a hung key disk stop a witness. Writing each attestation's note at once, with nobody waiting, would compete with the tick's own record wherever key and log share a disk, and would still leave a gap.
A bound that is noted ahead costs nothing, but would veto every reopening without logs, and so tell nothing. Such a reopening already needs `--risk-a-fork --even-without-cheats`, which names this very risk.

**Test.** `a_tick_that_was_attested_and_never_saved_vetoes_an_earlier_base_after_a_reboot` in `crates/witness/src/driver/disks/tests/holes.rs`. It was seen failing with the judge ignoring the note. The fork itself was not played.
