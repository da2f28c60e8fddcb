# Old ticks are read in sweeps, at a relay too

**Decision.** History and relays order their wanted ticks with one piece of code, `history/src/sweeps.rs`. A relay asks its witness for each tick once, with all citizens who wait for it, and readers name their next ticks ahead of the sweep.
A gap then costs its ticks, whatever the number of players. The wire is as it was, so relays and witnesses upgrade in any order.

## The problem

[Fates crawled behind a relay](bugs/fates-crawled-behind-a-relay.md). History's sweep served a crowd well only if it saw every reader, and if each asked for `t + 1` in the moment after it got `t`.
A relay's queues hid the readers. Ticks over 256 old had no sweep at all: they were rebuilt in the order of asking.

## Options

| Option | Result | |
| --- | --- | --- |
| Raise the relay's three limits to 256 | 9 s for 1,100 fates, against 80 s (the tester's patched build) | The cliff moves to 257 wanted ticks, and the requests take a quarter of the link's streams. |
| A new request for a range of ticks and many citizens | not built | Its answer needs a stream of its own or waits for its last tick. Each citizen has another range. A new relay would need a new witness. |
| The relay guesses ahead for each reader, and keeps the proofs | not built | It does not know where a search ends, so a recall of one tick would cost 32. It needs a cache with its own expiry, and does nothing for a witness's own players. |
| **The relay sweeps; the stream, which knows its range, keeps 16 or 32 reads open** | 8 s, against 7 s at the witness's own port | chosen |
| The relay's sweep alone, with streams that ask one tick at a time | 9 s | Enough for the script, where history caches 25 ticks. At the record's load it caches 4, and a reader that the sweep passes then needs a rebuild of its own. That was not run. |

A new relay beside witnesses of 0.2.0 took 9 s. The runs are single ones of the tester's script (120 players, 32,000 actions a second), on five cores of a busy machine.

A relay has 8 requests open for recent ticks, so its sweep is 8 ticks ahead of the answers. A reader must name more than that, or it falls behind the sweep and gains only its window in each pass.
At 30 ms from the witness, 8 requests allow about 260 ticks a second.

## Old ticks

One sweep over all history would let a reader keep it going for hours. Two ways were weighed:

- **Stretches in the order of asking, each swept whole.** One reader of a busy stretch would hold a single lookup elsewhere for seconds.
- **Stretches that take turns, a tick at a time** (chosen). A lookup waits for one tick of each other stretch, as it waited for one tick of each other reader before.

A stretch has 128 ticks. A reader that crosses into the next may find its sweep gone by, so 100 overlapping runs of 48 ticks cost at most twice their 147 ticks in the unit test, where recent ones cost exactly that.

An address still has 4 turns at old ticks, and a network 8. Those who wait at one address for one stretch now get a turn together, or 200 phones would read a gap four at a time.
The price is that a lookup can wait for a whole sweep of its own stretch, 128 ticks, as a recent one can for 256.

## What still grows with players

Each citizen gets its own proof for each tick, at the witness as at a relay. A relay may have 20,000 of those a second. 1,000 players with gaps of 45 ticks take 2.3 s of that, and 12,000 would take 27 s.
`/v1/fate` is still one lookup for each action. It names 8 ticks ahead, so the lookups share history's sweeps.
