# A relay sent skips without surroundings

**Fixed.** A session remembers that it has skipped, and skips again if it cannot send that tick whole.

- **Found by** a tester (model).
- **How it showed.** In 1 to 2% of the skips at a relay, while ticks came quickly, the update had neither the record nor the surroundings. Every client must refuse that, and left the relay.
- **Cause.** The session moved to the newest tick before the relay had fetched its citizen. If that tick was old when the fetch ended, it went out like any tick from history.
- **Fix.** `Session::skips` and `handle_own_past` go on to the newest tick, and such a stream does not trail.
- **Cost.** None is known.
- **Test.** `a_skip_whose_citizen_comes_too_late_skips_again_and_is_not_sent_bare` in `crates/relay/tests/relay/updates.rs`. It was seen failing with the fix undone.
