# A user's clients could forget a hand-over

**Fixed.** A client that has seen a hand-over must never again trust the committee before it, whose keys may leak. Three things let one start from the founders again. To be deceived, it would then also have to meet a quorum of retired keys.

| Fault | Fix | Test |
| --- | --- | --- |
| TypeScript and Python asked whether a kept file exists, which is also false if its folder cannot be read. | They read it, and take only "no such file" for an absence, as Rust does. | `a later run does not go back to the founders`, in both. Each failed before. |
| Neither synced the folder after its rename, so a power cut could lose the file. | Both do. Python's two copies of that write are one. | none |
| The command line and the libraries kept a chain each in the same folder, and neither read the other's. | The command line uses `KeptChain`, and takes in the file that 0.1.0 left. | `the_world_that_93ed34e_left_plays_on_and_replays` |

The copy beside a citizen file stays JSON: people carry it with the key, and `verify --handovers` reads it. A witness's copies stay behind its disk traits, where the simulator can fail them.

Small files now have two atomic writes, one for each way to reach a disk: `durable::replace` for a path, and `Disk::replace` for a witness's state folder.
Drafts, cards, ballots and `founding.json` had been cut to nothing and written in place, so a full disk lost the old file (`a_write_that_fails_leaves_the_old_file_whole`).
Checkpoints, archive segments and exports are written in pieces, and keep their own renames.
