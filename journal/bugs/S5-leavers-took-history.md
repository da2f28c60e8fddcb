# S5: leavers who followed the guide took history with them

**Fixed.**

**How it showed.** Four founders of a world of 160,000 ticks handed over by the guide. Each successor then lacked over 141,000 ticks, and nobody could give tick 100,000.
The figure of missing ticks vanished at each pass of the scrub, so its alert could not fire. In a halt, a wiped witness said that nothing was missing, and fetched nothing.

**Cause.** The guide's only guard was the absence of an alert that is silent while holes are being filled. The scrub threw the archive's listing away before there was a new one.
Holes were looked for only below the log's newest tick, which is 0 after a download in a halt.

**Fix.** `hollowmere holders` tells a leaver that its history may go only once more than a third of the newest committee say that they hold every tick up to that committee's first.
One of those is honest. A witness with a failing archive or a damaged segment says that it holds nothing. The old listing counts until the new one is complete.
Holes reach up to the tick of the node's state, and a node without a state gives no figure. `status` shows the missing ticks.

**Cost.** A leaver may have to keep its data for months, or hand its archive over. Only witnesses with a public URL can be counted.
The peers' request for history has one new form, which an older build answers with nothing.

**Attack.** By reading, a third of liars are one too few, and a liar gains nothing by naming another's URL. An honest witness speaks by its archive's listing, so it counts a damaged segment until its scrub finds that.
One newcomer's unsound URL made the command fail for every leaver, and a URL with a slash at its end counted twice. Both are mended.

**Since then.** Each hand-over voids all proofs, so a holder has read every segment after the leaver's successor was chosen. See [errors are not absence](../errors-and-absence.md).

**Tests.** `a_leaver_keeps_its_history_until_a_quorum_of_the_others_hold_all_of_it`, `a_peer_says_up_to_which_tick_it_has_all_history`,
`a_url_counts_once_and_an_unsound_one_keeps_no_leaver_waiting`,
`a_hole_that_no_peer_can_fill_is_reported_without_a_break` and `a_wiped_witness_refills_its_history_in_a_halt_too`.
