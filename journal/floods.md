# Floods

**Problem.** In `box-cheats`, 21 witnesses flood the rest for 9 s. At 39ceda1 that gave 20 late ticks and a wait p99 of 13.4 s, although every queue
was bounded for each peer. `bench/workloads/flood-short.toml` has the flood alone, and a profile of it showed why. It was not the junk,
which is cheap to drop. It was our own **answers**. A request of a few bytes earned 1.5 MB of batches a round, or 3 MB of history as often as it was
repeated, and 21 cheats asked 63 peers each. A bound for each peer is no bound when a third of the peers use all of it.

## Steps

One run each, on 32 cores of which 4 had other work.

| Commit | What | Late ticks | Worst tick, ms | Wait p99, ms |
| --- | --- | --- | --- | --- |
| `af0613b` | as before | 21 | 12,364 | 15,482 |
| `0a11a37` | budgets for answers; a peer that sends a false batch is not heard in bulk for 3 s | 0 | 1,932 | 2,951 |
| `04d1f6b` | it is heard, but not answered; its lane is on probation | 0 | 895 | 2,254 |

The whole of `box-cheats` then had a wait p99 of 2,739 and 2,637 ms in two runs, with no late tick.

**Budgets** hold against a flooder that breaks no rule. Batches: whoever asked for little lately is always served, and the rest share 2 MB a round.
History and snapshots: each peer has its share of what fills one link, so that a quorum fills an honest asker's link and the cheats together cannot fill ours.

**Shunning** is for those who do. An honest witness sends only batches that it made or checked, and the link names the sender, so one false batch is proof enough.
We never close the link, and forgive after 3 s, since a mended witness may be the 43rd.

## Options not built

| Option | Why not |
| --- | --- |
| A smaller lane quota | It must be several times an even share, or a popular witness refuses honest players. |
| Skip the signatures of expired actions | Our flooder's actions happen to be expired. A real one would change one field. |
| One low rate for all bulk answers | By arithmetic, 21 wiped witnesses of 20 GB would need 1,300 s. |
| Ration a lane whose actions get no receipts | The answer to the first limit below. It needs word from execution back to ordering. |

## Wrong guesses

- **That a shunned peer is best not heard at all.** Then nothing renews the shunning. Each time that it ended, all 21 were served one round of requests, and the ticks showed a spike.
- **That a smaller allowance was enough for a cheat's lane.** Leader and voters admitted different batches, voters had to fetch, and two honest leaders timed out. Hence the probation.
- **That 20 s of suspicion is harmless.** A restarted witness rejoins through its own lane, within 10 s (seed 51624). It is now 5 s.
- **That a digest names a batch.** A reviewer showed that a cheat could announce a forgery as its own and have it charged to an honest lane, or let in an endless chain. Wants now name lane and height too (`53b5f16`).

## Limits

- 21 lanes that are full of well-signed, useless actions, from owners that send nothing false, must be checked and executed. That was many times the peak, until [the cap on work](work.md) replaced the quotas.
- A leader serves what its proposal names outside the shared budget, so 21 cheats can draw about 420 Mbit/s from it, by arithmetic.
- The 20 GB download (208 s) was measured before answers were paced. By arithmetic 42 peers now give 180 MB/s, more than the link takes.
