# No witness loads an archived state, so a world with holes can halt for good

**Open.** An independent test of [an earlier fix](reopening-ignores-archives.md) showed it on real processes.

**How it shows.** A reopening gives up some ticks. Later every witness loses its log and its state, and keeps its archive. That holds a state from after the hole and every later record, and `replay --since` verifies them.
But the draft says that the base's state "is with nobody", and offers nothing to approve.

**Cause.** If no peer has a state, a witness can only [make the first one and replay](H18-every-state-lost.md), and no replay crosses a hole. Only `replay` reads archived states.

**What a fix needs.** When no peer has a state, the download should load the newest archived one after the last hole, from its own archive or a peer's, and check it against its certificate.
`Download::is_in_vain` must then hold beyond a hole too, where it never does today. It has not been tried.

**Test.** `a_witness_resumes_from_an_archived_state_beyond_a_hole` in `crates/witness/src/driver/disks/tests/holes.rs` is expected to fail. Its hole is a missing record, which no reopening has given up.
