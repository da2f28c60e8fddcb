# Why witnesses fall behind

**Decision.** Once a queue has gone, a link's window doubles in each round trip until it has its former size. If that brings the congestion back, that size is halved.
**Result.** On pretend packets, a busy lane is free of its backlog 4 s after a deep queue, where it took 17. On 16 machines the hosts' noise hid any gain in goodput.
At full size, with [the clients' new rules](full-world.md) too, at most five witnesses were behind at a time once the start was over, and [40% of the load was in time](where-the-time-goes.md#the-fourth-table-949ca1ff).

## The question for many machines

At the record's load, witnesses on busy hosts fell behind and stayed away for 30 to 60 s. One machine has no starved hosts, and its phantoms never ask for a batch.
What does such a witness receive, and what keeps it behind: its links' windows, copies of batches, history, or its cores? Sixteen witnesses had shown the fault, so they were enough to ask.

A rehearsal of the night on the same machines collapsed, and asked [what a relay waits for](relay-uplink.md). After both changes, `full-record` asked whether 64 witnesses still fall behind, and `full-night` is the target itself.

## What a witness that fell behind did

949ca1ff has the counters, and a switch for each design below. This is one witness of 16 as the load stepped from 130,000 to 190,000 actions a second. The window and the queue are those of its median peer's link to it.

| Second | Round trip, ms | Window, kB | Queued, kB | Its cores | Ticks behind |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 32 | 268 | 1,072 | 0 | 4.7 | 0 |
| 34 | 425 | 1,053 | 247 | 3.9 | 0 |
| 36 | 769 | 100 | 936 | 3.4 | 2 |
| 38 | 273 | 26 | 931 | 2.3 | 5 |
| 42 | 229 | 52 | 1,689 | 0.9 | 13 |
| 46 | 218 | 85 | 2,293 | 2.2 | 16 |

The queue lasted 3 s, and lay in the witness's own uplink, which dropped up to 5,000 packets a second. Its acknowledgements waited there, so the windows of all its peers closed too.
They then grew by 5% in each round trip, on a free path, while each lane needed 180 kB. History waited behind those batches. The witness itself was nearly idle.

**Wrong guesses.** We had blamed the receiver's sockets. They overflowed only for a moment, and the lasting losses were the sender's. We had also blamed copies of late batches. They are a tenth to a third of what arrives, but waiting longer before asking changed little.

## Options

Sixteen witnesses of 8 cores, 200 ms apart with 0.3% loss, and 70,000 bots. All runs had the same machines, whose hosts took 0 to 4 cores from moment to moment. The number in front is the run's place in turn. No tick was late.

| Design | In time at 130,000 a second | At 190,000 | Ticks that the last witness fell behind |
| --- | --- | --- | --- |
| As it was | 1: 97.8%; 8: 98.6%; 10: 27.3% | 32,100; 111,700; 54,000 | 17; 6; 14 |
| Windows that never shrink, and 128 sockets | 2: 45.2% | 91,300 | 1 |
| The same windows, and the cap fixed at 190,000 units | 3: 60.7% | 31,300 of 138,800 certified | 2 |
| 300 ms of patience before a batch is asked for | 4: 94.8% | 73,600 | 17 |
| Growth by 30%, and no path counts as narrow | 5: 99.9% | 108,100 | 2 |
| Both of the last | 6: 98.7% | 113,600 | 9 |
| **Doubling up to the former size** | 7: 69.0%; 9: 99.9% | 105,500; 68,300 | 7; 9 |
| The same, also beside a queue of up to 30 ms | 11: 43.2% | 74,000 | 5 |

Three runs of one design differ more than any two designs do, so these choose nothing. They do show that nobody falls far behind while the windows stay open, and that a higher cap only makes actions late.
The choice was made on pretend packets, where the links' tests of congestion repeat exactly:

| Growth after a shrinking | Backlog gone after | The other tests of congestion |
| --- | --- | --- |
| 5% | 17 s | pass |
| Faster with each round trip that meets no queue, in three forms | not measured | Votes beside a download on a narrow link take 240 to 420 ms, where 200 are allowed, and a TCP flow loses its share |
| Times 1.5, up to the former size | 5 s | pass |
| **Times 2, up to the former size** | 4 s | pass. A narrow link sends up to 16% more at first |

## What remains

- **The cap saws.** Ticks become late at about 130,000 units on these machines. The cap then falls to between 70,000 and 90,000, and needs 15 to 20 s to come back. It could return as the window now does. That was not built.
- **250,000 logins at once** still queue on every uplink for seconds. Half of all windows were then under 200 kB for 16 s.
- A leader still passes on up to 25 MB of late batches in a tick, whatever its measured uplink carries.
