# A witness that stalls whole, or saves slowly, keeps its players

**Open.** Only late execution makes a witness [trail](../doors-at-the-record.md#witnesses-that-trail). The simple ways to count more would let a slow world make every witness send its players away.

**Who found it.** A tester (model). No earlier build asked those players to move either.

**How it shows.** One witness of four had 16 players, and asked none to move.

| The witness | Players who stayed | Their wait, where others had 0.4 s |
| --- | --- | --- |
| Was stopped for 800 ms of every 900 | 13 | 1.3 to 1.75 s |
| Had a log disk that was 300 ms slower, and saved its ticks 600 ms late | 16 | 1.1 s |

With a disk that was 400 ms slower, they left by themselves.

**Cause.** `lacks_a_signed_tick` counts from when the replica has read a quorum's attestations, which a stopped process has not. It counts until the tick is executed, and not until it is saved.

| Option, none of them built | |
| --- | --- |
| Count until the tick is saved | An attestation does not say that its signer has saved the tick. If all disks were slow, all witnesses would trail. |
| Count the replica's missed wake-ups | They say nothing of the others. If all hosts were busy, all witnesses would trail. |
| Count from when a quorum has reported the tick as saved | Safe, since the quickest honest witnesses are in that quorum. But a save is reported only with the next tick's news, which hides much of the delay. It does not help a stopped process. |

**Test.** None yet.
