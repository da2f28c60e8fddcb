# T8: recoveries miss their allowance

**Partly fixed.** A start no longer waits for other programs' writes, and a witness whose replay is slow downloads. After a minute's pause or outage under heavy load, signing can still take more than 10 s.

**How it showed.** After a pause of a minute a witness signed again in 10.3 s at the peak, and in 22.6 s with full ticks, where 10 s are allowed. Beside a busy file system a start has taken 97 s.

**Cause.** The runtime calls `syncfs` at its start, so that what a killed process wrote is durable before it is read, and has no setting for that. After a pause the witness executed every tick that it had missed, up to 400, however slow that was.

**Fix.** The program defines `syncfs` itself. A start syncs each file and folder of the log and the folders above it. Where they share its file system, it also syncs the state, the key, the founding record, the addresses, `hollowmere.toml`, and the archive's 64 folders that changed last. If any of that fails, it syncs the whole file system as before.
A witness that is 50 ticks behind, and has not just downloaded, times four of them. If its replay would take over 12 s, and over 8 µs for each action, it downloads the difference of the states, which is checked against a certificate like any download.

| Signing again after 60 s; one run each, on a busy machine | Replay | Download |
| --- | --- | --- |
| The state alone: 100 ticks of the peak, 4 GB, 4 cores. The difference has 242 MB | 14.5 s | 6.7 s |
| Four real witnesses at a quarter of the peak | 6.3 s | 8.4 s, which is why the bound is 12 s and not the 7 s of that run |
| The same, and the woken one has a third of a core | not before the run ended; about 200 s at its pace | 32.6 s, of which the ticks after the download took 22 |
| Simulated at 1:100, where a download costs no processor time | 26.5 s | 3.5 s |
| The same, with links at 1:100 too | not before the run ended | 24.3 s, and 14.3 s since ticks come [in pieces](../pieces.md) |

**What remains.** A witness cannot sign a state that it does not hold, so it must fetch either the inputs or the difference, and neither is bounded by 10 s of its link. A minute of full ticks has up to 1.7 GB of inputs, which take 14 s at 1 Gbit/s, and the allowance is the same after any pause.
A download needs the last 128 records too, or a tick could be lost, so it saves processor time and no bytes. The peak's 10.3 s lie under the bound, and stand. Hashing once for several ticks would meet that case, and [was not built](../signing-again.md#after-a-pause). Nothing was measured again at full size.
At the target, a minute's inputs alone [take 9.5 s of the link](../pieces.md#the-roofline).
Since a witness [asks for fewer batches](../asking-less.md), a fifth of that load on a fifth of that link takes 10.2 s, and the table's last row 12.3 s. On 64 machines a replayed tick of the target took about 125 ms, at which a minute needs 17 s. The pages of three ticks are now read at once, which may shorten that.

**Cost.** One function of the C library is replaced, in `unsafe` code. Files that an operator copies into the archive are no longer synced by a start. A download costs peers the difference, and a short slow spell can set off one that takes longer than the replay would have.

**Attack.** A second reader tried the start. It no longer synced the key, the founding record and the settings, so a power cut soon after a first start could have left them empty. It also walked every folder inside the log's, such as an archive or an unreadable `lost+found`. Both are mended, and `a_start_syncs_its_key_and_settings_and_no_other_folder_in_the_logs` shows them.
Another tried the download, simulated with four witnesses. With the woken one needed for the quorum, or beside a cheat with false snapshots, six runs had 0 to 14 late ticks where the replay had 15 to 36. With links at 1:100 the gain was as little as 3 s of 23, and it was never a loss.
Wiping a peer, or cutting all peers' power, during the download lost no tick and left nobody waiting for good. Cheats cannot set one off by claims: an honest peer must have saved a certified tick 50 ahead. A download's processor time is not simulated, so a loss on real machines near the bound is not ruled out.

**Tests.** `a_start_syncs_all_that_it_inherits_and_nothing_of_other_programs` and `a_sync_that_fails_at_a_start_is_not_taken_for_a_bug` in `crates/hollowmere/tests/disks/room.rs`. `a_witness_signs_within_its_allowance_after_a_minutes_pause` in `crates/lab/tests/known_issues.rs`, where `so_does_one_that_must_fetch_that_minute_through_a_link_of_the_same_scale` is expected to fail. `so_does_one_that_starts_after_a_long_outage_at_the_peak` failed while a witness that had just started never took the shortcut.
