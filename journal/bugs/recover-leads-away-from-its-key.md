# `recover` sent a player away from the approved key

**Fixed: `join` refuses a file's name for which a recovery waits, and `recover` names its draft if a file is in the way.**

A tester (model) joined anew during the delay. `recover` then advised `--as FILE`, which made a new key and a new request. The draft's name follows from the citizen file's, and neither command looked at it.

The test of guardians in `crates/hollowmere/tests/players/guardians.rs` now tries both, and was seen failing on the program of 0.2.0.
