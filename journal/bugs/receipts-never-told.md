# Receipts that a client had verified were never told

**Fixed.** Every verified receipt reaches the caller, or else the gap that holds it does.

- **Found by** an independent test of the clients. The third row was then found by reading.

| Where | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| Python's `ticks()` | A loop that once awaited 60 s lost 7 of 20 receipts | All readers shared the last 64 ticks | Each reader has a backlog, which keeps older ticks if they have receipts | `test_a_slow_reader_of_ticks_misses_no_receipt` |
| `hollowmere watch` | After an outage of 35 s, 12 of 20 were never printed | It dropped `Event::Recalled`, and named the gap on stderr only | It prints both | `watch_tells_the_ticks_that_it_skipped_and_the_receipts_in_them` |
| Rust's `Player::perform` | Beyond 1,024 events, the oldest vanished | It kept only `Settled` | Older ticks become `Skipped` and `Recalled` | the two in `client/src/backlog.rs` |

TypeScript hands each tick to its listeners at once, and keeps no queue.

- **Not chosen.** To hand what `ticks()` passes over to `recalled()`. That would fetch again what was verified, break that call's order, and tell a second reader twice.
- **Cost.** A Python reader that stands still holds about a kilobyte for each tick with receipts. A Rust caller that takes no event holds up to 16,384 such ticks' receipts. `watch --json` has two new kinds of line.
