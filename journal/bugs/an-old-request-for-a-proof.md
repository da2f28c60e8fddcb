# A relay or a follower forgot a request for a proof after 3 s

**Fixed.** Found by a tester (model). It came with [the proof of a full world](../a-proof-of-fullness.md).

**How to show it.** Ask a follower for a proof, and overload the world 8 s later. A witness answers that request, and the follower never does. In one run, 7 of 24 players entered a second overload with such a request open.

**Cause.** `NewestFullness::fetch` asks its source 20 times after the last question, and a client does not ask a link again that owes it a proof.
If all refused players of a relay have such a request, none gets a proof, and they leave after two ticks. Any other player's question ends that. This harm was read, and not shown.

**Fix.** A stream that says `busy` while its request is open renews the search. That costs a relay up to 20 small requests after each refusal, shared by all its players.

**Test.** `a_refusal_renews_the_search_for_a_proof_that_was_asked_for_long_ago`, seen failing without the fix.
An open request on a stream that is never refused still gets no answer there. The tester's script has only such streams, so it does not show the fix.
