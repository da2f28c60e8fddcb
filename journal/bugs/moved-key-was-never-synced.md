# A power cut after a move emptied the key and its notes

**Fixed.** A secret is synced whenever it is read, and a start syncs the node's other files wherever they lie, since `cp` and `mv` sync nothing. Found by a tester (model).

**How it showed.** A witness moved house by the guide, with its key on another disk than its log. It signed, and the power failed within 30 s. The key, the settings, the record and the addresses had 0 bytes. On one disk, the notes beside the key were emptied alike, and then no vouch counted.

**Cause.** A start synced those files and the state only if they shared the log's device, and the notes never.

**Fix.** `files::secure` syncs a file and the names that lead to it. A search for the same mistake found that no command synced a hot key, a cold key or a citizen file that it read, that a settings file of another name and a sentry's card were left out, and that `init` did not sync the folder that it made. Ballots, endorsements and new keys were synced already. An archive on another disk is still left out, since it may be huge or hang. The guide says to run `sync`, and `doctor` [has it checked and synced](cut-archive-was-called-whole.md).

**Cost.** A few syncs of clean files in each command. A start waits for what is unwritten of its state.

**Tests.** `a_start_syncs_its_key_notes_settings_and_state_on_another_disk_than_the_logs` and `a_command_syncs_the_copy_of_a_secret_that_it_relies_on` in `crates/hollowmere/tests/disks/moving.rs`. Seen failing without the fix.
