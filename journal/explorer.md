# Looking back

**Decision.** Every gateway proves a tick's applied actions a page at a time, as a range of the receipts' tree. A follower may keep an index, in fjall,
that maps an action's id or a citizen to ticks. The index gives hints only, and the browser fetches and checks the proof of each.
**Reason.** The receipts' tree is ordered by citizen, so a range of it proves that nothing was left out, with no new commitment and no work in a tick.
Hints need no trust, so the index needs no sync, no backup and no repair but deletion. It costs a quarter of a core and about 34 bytes an action at the peak.

A first user found that a tick was a list of hashes, that an action could not be found by its id, and that a citizen had no past. The design landed in c52b619.

## A tick's actions

| Option | |
| --- | --- |
| Send the tick's record | It proves everything, refused inputs too. But it has 2.2 MB at the peak, and the browser would hash 18,000 actions to show 50. |
| Make `header.inputs` a tree | Every witness would hash more in every tick, for the sake of a rare reader, and outcomes would still need the receipts. |
| **A range of the receipts' tree** | A receipt holds the hash of its action's body, so sending the body proves the verb. Refused inputs are not shown. |

A proof of some leaves does not show that there are no others between them. So a page also proves the leaves at both ends of its range, and every sibling
between those must be empty. A page must reach the end that was asked for or hold 50 actions, or a gateway could deal a tick out one id at a time.
History's cache of rebuilt ticks now keeps each receipt's verb and expiry too, which is 16 bytes and the verb beside 256.

A full page took 0.21 ms of the gateway's threads, and an entity 0.10 ms (4,000 requests each, in a dev world of 1,000 bots). It is priced as six requests.
Rebuilding an old tick costs far more, and stays under history's own pace of half a core.

## What an index can hide

An index that is itself certified would put its cost on all 64 witnesses, and in the tick. The accounts already commit to most of it: a citizen's record names the tick
of its last action, and marks each key's last 512 sequence numbers. The page counts the marked numbers that its list lacks, and says so. That convicts nobody, since
numbers may apply out of order. An id that is not found proves nothing, and the page says that too. A link to an action carries its tick and citizen, so it outlives every index.

## The database

Ids are random, so each tick would touch about one leaf of a B-tree for each action. That argued for a log-structured store, and I did not measure redb.
fjall [lost the witness's state](storage-layout.md) because the simulator cannot run it, which does not matter for data that can be recomputed.
Keys hold 8 bytes of an id. Retention is by generations, each a keyspace that is dropped whole, so there are no tombstones.

`crates/index/examples/measure.rs` feeds it ticks of 18,000 actions, each of another citizen. These runs shared 32 cores with a load of about 90, so they show processor time and nothing about waits.

| Run | Actions | A second | Processor, an action | Tables, an action | A lookup | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| at the peak's pace, one generation | 10.8 million | 30,000 | 8.0 µs | 28 bytes | 0.08 ms | 173 MB |
| flat out, eight generations | 36 million | 126,000 | 5.7 µs | 32 bytes | 0.37 ms | 371 MB |
| flat out, one generation, before block indexes were partitioned | 36 million | 121,000 | 8.7 µs | 34 bytes | 0.37 ms | 747 MB |

The smaller figures for tables leave out more that was still in memory. A day's retention at the peak has generations of 324 million actions, nine times the largest measured,
so compaction will cost somewhat more there. My guess was 4 to 5 µs. I had also priced lookups at 1,000 a second, which one reader could not be sure to keep up with. It is now 200.

fjall's one worker both compacts and seals memtables, so memory grows during a compaction with the rate of writes. That is why the runs without a pace held more,
and a rebuild of full ticks will too. With a second worker, fjall's source has the first pass compactions back to the queue in a loop, so I kept one.

## Faults

A tick's keys and its mark are one batch, so the marks say what is there, and one loop serves a first start, a restart and a rebuild. Any error or panic of the database deletes it.
The panic hook spares the index's threads by name, one of which is fjall's own. The tests delete, shorten and overwrite each file in turn, and kill a real follower.
By hand, in a world of 1,000 bots, I killed the follower eight times and overwrote a part of its journal once. It then covered all ticks, and found all 114 sampled actions.

There is no scrub: damage in a table is found when a lookup or a compaction reads it, and that lookup is answered `not_ready`.
