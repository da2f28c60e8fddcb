# One reboot across a change of seats, beside one dead seat, halted the world

**Fixed.** A newcomer is sure if its process has had a lease early in the notice.

**Who found it.** An independent test of changes of seats, on real processes.

**How it showed.** One of four seats was dead, and a witness was down for a reboot while the switch fell due. The old committee certified its last tick, and the world then stood still until operators vouched. The same reboot early in the notice needed nobody.

**Cause.** The rebooted witness was unsure, and the old epoch ended before it could rejoin there. Every newcomer was unsure too, though it had never restarted. So the new committee had too few sure backers, where the old one had enough.

**Fix.** Nobody votes in an epoch until the tick before it is final, and no tick is final more than 128 beyond a certified one. A lease is a quorum's fresh word on the newest certified tick, and the notice lasts 200.
So a newcomer that had a lease while it followed knows that no earlier process has voted with its key. `newcomer::trust_its_log` writes that into the mark when the seat is learned. As with any sure mark, a twin or an old log still tells against it.

**What we did not do.** The finder proposed that it be enough to have run since before the consent was certified. A process cannot tell that from certificates alone: stale sources could replay the notice to a restored newcomer.

**Cost.** None that we know of.

**What is left.** A newcomer that reboots in the notice still starts unsure, so two reboots beside a dead seat can still need a vouch. It has no lane in the old epoch for a nonce, and once it is seated it gets no lease before its first tick.
A lease would also help only in the first 72 ticks of the 200. A fix for all of them needs a new question to the old committee, "have you voted on your last tick?", and was not built.

**Test.** `a_reboot_across_the_switch_beside_a_dead_seat_needs_no_operator` in `crates/lab/tests/succession.rs`. `nor_does_one_after_a_reboot_of_the_newcomer` there is expected to fail.
