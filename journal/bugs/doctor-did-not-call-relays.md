# `doctor` did not call relays' URLs, and blamed UDP

**Fixed.** The line `urls` also covers `relays` and `sentries`, and the advice for a missing link points to it. Found by a tester (model).

**How it showed.** A running relay's URL redirected, or had an untrusted certificate. `doctor` said only to start the relay and open its UDP port.

**Cause.** Those two settings were missing from the URLs that it calls.

**Test.** `the_url_of_a_relay_is_called` in `crates/hollowmere/src/commands/doctor.rs`. Seen failing without the fix.

## What remains

`URL,URL` passes as one URL in `addresses.txt`. Refusing it would keep a witness from starting on a list that it takes today. `known_issue_urls_with_a_comma_between_them_do_not_pass_as_one` in `crates/hollowmere/src/node/addresses.rs` is expected to fail.
