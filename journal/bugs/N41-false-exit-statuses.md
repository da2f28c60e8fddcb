# N41: players' commands exited with 0 when they had not succeeded

**Fixed.** Both cases now end with status 1 and a reason.

**How it showed.** Found by reading. `hollowmere look tick > /dev/full` wrote nothing and exited with 0, as did `watch`.
And `act` would exit with 0 for an action that failed in the game, if the failure was one that only newer rules know. That part was shown in a unit test, since no such rules exist yet.

**Cause.** Every error in writing was taken for a reader that had had enough, as `head` has. And whatever outcome could not be read as a failure counted as a success.

**Fix.** Only a closed pipe ends `look` and `watch` with 0. `act` succeeds only on an outcome that it can read, and otherwise says that the action applied and that this build is too old.
The three libraries already report such an outcome as outdated.

**Cost.** With an outdated build, `act` also exits with 1 for a success that it cannot read.

**Attack.** A second reader only read the change, and found nothing.

**Tests.** `a_look_whose_answer_is_lost_to_a_full_disk_fails` in `crates/hollowmere/tests/players/main.rs`, and `a_failure_that_only_newer_rules_know_is_no_success` in `crates/hollowmere/src/playing/words.rs`.
