# One bad gateway could hold a player's fates back for ever

**Fixed** by one rule: a gateway that has owed a fresh standing, or the next 32 ticks of a search, for 2.5 s is late, and the next one is asked on a side link.
The old rules asked whether a gateway gave signs of life, and each had a way around it.

- **Found by** a tester (model), except for the third way, which was a known issue, and the fourth, which came up while fixing.
- **How it showed.** The other gateways were honest and full, so the player could not move.
  1. The own witness claimed the present, and sent no tick and no answer. 60 to 73 actions of each client had no fate after 45 s.
  2. A gateway with the shortest line gave true standings, each one tick newer than its last. Fates came 48 s late, and ever later.
  3. A witness took a search and never answered. That cost 10 s for each such witness.
  4. The own witness sent a true tick every 2 s, and claimed no more.
- **Causes.** An inquiry at the own witness had no time limit, and no side link opened while that claimed ticks. A standing or a tick counted as help if it was newer than the last, however old.
- **Fix.** The rule above, in all three clients. The own witness is still asked meanwhile, and the player keeps its place. A tick's age is counted on the monotonic clock from the quickest tick so far, so a wrong wall clock does not matter.
  An old standing is still used and searched, since in an overload all are old. A tick that is 10 ticks old no longer clears another gateway's `Wait`.
- **Result.** The tester's two scripts pass, and no fate came over 4.5 s after its tick.
- **Cost.** A player whose honest witness needs over 2.5 s asks twice, and where all gateways are that slow it drops up to three side links before it waits 10 s for one.
  Each bad gateway in a row still costs 2.5 to 4 s, so more than about three exceed the 10 s. Asking many at once would multiply the questions just when links are full.
  A device whose monotonic clock stood still in a sleep takes standings for that much younger, until it has had a fresh one.
- **Tests.** In `crates/gateway/tests/fates.rs`, the three that end in `holds_no_fate_back`, and `a_player_has_its_fates_in_time_though_its_witness_answers_no_search`, which had been expected to fail.
  In `web/test/fates.test.ts`, "the witness answers no question" and "true but ever older". In `python/tests/test_links.py`, the two that end in `is_asked_past` and the two after them. All were seen failing without the fix.
  `a_player_has_its_fates_in_time_though_only_one_of_thirteen_gateways_helps` is expected to fail.
