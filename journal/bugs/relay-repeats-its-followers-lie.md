# A relay repeats its follower's lie

**Open.** A relay passes on what its follower says of old ticks and fates, unchecked. A fix needs a verifier for each of those routes. No client believes the lie. Found by a tester (model).

**How to show it.** Start a relay with a proxy under `follow` that changes a root in each certificate. The relay serves that certificate for `/v1/ticks/3/receipts/0`, and `false_answers_total` stays 0. The Python client drops the relay as a liar, and goes elsewhere. By reading, a follower of another world is enough.

**Cause.** `settled_by_follower` in `crates/relay/src/relay/lookups.rs` looks only at whether the follower has an answer.

**Test,** expected to fail: `known_issue_a_follower_s_false_certificate_reaches_no_player` in `crates/relay/tests/relay/followers.rs`.
