# Followers' links, and sentries

**Decision.** A follower asks its sources over QUIC, with the witnesses' congestion window, and asks for a tick's pieces before the tick exists.
A private witness dials its sentries over the same kind of link, and they pass joins on with the player's address.
**Reason.** A far and lossy TCP connection carries about 160 kB/s. Either end of a QUIC connection can ask, so the witness needs no open port.
**The goal was missed:** the delay is halved, and [a far follower is still not always ready](bugs/catchup-far-followers.md).

## Figures

Real packets of 1,500 bytes, 200 ms, 0.3% loss and CUBIC. Four witnesses, the load (`examples/feed.rs`) and up to four followers shared 8 cores of a busy machine.
The new build had its upper crates at opt-level 1. Each run is 18 s, and compared followers ran side by side. No player used them.

| Actions a second; sources | Median ms from the boundary, in each run | Slowest | Probes that found it ready |
| --- | --- | --- | --- |
| 30,000; 4 far, before | 4,048; 3,299; 2,806 | 6,297 | 3 of 79 |
| 30,000; 4 far | 1,536; 1,496; 1,745 | 3,477 | 28 of 39 |
| 30,000; 1 far | 1,598; 1,459 | 2,849 | 20 of 23 |
| 58,000; 1 far | 2,194 | 3,944 | 2 of 18 |
| 75,000; 4 far | 2,401 | 4,168 | 5 of 16 |
| 30,000; 4 near, before | 443 | 467 | 25 of 25 |
| 30,000; 4 near | 452 | 637 | 25 of 25 |

Links and stripes were not measured apart. The computed floor is about 720 ms: 200 to execute, 100 each for the hop, the transfer and the follower's execution, and 220 for one resend.
The rest was not traced. One guess is that the window shrinks on a loss beside a short queue. Another is that a late follower stops guessing, and so stays on the slower path. Parity was not tried.

## What failed

With 12,000 bots on the same cores, the witnesses' gateways ran out of processor time, and no follower kept up, old or new, near or far. Links got a thread of their own after that, which was not measured under such a load.
A tick's stripes do not yield to votes on the uplink, as players' updates do.

## Who names whom

| Option | |
| --- | --- |
| The witness lists its sentries' addresses | Its port stays open, and an address is weak proof |
| Each sentry counts joins itself | An address gains a share with each sentry |
| **The witness dials, and its own door counts** | One round trip for each join |
