# Keeping history

A saved tick must never disappear, though any disk may. At peak a tick is over 2 MB, so a day is over 300 GB, while
the log's disk has about 9 GB to spare. After a day's halt the same code gets 144,000 ticks of 270 bytes as fast as they can
be signed. [docs/reference/history.md](../docs/reference/history.md) has the result. All figures are from one 32-core machine that was shared
with builds and other trials (load average 100 to 180), so times are pessimistic and good to about a factor of two.

## One kind of damage

A torn tail, a flipped bit, a lost file, a wiped disk and a start from a snapshot all leave the same thing: some ticks are absent.
So there is one repair, a background task that computes `1..=newest` less what the log and the archive hold, and fetches it.
Every read for the witness or a player checks the certificate and both roots again, so nothing depends on having noticed damage earlier.

- **Not Commonware's journals.** We need gaps, ticks that come back out of order, and one bad tick not costing its neighbours, in bytes
  that an outsider can read from our own document. A file of frames is 200 lines. This was a judgement, not a measurement.
- **A run never writes to an earlier run's file.** Nothing is truncated, so recovery has no step that could itself be torn. The runtime
  also remembers a failed sync for as long as a file lives, which would have made a reopened file fail for ever. Making a file costs three syncs,
  so the next is made while the current one fills.
- **Finding the next frame after damage is an attack surface.** The usual way, a marker and a checksum, lets a player put a false frame
  inside an action, where it would wait for a torn tail and then claim tick 1,000,000. So a frame found by searching counts only if its whole
  record is certified. Its certificate alone was [not enough](bugs/N62-frames-hidden-in-a-draft.md).
- **Segments end by size, not at fixed ticks.** A fixed count needs no listing, but 32 ticks are 9 KB when empty and over 300 MB in a surge. Names carry the range,
  in folders of 10,000 ticks, so a lookup lists one folder, and memory holds only the holes and eight listings.

| `examples/measure.rs`, each run | append, synced: p50 / p99 | all | log at most |
| --- | --- | --- | --- |
| 300 ticks of 18,000 uneven actions, one at a time | 5.7 / 11.1 ms; 5.6 / 13.5 ms | 1.8 s; 1.9 s | 685 MB; 480 MB |
| 144,000 empty ticks, 256 in flight | 7.6 / 19.2 ms; 1.9 / 15.6 ms | 4.4 s; 2.1 s | 12 MB; 18 MB |
| 20,000 empty ticks, one at a time | 0.6 / 8.0 ms | 30.2 s | 5 MB |

Sharing a sync is worth 50 to 100 times. The first row runs at 100 times the world's pace, which the archive does not match; the log was back to 69 MB
seconds later. The receipts of an old peak tick take 21 to 24 ms to read, verify and build (p99 33 ms), and 10 µs from the cache. A fate lookup over a whole
life of 101 such ticks therefore costs 2 s of one core, and anybody may ask for one. So two such builds run at a time, and each rests for three times its cost:
about half a core in all, and by arithmetic 4 s for that lookup. Storing each tick's tree would be quicker, for more disk.

## Fetching

This is the first plan, which [one fetcher](fetcher.md) has since replaced. Its attacks are still the tests.

The ticks ahead are cut into jobs of about 1 MB, up to 16 in flight. A job that is late is asked of a second peer too, and peers are ranked by
how long they took. In simulated time, with 200 ms round trips and every record verified (`tests/history/fetch.rs`):

| 150 ticks at peak, 1 Gbit/s | times the world's pace | bytes carried / needed |
| --- | --- | --- |
| 3 honest peers | 25.6 | 1.00 |
| 3 peers, one dead | 12.8 | 1.00 |
| 63 peers; 21 are dead, slow, flip bits, cut answers off or boast | 14.1 | 1.02 |

The first version (12d0fe9) took a late answer for a slow *peer*. When the slow thing is our own link, asking again only lengthens the queue: at 10 Mbit/s
it carried 1.70 times the bytes. Now the window shrinks whenever an answer took over a second, patience rises at once and falls slowly, and the same
run carries 1.03 times. The three rows above did not change.

### New connections

At full size [one restart took 64 s](full-size.md#the-outage), mostly waiting for ticks. Over real TCP at 200 ms, a connection's first answer of 2.2 MB takes 1.5 to 1.7 s, and later ones 0.3 s.
Our model had no such thing. The plan took that first answer for a slow peer and a full link: it shrank the window, and moved on to the next new connection.
With 63 such peers in the model (times the world's pace; the first five rows are switches in d0348b7):

| Option | none dead | every third dead | 20 dead in a row |
| --- | --- | --- | --- |
| as it was | 1.3 | 0.7 | 0.7 |
| an answer counts as queued after 3 s, not 1 | 4.9 | 0.9 | 2.2 |
| a peer's first answer is forgiven | 4.5 | 2.7 | 1.3 |
| both | 5.2 | 3.1 | 2.4 |
| 3 s, and a stranger is taken for slow | 4.7 | 4.3 | 4.7 |
| prefer those who have answered (e27f883) | 5.5 | 4.4 | 5.5 |
| **both, and a roll call** that shows who is dead (1174e97) | 5.8 | 5.6 | 5.6 |

**On real machines we saw no gain.** [`cold-links`](../bench/workloads/cold-links.toml) kills 10 of 31 witnesses, each on its own 2 cores, 200 ms apart. In one run each, they signed again
after 8.1 to 11.2 s before (median 9.4) and 8.2 to 12.2 s after (8.9), with three and one over the allowance of 10.5 ([reports](../bench/results/cold-links)).
Its ticks are 40% of the peak's and the old plan did not stall on them, so it shows only that no harm was done. The full size was not run again.

### Cheats who tell no lie

Every tick is verified, so a cheat's only weapon is time. Preferring those who have answered handed it one, and two reviews then found more, most of them older than that change.

| 21 of 63 peers… | Pace before | Remedy | Pace now |
| --- | --- | --- | --- |
| give one tick at a time, and deny that there are more | 0.5 to 0.7 | the roll call asks all how far the world is | 5.9 |
| do so while 21 others are dead | 0.7 | count only those who answer | 22 |
| stand in a row, and each answer a little later than the last | 0.04 for minutes | shuffle the order; one quick answer restores our impatience | 3.2 |
| answer in 20 s, after our own link was down and made the honest look worse | 0.06 for ever | while we are behind, an ask every 3 s goes by lot | recovers, mostly within a minute |
| answer the roll call with 4 MiB, on 80 Mbit/s | 0.2 | a liar is not called for ten minutes | 1.8 |
| call every job too large, but for the urgent one | 0.96 | that claim counts against them | 17 |

A ranking that is fed by the peers can always be fed by the cheats, and each patch to it moved the hole. The lot is the one thing that they cannot steer. It redirects an ask that was due anyway,
so it costs a thin link little (1.13 times the bytes). Not built: asking the urgent job again by lot, which would double that link's load, and letting penalties lapse, which gives every staller a new turn when all is well.

What is left: one lot in three falls on a cheat, which can then cost 30 s, so recovery has a tail: in two of 30 seeds it took over 75 s from the link's return. A cheat that floods us without ever finishing an answer is not seen to lie.
With more than a third cheating, as is easy among a follower's few peers, the pace is not assured.
With all 21 creeping cheats first in the shuffled order, 150 peak ticks come at 1.3 times the pace, under the 1.5 that the test asks of a likelier order.
And beside a single honest peer at its limit of bytes, one dead peer lowers the pace from 1.03 to 0.83. That was not traced.

## A day's halt: the leak that was not one

The first run of `a_day_overdue` (03045d7) certified all 144,000 ticks in 514 s and failed: one witness grew steadily from 147 to 535 MB, while the others
ended between 140 and 210.

- First guess: 2.7 KB leaks for each tick on the leader. Second: something leaks with each snapshot, since that witness was the slowest, was outrun by the
  other three, and downloaded 13 times.
- Reading the process's memory refuted both: 85% of its resident pages were all zeros. They lay in huge pages that each held one buffer of about 300 KB,
  which is a segment of empty ticks. The process had 117 threads, and the others about 60.
- The runtime starts another blocking thread whenever none is idle, up to 512. The allocator keeps pages for each thread and size, and the kernel
  makes each 2 MB. So every burst on a starved machine added threads, and every thread came to hold megabytes.

The pool is now bounded at 24 threads plus two for each core. The second run (5f14826) took 327 s, or 440 ticks a second, with 35 threads.
Its largest witness had 185 MB at tick 43,000 and 196 MB at the end, though one was again outrun four times; the log stayed under 10 MB. It was not pinned to five
cores as the first was, so the two times do not compare. Turning huge pages off was not tried on it. Both reports are in `bench/results/a-day-overdue/`.
With 64 witnesses and 200 ms round trips, catching up was not measured.

## A day under load

`a_day_under_load` runs four witnesses and a follower for 144,000 short ticks, with 2,000 uneven actions a second and ten real clients.

- **At 10 ms a tick** the test was wrong: an action's whole life was one second, and all 40 of the clients' actions expired before a cut named them.
  Ticks are now 15 ms, and the test asserts that the replay finds at least half of the offered actions.
- **The first full run (5f14826) failed.** The world certified all its ticks, through a spell at a load average of 350, but the clients did not get their last fates
  within two minutes. A stream that falls 16 ticks behind is fed from history, and each such tick counted against its address's 100 requests a second. Two clients on one address
  needed 134, so once behind they stayed behind. At the real tick length, 60 players behind one router would have done the same, though 256 are allowed. Now a stream over its limit
  still gets four times the world's pace (5521125). That cause was read from the code, since the run's samples were lost with it.
- What was seen of that run from outside: the log stayed between 57 and 83 MB and the state at 80 MB. The largest witness had 232 MB of memory at tick 7,000, 240 at 45,000,
  279 at 85,000 and 319 at 124,000, and the follower rose from 111 to 257. That is not flat.
- **A run of 40,000 ticks** with the fix and with huge pages off passed, though its clients were stopped for 4 s. It certified 1,120,021 actions, which replayed to every hash in 16 s.
  The largest node had 180 MB at tick 12,000, 232 at most, and 181 at the end; the log stayed under 87 MB. A run with huge pages on had 208 MB at tick 42,000, so this is too short
  to say whether they cause the growth.
- **The second full run (5521125) passed**: 144,000 ticks in 36 minutes. Memory moved between 246 and 368 MB, and was 302 at tick 14,000 and 297 at the end. The log stayed under
  87 MB and the state at 81. The runs are in `bench/results/a-day-under-load/`.
- **The third full run failed.** It had the [quicker execution](execution.md#a-second-look) on top of 73123db, without the later changes to the log and the client. Everything was confined to 4 cores, shared with builds and
  other trials at a load average of 60 to 380. The world certified all its ticks, but the clients did not get every fate within two minutes, so the replay and the later checks never ran. We have not found out why.
  The nodes were short of time throughout: leaders were replaced often, and the follower was outrun and took snapshots. The archive reached 187 MB instead of 790, so most of the load never got in.
  Memory moved between 332 and 506 MB, with at most 458 in the first half; the log stayed under 64 MB and the state under 117. That is within the test's bound for flat, but at a lighter load and with more memory than before.
- **The fourth (3650234) passed**, on 8 cores of its own. All 71,900 of the clients' actions applied, and 4.4 million replayed to every hash. Memory was 433 MB at tick 21,600, 472 at most and 466 at the end; the log stayed at 83 MB and the state at 118.
  So starvation probably failed the third.

## Wrong in the tests' first run

A witness showed players a tick about 60 ms before its history had it ([no longer](showing.md)). `replay --to` and `verify --tick` for the tick that a player had just seen therefore
sometimes said that it did not exist. They now wait for a tick that is due.

## Left open

- The scrub reads 700 GB a day, so in an old and busy world a pass takes months.
- Every archive holds everything, uncompressed. Most of it is keys and signatures.
- The S3 server in the tests does not check version 4 signatures, and no real provider was tried.
- A witness that fetches checks each certificate twice, the second time on one thread. While a quorum certifies over 400 empty ticks a second, the slowest
  witness can fall behind and take a snapshot instead. It loses nothing, since the hole is filled.
