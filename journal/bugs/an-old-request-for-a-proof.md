# A relay or a follower forgets a request for a proof after 3 s

**Open.** Found by a tester (model). It came with [the proof of a full world](../a-proof-of-fullness.md).

**How to show it.** Ask a follower for a proof, and overload the world 8 s later. A witness answers that request, and the follower never does. In one run, 7 of 24 players entered a second overload with such a request open.

**Cause.** `NewestFullness::fetch` asks its source 20 times after the last question, and a client does not ask a link again that owes it a proof.
If all refused players of a relay have such a request, none gets a proof, and they leave after two ticks. Any other player's question ends that. This harm was read, and not shown.

**A fix to try.** A conversation that says `busy` while its request is open asks again.

**No test yet.**
