# Catch-up

**Problem.** A witness with an empty disk has 300 s to get 20 GB over 1 Gbit/s, of which the bytes alone take 165 s. One connection carries 14.6 MB/s at
200 ms, so it must use at least nine peers, a third of whom may be dead, slow or lying. The world changes 8 MB a tick meanwhile. A witness with an
old disk should fetch only what differs, and the spike found that after 50 ticks *every* chunk of 256 entities does.

## What is fetched

| Option | Five minutes behind | Round trips before data | Verdict |
| --- | --- | --- | --- |
| Fixed chunks, each with a hash | nearly all 20 GB | 1 | out, by the spike's count |
| Walk down the tree, hash by hash | up to 96 MB of leaves, then what differs | one for each step, 4 to 12 | not built |
| **Send a fingerprint of each of our leaves, block by block** | 12 MB of fingerprints *sent*, then what differs | 2 | built |

A fingerprint is 4 bytes. That is safe because nothing rests on it: the answer, laid over our own leaves, must hash to the block's certified hash. A collision
makes the block fail, and the next request has another salt, which [no player can foresee](bugs/H6-ground-leaves.md). My first thought, to ask again without fingerprints, could loop for ever:
a large block comes in parts, and the second part would meet the same collision.

**Progress is a world.** Entities arrive first, naming pages that are not there yet, and a missing page is the same thing as a rotten one. So there
is no download format: an unfinished download is checkpointed like any state, only without a certificate, and a restart finds a world that differs
from the certified one. An expired snapshot is the same case again. A witness that still has a certified checkpoint keeps it until it has fetched an eighth of
the state, since that checkpoint needs no peer and an unfinished one does.

**Rounds in place of a long replay.** After three minutes the snapshot is 300 ticks old. Their inputs are about 700 MB and must be executed. The difference
between the two states is about as large and needs no execution. So after a round of over 12 s the download starts another, for as long as each takes under half
of the one before.

## Who keeps a snapshot

Pinning on a fixed schedule costs every witness over 1 GB of disk all the time. Pinning on request lets a cheat choose what we keep. Since an expired snapshot
costs only a difference, a pin can be a favour and not a promise: the newest 16 ticks for everyone, and 3 older ones while they are in use. A cheat that holds all three
makes honest downloads change snapshot every ten seconds. Every 256th tick starts out pinned, because after a long halt 16 ticks pass in less than a round trip.

Peers' lists of ticks are unproven, so the choice goes by numbers: the newest tick that half of them name.

We thought that a minority could then lure neither to an old tick nor to an invented one. **A review showed that 21 cheats could hold a download for ever.** The choice fell after 42 offers, and cheats who
answer first are half of those. They named a tick that did not exist and answered just after the round had ended, or one that was still to come and then dripped it. Waiting longer before choosing
only moved the race. Now later offers overrule a tick that under half of them name. Both attacks take 1.5 s, against 1.4 without cheats, where they had not ended after 550 s.
A second review found the way round that: name a tick that 11 honest peers name too, let it expire there, and be left as its only source. So a round also ends when those who still hold its tick are under half.

## Slow and lying peers

This is the first scheme, which [one fetcher](fetcher.md) has since replaced.

No peer is judged. Each has a window of up to 8 requests of 512 KB that grows while it answers quickly. A request that is overdue has its work queued again, but may still be
answered. A lie, a silence and an empty answer all earn a rest, from half a second up to 16.

The first version gave up on a request after 5 s plus eight latencies. On a link of 1 MB/s, the test of a restart showed 9 MB fetched in 16 s: quick small answers had opened the windows,
the pages then queued for longer than that, and answers were thrown away as they arrived. Now a late request frees its place in the window but is listened to for 30 s.

Cheats with ids in a row could give one page each and hand the rest on to their neighbour: 127 s for that same download, at worst. Treating a drip as useless left 10 s, and starting each turn at a scattered peer left 29 s. Both together leave 4.2 s.

## Results

Over modelled links, 20 GB took 177 s with the link 95% full, and ended 20 ticks behind a world at peak: 165 s for the first round and 11 s for the second.
1 GB from 15 peers took 9.9 s, and 11.1 s when five of them stalled. A disk five minutes old fetched 895 MB. The details are in [bench/state.md](../bench/state.md).

With real processes it is slower. On 32 machines, a wiped witness had its 20 GB back in 208 s. In the first `box-rejoin`, on a machine short of processor,
1 GB took 22 s and the witness signed after 26 s, of 34 allowed. In that run a witness with flipped bits met eight rotten pages, and mended each.

## Limits

- Serving is first come, first served within its 60 MB/s. Peers that flood it with valid requests slow an honest download, though not the votes.
- A page can be mended only while some peer holds that version, which is 16 ticks after it was rewritten. A witness further behind downloads.
- A damaged page that a tick needs delays that witness by a round trip, so the quorum usually forms without it for that tick.
- A divergence report lists fields only if peers still hold the very tick. Otherwise it has our header and the command that reproduces it.
