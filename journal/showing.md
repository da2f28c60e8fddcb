# What a shown tick waits for

**The problem.** A witness showed a tick once its 260-byte certificate was synced, and wrote the 2 MB record 60 ms later. Killed in between, it had to make the
record again: load its state, find the certificate in one log and the inputs in another, and execute. Each link of that chain broke once in the
[audit](audit.md): findings 1, 9, 12, 13 and 20. We mended four of them one by one. No tick was ever lost to the world, since the others had it.

## Finding 20

The audit saw it in about one run of four: the kill must fall into those 60 ms, on a disk that rotted shortly before. So we made it do that: overwrite spots in every file of
a running witness, wait 22 ticks, and kill it at the instant that it shows one. On `73123db`, 7 of 21 such disks could not write the record alone.

| Disks | What stopped them |
| --- | --- |
| 5 | A rotten frame in a checkpoint. Checkpoints are increments, and nobody reads an old one while the witness runs. At the start the state is scrap, and needs a peer |
| 1 | Eight bytes across an entry's length and checksum in the log of certificates. The reader mended one flipped bit in a length, but here it lost its place, and with it all that was synced **after** the damage |
| 1 | The same, we infer: its state loaded and it lacked the certificate, but that start removed the file |

Neither guess had been right. Rot in the padding of headers is common, and clearing it stays, since it would cost a whole file of votes or ticks. We saw no damaged page stop one.

## Options

| | Players wait for | Why not |
| --- | --- | --- |
| Mend the next link, and write the record at a clean stop | 260 bytes | no witness can mend a checkpoint alone, and a kill is no clean stop |
| Keep the outcomes beside the certificate, and join them with the batches at a start | the outcomes | it needs no state, but still two logs, and a path that only crashes run |
| Write the whole record after the certificate | hashing 18,000 actions, encoding, and a sync of 2 MB | the simplest, but it is on every tick's path |
| **Write the record ahead, and its head after the certificate** | 280 bytes | chosen |

Only the first was built before. Once a witness has signed, it has nothing to do for one hop. So it then writes the record's inputs and outcomes, the *draft*, to their
place in history's log, behind zeros. The certificate later takes the place of those. The files' format is unchanged: a draft without its head is a torn tail.
A follower, or a witness that gets the certificate before it has signed, writes the whole record then.

That removed the second copy of certificates, the ticks that were held back, ordering's extra sync at each finalization, and the lab's start of a lone witness after a trial.
The logs of votes and batches now also find their place again after any damage, by searching for the next small entry whose checksum fits its offset.
At first that opened a hole, which a review found. The search goes through a torn batch, and anybody could compute the checksum, so a player who guessed where her verb would lie
could forge an entry, such as a change to the journal of votes. The checksums are now masked with a secret that comes from the witness's key.

## What it costs

Trials of 4 witnesses, 200 ms apart, with 15,000 players and 30,000 actions a second for 38 s, in the order before, after, after, before. The machine was shared, at a load of 60 to 110 on 32 cores.
All four kept every promise.

| ms, each run | certified to saved: p50 | p99 | tick: p50 | a player's wait: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| before | 1; 1 | 11; 18 | 434; 436 | 878; 892 | 1,225; 1,248 |
| after | 3; 3 | 20; 20 | 437; 440 | 881; 887 | 1,221; 1,255 |

So it is not free: a tick at peak takes 2 to 4 ms longer, in part for the frame's checksum, which covers the certificate and so must wait for it. It was not measured on 64 machines.

## Runs after the fix

A developer's, so no independent pass, and their reports are not kept. None was repeated.

| | |
| --- | --- |
| The aimed kills | 7 of 7 disks had the record at once |
| Full audits, seeds 686153 and 2, and on `30f810f` the new seeds 206392, 561813 and 967182 | all passed. The slowest healthy ticks took 0.4 to 0.6 s, and once 1.3 s |
| The stories of harmed disks, moving house and failing writes, 4 new seeds | all passed |
| Simulator, seeds from 1,200,000, stopped for time at about 1,201,440 | none failed |

## Limits

- With round trips shorter than a sync of the draft, as on loopback, players do wait for the rest of it.
- Rot in a running witness's checkpoints is still found only at its next start, and then costs a download of what differs.
