# N80: `retire` failed when its running witness removed a file

**Fixed.** No key was erased, and the command could be given again.

**How it showed.** In the plot `bad_copies_beside_a_leaver` of `audit/users`, with the seed 139894, `hollowmere retire` ended with "cannot read the hand-overs in data/state/files: No such file or directory" while it waited for its hand-over.

**Cause.** To find the hand-overs, a command lists the state's folder with each file's length. The running witness had removed a file between the listing and the question for its length. `doctor` and the other commands that read the hand-overs could fail so too.

**Fix.** A file that has gone by then is left out of the list.

**Cost.** None.

**Attack.** By reading, a second reader found that it hides no loss: a node lists its state under its own lock, and a file that is left out counts as one that was gone before. `retire` erases a key only for a certificate of a later committee.
`holders`, `doctor` and the readers of a running node's log already step over a file that has gone. The test passed 60 times of 60, and once at the lowest priority on busy cores.

**Tests.** `a_folder_can_be_listed_while_its_owner_removes_files` in `crates/state/src/disk.rs`. That plot with that seed now passes, and so does `retire_is_slow`, which showed the bug on purpose.
