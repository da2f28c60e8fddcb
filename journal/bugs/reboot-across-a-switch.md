# One reboot across a change of seats, beside one dead seat, halted the world

**Fixed.** A newcomer is sure if its process has had a lease before the last two ticks of the notice.

**Who found it.** An independent test of changes of seats, on real processes.

**How it showed.** One of four seats was dead, and a witness was down for a reboot while the switch fell due. The old committee certified its last tick, and the world then stood still until operators vouched. The same reboot early in the notice needed nobody.

**Cause.** The rebooted witness was unsure, and the old epoch ended before it could rejoin there. Every newcomer was unsure too, though it had never restarted. So the new committee had too few sure backers, where the old one had enough.

**Fix.** Nobody votes in an epoch until all earlier ticks but the last are certified. A lease is a quorum's fresh word on the newest certified tick.
So a newcomer that had a lease while it followed knows that no earlier process has voted with its key. `newcomer::trust_its_log` writes that into the mark when the seat is learned. As with any sure mark, a twin or an old log still tells against it.

**What we did not do.** The finder proposed that it be enough to have run since before the consent was certified. A process cannot tell that from certificates alone: stale sources could replay the notice to a restored newcomer.

**A second case.** A newcomer that rebooted in the notice still started unsure, and one that was wiped was lost. It has no lane for a nonce, and once it was seated it asked for no lease.
It now asks the public ports for a follower's proof at each start, until it has one or the notice ends.

**Cost.** One proof for each start of a newcomer in its notice.

**What is left.** A newcomer that is down at the switch itself, or reaches no public port, counts like any witness that has rebooted.

**Tests.** `a_reboot_across_the_switch_beside_a_dead_seat_needs_no_operator` and `nor_does_one_after_a_reboot_of_the_newcomer` in `crates/lab/tests/succession.rs`.
`a_newcomer_that_is_wiped_late_in_the_notice_takes_its_seat_beside_a_bare_quorum` in `crates/lab/tests/known_issues.rs`.
`nor_do_those_two_reboots_in_an_older_world` passes since builds before 6df7ebea, which voted up to 128 ticks sooner, get no link.
