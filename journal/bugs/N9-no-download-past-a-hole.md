# N9: in a halt, nobody downloaded past a record whose every copy was destroyed

**Fixed.** The halt ends by itself while the tick's batches are left, or more than a third have states beyond it. Otherwise operators end it by a [reopening](../reopening.md) that names the holes, for which one state is enough.

**How it showed.** All four witnesses were stopped. One of the last 128 records was damaged in every log, and two state folders were emptied.
Those two witnesses stayed in their download, and the world stayed halted, although the other two had whole states. So it did if every state was beyond the last sound record.
The first fix then lost data: if the one honest copy was damaged and cheats withheld theirs, the others passed the tick and dropped its batches, the last trace of its actions.

**Cause.** Since the fix of [S1](S1-skipped-ticks.md), a witness takes a state only if it has the records up to it, or knows a certificate 128 ticks later. A halted world makes no later certificate.

**Fix.** That every peer lacks a record is not enough: in S1 the honest ones lack it truthfully, and the cheat lies. So more than a third must also report that they have saved its tick, or the witness's own state must be beyond it.
Either shows that a disk has really lost the record. A downloader then gives it up once all peers lack it, or a quorum has for 60 s. By its own state it does so only while no older state is to be had, from which the tick could be attested again.
Before it passes the tick, it gets the batches from its log or its peers, and writes the tick's inputs to its archive. If it finds none, it waits until every peer has answered for 8 s. Nothing is deleted at a holder, and the hole is filled from one that returns.

**What was tried.** Two ways for witnesses to end the rest by themselves, both only on paper. One that gets no batches could take any later certified state, once all lack the record. But it cannot tell this halt from S1 with lost batches, so a cheat could make it pass a tick that honest disks have.
Or it could go back only to its own later state. That is safe, but ends at the second newest state, where one witness's word is again all there is. A safe rule needs a new message, by which every witness says that its log lacks the batches. That was not built.
The first cure was that operators gave every witness a copy of the newest state, which failed if a key was lost. A witness logs the tick of a state that has outlived its history.

**Cost.** A download that is stuck for 4 s asks every peer whether it has one record, and for its states, every 4 s. History keeps the hole, and `history_missing_ticks` shows it. The inputs lie in `inputs/` in the archive, where `replay` finds them.
The world stays halted while the downloaders' archives fail, and also while nobody present has the batches and a witness is absent, or silent. Without batches each run of 16 ticks takes 8 s.

**Attack.** The 60 s ran on while their conditions did not hold, and a holder that came back at their end got none of them. They now begin anew in both cases, so each cheat can add 60 s once.
Each question also drew the whole record from every holder, 145 MB at the peak. Now only a tick's number comes back.
A reader of the rule for a witness's own state found no way for a third of cheats, or for slow or restarting peers, to make it give up a record that an honest disk has and could give within the wait, and no way back to S1. That was only read.
On real processes, states of ticks 53, 61, 66 and 67 without those records and batches all went back to 53, and the halt stayed. The test with every state beyond the record passed 60 times of 60, twenty at once on four cores, in 12 s at most of its 20.
On cores so crowded that a start took 4 s, it and the first test ran past their 20 s, although the world did go on. Five of those seconds went on waiting for a snapshot that no records led up to. A round now gives that up after 1 s, if no peer claims such records and another snapshot is in reach. The 20 s are now asserted in simulated time, where both take 4 to 6 s. A second reader found, by reading, that this bounds every wait of the protocol as before, now at all four witnesses. The time that real processes take to start, compute and sync has only the tests' usual patience.

**Tests.** On real processes, `a_halted_world_goes_on_although_every_copy_of_a_recent_record_is_damaged`, `…_every_state_is_beyond_the_last_sound_record` and `the_inputs_of_a_tick_whose_record_is_given_up_are_kept`. The lab's two `a_halt_ends_in_20_s_…` play the first two in simulated time.
In `witness`, `a_destroyed_ticks_batches_stay_until_its_inputs_are_archived_or_all_were_asked_in_vain`, `a_round_does_not_wait_for_records_that_no_peer_claims`, and the first five tests of `feeds/tests.rs`.
`a_halted_world_goes_on_although_one_state_is_left_beyond_a_tick_without_record_or_batches` and `a_world_with_one_state_and_no_record_left_resumes_from_that_state_with_named_holes` end such a halt by a reopening.
