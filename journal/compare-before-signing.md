# Compare before signing

## The problem

A signature cannot be taken back. If 32 witnesses run a build that gets one bit wrong and all 64 sign
what they computed, no hash has 43, and nobody may ever sign another for that tick: the world is dead,
although nobody cheated. Sui halted for six hours this way in January 2026, and got out only because
its operators could agree by hand to discard signatures. Strangers cannot.

## Options

| Option | Hops after the boundary | A 32/32 split | A lone diverger |
| --- | --- | --- | --- |
| Sign as soon as the inputs are final | 4 | dead for good | signs a wrong hash, and must sit that tick out |
| Put the hash in the vote (execute before voting) | 3, plus execution | nothing is final; resumes | cannot vote |
| Final, then a round of previews, then sign | 5 | nothing is signed; resumes | signs nothing |
| **Execute the proposal at once, and let the previews travel with the votes** | 4 | nothing is signed; resumes | signs nothing |

The second is the quickest on paper. It puts execution inside the engine's timeouts, so one slow tick
changes the leader, and the brief asks for agreement on inputs first. We built the fourth.

## What the preview costs

A proposal arrives at 100 ms and the inputs are final at 300. A preview needs one hop, so it is free
while execution takes under 100 ms, and costs the excess beyond that. Without previews, execution would be
free up to 200 ms. Every witness records both moments (`ordered` and `compared` in `report.html`), so the
price can be read off any run:

| Run (8 witnesses on 4-core machines, 30,000 actions/s, 20 GB) | execute p50 | final p50 | compared p50 | price |
| --- | --- | --- | --- | --- |
| first run | 213 ms | 378 ms | 467 ms | about 90 ms |
| after batched lookups and parallel turns (`bf474c3`) | 115 ms | 369 ms | 356 ms | none |

We built signing without previews as well (`b969366`). In a short `box-peak` the median tick took 490 ms, against 539 with them. That is one run each on a
busy machine, where execution ended at 264 and 290 ms, and its wait p99 was the worse (2,969 against 1,657). On a quiet one the previews agree before the inputs are final, so there is nothing to gain.
In a simulated split vote of 2 against 2, the world without previews never certified again, and the one with them resumed 2 s after the fix.

## Details that turned out to matter

- **A preview is not signed.** The link names its sender, so it cannot be shown to a third party, cannot
  count towards a certificate, and can be replaced. An attestation stands in for a preview that was lost.
- **A diverger first executes again.** That cures a flipped bit with no download, and the two results
  give the report its fields. Only a second wrong result fetches the quorum's state.
- **Shares are added first and checked once** (2 ms against 45). After a bad sum the culprits are
  remembered, and their shares are checked alone and only when they are needed. Banning them would be
  simpler and wrong: a witness that is mended must count again at once when only 43 are up.
- **Certificates spread inside the reports** that previews and attestations travel in, as the sender's
  newest saved tick. So gossip costs no message, and no check unless the receiver is behind.
- **Showing a tick waits for a 260-byte sync, not for its 2 MB of inputs.** At least 22 honest voters have
  those in their logs, and none lets them go before its own history has synced the tick. The record is now [written ahead](showing.md), so that sync completes it.

## Limits

Previews can lie. 21 cheats who echo the hash of 22 bad builds get those 22 to sign it, and then withhold
their own signatures: the world halts. It cannot fork, since each honest key still signs once.
