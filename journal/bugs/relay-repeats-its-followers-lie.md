# A relay repeated its follower's lie

**Fixed.** A relay checks its follower's ticks, receipts, pages of actions and fates as a client would, and asks its witness if one is false. Found by a tester (model).

**How it showed.** A proxy under `follow` changed a root in each certificate. The relay served that certificate for `/v1/ticks/3/receipts/0`. The Python client dropped the honest relay as a liar, and went elsewhere. By reading, a follower of another world was enough.

**Cause.** `settled_by_follower` looked only at whether the follower had an answer.

**Fix.** `relay/evidence.rs` checks the certificate, that it is of the tick that was asked for, the proof, and every plain field that the proof decides. The relay logs the first false answer. `false_answers_total` still counts only its witness's.

**Cost.** One check of a certificate for each such lookup, which was not timed. It runs on threads of low priority that do nothing else, since anybody can ask for it.

**Test.** `a_follower_s_true_proof_spares_the_witness_and_a_false_one_reaches_no_player` in `crates/relay/tests/relay/followers.rs` grew out of the expected failure, so its case of a changed certificate was seen failing. Two tests had taken made-up text for a follower's answer, and now use true ones.

## Records and snapshots

These went on passing unchecked, and the node that asked then shunned the relay. A piece of a record or a block of a state proves nothing alone, so the relay would have had to follow each download.
They now always come from the witness, and the code that let a follower stand in for it is gone.

**Cost.** A node that reads history or a snapshot through a relay uses the witness's link, up to `follower_mb_per_s`, as it does where the relay has no follower. To spare a witness that, publish the follower's own URL.

**Test.** `a_follower_s_false_record_or_snapshot_reaches_no_node` was the expected failure, and now also has two parts of a snapshot. The test that a follower's made-up record and page were passed on is deleted.

## What remains

The words for a verb or an outcome are not checked, since a relay has no rules, and an index's hints have no proof. No client goes by the words, and a hint only says where to look.
