# S1: one cheat made honest witnesses skip saved ticks

**Fixed.** Ticks that players had been shown vanished from every disk, or the world halted for good.

**How it showed.** With one honest witness of four away, a cheat kept its attestations to itself, so that it alone had the certificates of some ticks.
The absent witness returned and downloaded the cheat's state. The others then downloaded too, and dropped those ticks' batches.
The same happened after a one-way split of 20 s, around a hand-over, and when a state folder outlived its log.

**Cause.** A certificate, or the state that it names, was taken as proof that some honest witness had the records up to it.

**Fix.** A witness [passes a tick](../../docs/internals/signing.md#passing-a-tick) only if its own history holds it, or it knows a certificate 128 ticks later.
The replica keeps one tick, `passable`, which bounds both a download and the batches that ordering may drop. A hole in history stops it.
A witness that downloads, or lacks an amendment's rules, copies the newest records from its peers. A state that is newer than its history is treated as a download's local copy.
Counting peers who offer a state was tried first. It proves one honest disk at best, and it halted worlds in which only one witness had a recent state.

The other deletions rest on the same bound. Lanes, the log of attestations and an old epoch's log go only up to a tick that was saved or downloaded.
A leaver retires on a certificate whose honest signers have passed its last tick. History prunes only what it has read back from the archive.

**Cost.** A download fetches 128 more records, about 300 MB at the peak. A state folder that outlived its log needs a peer before it starts.
If every copy of one of the last 128 records is destroyed in a halt, the world may stay halted, where it went on with a hole.

**Attack.** A second reader went through the deletions of batches and epochs, hand-overs and the new admission, and found no way around the rule. A follower cannot open a witness's log, so it passes no tick for one.
The fix had brought two bugs, both mended: [the last state was overwritten](N7-last-state-overwritten.md), and [downloads were late](N8-lost-asks-fill-the-window.md).
The halt under Cost [is real](N9-no-download-past-a-hole.md).

**Tests.** All of `lab/tests/buried_ticks.rs` and `skipped_ticks.rs`, the workload `regressions/certified-ticks-that-only-downloaders-hold.toml`,
`without_a_state_batches_go_only_up_to_a_hole_in_history_or_128_ticks_before_a_certificate` and `a_witness_that_lacks_the_rules_waits_in_bounded_memory_and_disk`.
From 1,000 on, seeds draw the cheats `bury` and `skip`.
