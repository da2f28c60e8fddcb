# Receipts by citizen, and proofs of rejection

**Problem.** "Each action ends up in exactly one certified tick or is reported as rejected." A receipt is easy to prove. The hard
half is *not*: a witness that says "expired" about a payment that applied makes the player pay twice, and one that
leaves a receipt out of an update does the same. Any of 21 witnesses may do either, so a rejection needs a proof.

## Options

Sizes are means over three full-size ticks: 18,000 uneven actions by about 14,000 of 400,000 citizens (`sizes`, at a9f893a).

| | Idle tick | Tick with a receipt | Can a witness hide a receipt? | Proof of "never applied" |
| --- | --- | --- | --- | --- |
| A. A tree by position in the tick | 0 B | 709 B | yes | none |
| B. The same, sorted by citizen, showing the two neighbours | 709 B and two strangers' receipts (178 B) | more than that | no | neighbours, in each tick |
| C. The citizen's record after the expiry: its window lacks the number | 0 B | 709 B | until the expiry, a minute later | 1,323 B, once |
| **D. A sparse tree by citizen; a leaf is all of its receipts** | **654 B** | **655 B** | no | the same proof, in each tick |

Only D was built; A and B were weighed with the same tree code. I expected twelve sparse levels to cost more than eight full ones.
They cost less, because an empty sibling is one bit and the low levels are nearly empty.

C is the cheapest, and is not enough. A used number does not say *which* action used it, so a player with two devices cannot
tell "applied" from "displaced". It needs the state as of a tick that witnesses keep for ten seconds. And it ties the protocol to the rules' record.

**D costs an idle player 8.7 kbit/s** of a median 35, and 1.7 µs a tick to check. In return there is no message for rejections at all.
The stream has no gaps and every update proves the leaf, so the client works out each fate by itself (`Fate::in_tick`, a dozen lines).
A door's refusal is only advice, and the client never ends an action on one. The price is that a hopeless action, say of a revoked key,
is known to be hopeless at once and *proved* so only a minute later.

## For those who did not follow the stream

A stream may now skip ticks, and then uses C to learn which ticks it needs D for: see [recovery.md](recovery.md).

`GET /v1/fate/…` gives the one tick with the receipt, or for an expiry all 101 ticks of the action's life. Headers chain, so that takes one
certificate: by arithmetic 101 x (200 + 658) B = 87 kB. The cost is the witness's. History keeps outcomes and not trees, and rebuilding
a full-size tick's tree took 86 to 89 ms (on a shared machine at load 150), so an old expiry at the peak takes several seconds of one core.
It is bounded, not cheap: history paces and caches these, and each tick counts against the asker's address.
An attacker with many addresses can still slow the resumes that need history, though not ticks or the newest 16.

## What I had wrong

"Another receipt under the same key and number" was at first final in any tick. But the rules forget a revoked key's numbers after 100 ticks, and the key
can be added again, so an old receipt could have "proved" the rejection of an action that then applied. Only ticks of the action's own life count now.

## What is not proved

The citizen's record is sent when it changes. Its own receipts force it, but a witness can keep quiet about a change that another made,
such as a filled order, until the next one. Proving it in every tick would cost each idle player 1.3 kB more, half as much again as the whole median update.
So a record carries the tick that proved it.

**Seen** in `vectors/protocol.json` (a hidden receipt and an expiry with a tick missing at either end or in the middle are refused),
in `gateway/tests/failover.rs`, and against real witnesses in `hollowmere/tests/players`.
