# In line, `act()` hung though the client had the receipt

**Fixed.** A fate that waits for its record counts as open, since only what is open makes a client inquire.

- **Found by** a tester (model).
- **How it showed.** A receipt came in a trailing update, which has no record. Then the gateway was gone, and the others said `Wait`. In TypeScript and Python, `act()` had not returned after 45 s.
- **Cause.** The action left the pending set at its receipt, and the call then waited for a record that only a stream would bring. Rust's `Bot` waited in the same way.
- **Fix.** The clients inquire for such a record as for a fate. In Rust, `ask_for_record` does that, and `Bot` also wakes for a record that comes without a tick.
- **Result.** The tester's script passes, and no fate came over 4.6 s after its tick.
- **Cost.** One more side link for such a waiter.
- **Tests.** "A fate that waits for its record gets it in line", in `web/test/fates.test.ts` and `python/tests/test_links.py`, and `a_record_that_is_asked_for_comes_in_line` in `crates/gateway/tests/fates.rs`. All were seen failing without the fix. No test covers the waking of `Bot`.
