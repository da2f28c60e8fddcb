# A12: a gap could hide another key's receipts

**Fixed.** All three clients recall every receipt of the citizen in a gap of any length.

**How it showed.** By reading. A witness that made a client skip ticks could, with one of the citizen's keys, hide an action that the client would never report. The Python client recalled nothing that other keys had done.

**Cause.** The TypeScript and Rust clients list a gap's receipts from the key windows in the records before and after it. They missed a number that had been left unused before the gap, was used in it, and then slid out of the window.
In a gap of over 256 ticks they looked only for their own actions, to bound the cost.

**Fix.** If any number that was free before the gap lies below the new window, each tick of the gap is asked for by itself.
The Python client notes each gap up to the citizen's last action, and `client.recalled()` proves the receipts of each of its ticks over HTTP.
The bound is gone in TypeScript and Rust. A search ends at the citizen's last action, and one of over 256 ticks waits for all shorter ones, so it holds up no fate. A witness is left unless it gets through 32 ticks of it in 10 s.

**Cost.** A gap is often searched tick by tick, at a round trip and a certificate each: always if the citizen acted over 100 ticks into it, or within 512 actions of a leap of its sequence number (A4).
A day's sleep while another device plays thus costs 144,000 questions, beside the stream. The page shows no recalled receipts, and asks only for its own (`recallsOthers: false`).

**Attack.** A second reader switched off the search of long gaps in Rust, and then its waiting for short ones, and saw the tests fail. By reading, no receipt is missed, but a client whose round trip is over 0.3 s changes its witness every 10 s while a long search lasts.

**Tests.** "nor does one that was left unused before the gap" in `web/test/gaps.test.ts`, and `test_an_action_that_applied_in_a_skipped_tick_is_proved_applied` in `python/tests/test_witnesses.py`.
Of long gaps: "another key's receipt is found in a gap of over 256 ticks", and "the search of a long gap ends at the last action…".
In Rust: `a_thief_cannot_hide_a_receipt_in_a_gap_under_a_number_that_was_passed_over`, `the_receipts_of_another_device_are_recalled_after_a_long_gap`
and `a_long_gap_is_searched_to_its_end_and_holds_up_no_fate`.

**Far clients.** More patience was weighed and not built: a cheat chooses its own round trip, so it could slow the search until that falls behind the world.
[One question for many ticks](../fates-without-ticks.md) fixed it later, and "a far client keeps its honest witness while it searches a long gap" passes.
