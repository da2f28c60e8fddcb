# A search of skipped ticks lost its progress with each move

**Fixed.** A search answers with how far it has come after a second, reads 32 ticks ahead, and can prove 128 ticks in one answer.

- **Found by** a tester (model), as one cause of fates that took minutes behind a relay.
- **How it showed.** A recall said nothing of the empty ticks that it had passed. After 10 s the client moved, or was sent away, and the next gateway began at the same tick. A client over 0.3 s away changed its witness every 10 s in a long search.
- **Cause.** The gateway answered only with a receipt or at the range's end, and read one tick at a time. The second pass took a round trip for each tick.
- **Fix.** `crates/gateway/src/search.rs` and `conversation/inquiries.rs`. The protocol always allowed an early answer, and the clients always kept what they were told, so clients of 0.2.0 gain too. A citizen's stream that resumes from history reads 16 ticks ahead.
- **The same mistake.** A new recall dropped the open read and began another, so one connection could start reads without bound. Needless reads now go on and count.
- **Cost.** A recall whose first tick has the receipt may have read up to 31 more in vain. Results that are kept take about 1 kB each, for 10 s after an answer at most.
- **Tests.** `crates/gateway/tests/searches.rs`, and `a_far_player_has_all_fates_of_a_gap_of_a_thousand_ticks_in_time` in `fates.rs`. "a far client keeps its honest witness while it searches a long gap" in `web/test/client.test.ts` was expected to fail, and passes.
  The tests of a slow search, of a replaced one and of both far clients were seen failing with the fix undone.
