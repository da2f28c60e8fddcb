# A12: a gap could hide another key's receipts

**Partly fixed.** No receipt can be hidden in a gap of up to 256 ticks, and the Python client can recall any gap. After a longer gap, the TypeScript and Rust clients still look only for their own actions.

**How it showed.** By reading. A witness that made a client skip ticks could, with one of the citizen's keys, hide an action that the client would never report. The Python client recalled nothing that other keys had done.

**Cause.** The TypeScript and Rust clients list a gap's receipts from the key windows in the records before and after it. They missed a number that had been left unused before the gap, was used in it, and then slid out of the window.

**Fix.** If any number that was free before the gap lies below the new window, each tick of the gap is asked for by itself.
The Python client notes each gap up to the citizen's last action, and `client.recalled()` proves the receipts of each of its ticks over HTTP.

**What was tried.** Nothing for longer gaps in TypeScript or Rust. Their search is unasked for and runs on the stream, so without a bound a sleep of a day could cost 144,000 questions.
The `skipped` event names the ticks, and `world.receipts` proves each.

**Cost.** More gaps are searched tick by tick, at up to 256 round trips: among them each in which a run acts within 512 actions of a leap of its sequence number (A4).

**Attack.** The Rust half was only read, at the edges of the window and for a key that comes back. Nothing was found.

**Tests.** "nor does one that was left unused before the gap" in `web/test/gaps.test.ts`, and `test_an_action_that_applied_in_a_skipped_tick_is_proved_applied` in `python/tests/test_witnesses.py`.
Expected to fail: "another key's receipt is found in a gap of over 256 ticks".
In Rust: `a_thief_cannot_hide_a_receipt_in_a_gap_under_a_number_that_was_passed_over`. Expected to fail: `the_receipts_of_another_device_are_recalled_after_a_long_gap`.
