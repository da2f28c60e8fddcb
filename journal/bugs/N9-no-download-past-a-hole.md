# N9: in a halt, nobody downloaded past a record whose every copy was destroyed

**Partly fixed.** The halt stays if no more than a third run on a state beyond the hole, and the tick cannot be attested again.

**How it showed.** All four witnesses were stopped. One of the last 128 records was damaged in every log, and two state folders were emptied.
Those two witnesses stayed in their download, and the world stayed halted, although the other two had whole states.

**Cause.** Since the fix of [S1](S1-skipped-ticks.md), a witness takes a state only if it has the records up to it, or knows a certificate 128 ticks later. A halted world makes no later certificate.

**Fix.** That every peer lacks a record is not enough: in S1 the honest ones lack it truthfully, and the cheat lies. So more than a third must also report that they have saved its tick.
One of those is honest, and reports that only once it has passed the tick, so a disk has really lost the record. A downloader then passes it once all peers say that they lack it, or a quorum has for 60 s.
Nothing is deleted at a holder that was absent, and the hole is filled from it when it returns.

**What was tried.** For the rest, only on paper: to count offered states, or later records, in place of saved ticks. Both also occur while the tick can still be attested again from its batches,
which passing it would drop. That is S1's variant of a state that outlived its log.

**Cost.** A download that is stuck for 4 s asks every peer whether it has one record, every 4 s. History keeps the hole, and `history_missing_ticks` shows it.

**Attack.** The 60 s ran on while their conditions did not hold. So beside one cheat, a holder that had been down for a minute was passed in the second of its return, while it offered the record. The wait now begins anew.
By reading, each question also drew the whole record from every holder, 145 MB at the peak, so a slow copy would have got slower. Now only a tick's number comes back.
It remains that the rule proves one honest copy, not several: if that one is damaged or cannot be had for 60 s, and cheats withhold theirs, the others drop the tick's batches and go on with a hole.

**Tests.** `a_halted_world_goes_on_although_every_copy_of_a_recent_record_is_damaged`, on real processes, `a_record_is_given_up_only_if_an_honest_peer_has_saved_its_tick_and_a_quorum_lacks_it`,
and `the_wait_for_a_holder_begins_anew_when_it_reports_again_and_asks_for_no_records`.
`a_halted_world_goes_on_although_every_state_is_beyond_the_last_sound_record` is expected to fail.
