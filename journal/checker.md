# Bots and a checker that cannot flatter

## The problem

Every figure and every "promise kept" comes from here, so the lab's own errors must lean towards a worse result,
never a better one. And it must be cheap: 40,000 bots share a machine with the witnesses, and on many machines a run's
full records are too large to gather. [docs/internals/lab.md](../docs/internals/lab.md) says what it does; this says why.

## Bots

**The schedule is a count, not a rate.** Each troupe owes an exact number of actions in a phase, each with its own
time. A late thread sends late and keeps the scheduled time, so its delay lands in the wait. `sent_percent` divides by the
workload's figure, not by anything that the bots say.

**An event loop of our own, around the client's core.** The shipped `Player` on a tokio task for each bot would have
been shorter. But a tick arrives on thousands of connections at once, and tasks run in the order in which they were woken:
the schedule's timer waits behind them all, and so does a bot with a receipt behind a thousand idle ones. Real players have a device
each. So one `mio` loop sends what is due between any two reads, and reads first the connection whose action has waited longest.
We reasoned this and did not build the other. The price is that trials do not exercise `Player`'s sockets; its own tests do.

**The bots say when they are the bottleneck.** The first run on many machines had waits of 7 s, and nothing in the report could
clear the bots. `behind_ms` covered sending (p99 5 ms), but not reading. `unread_ms` was added for that.

**What a bot costs.** 5,000 bots at 3,750 actions/s in four threads, on a shared and busy machine: 0.76 of a core, or 91 µs for
each bot and tick. Hashing scenes and proofs is 16%, the kernel 17%, and about a quarter is the 100 bots that share no BLS check, which
does not grow with the crowd. The rest is spread thin. So one thread with 1,250 bots needs about 80 ms for a tick, and the
last bot in line sees that in its wait. On machines of their own, give bots a core for every 1,000.

A wrong guess: the 100 who share nothing were at first the most active bots. Those are read first, so each thread spent a
millisecond on each of them before it read anybody else. They are now the least active. They still count in every figure.

**Bots come from many addresses.** With all 40,000 on 127.0.0.1, a stall of 2 s made them reconnect, and the kernel's search for a free port then took 41 to 56% of a machine of 32 cores: the lab
turned a hiccup into a collapse. Their sockets now come from 256 loopback addresses. The gateways had also run without any limit for an address, so no trial had met the limits that ship. They now keep those limits,
and bots name an address in the proxy's header. Sharing goes by the seat and not by the citizen, since only a tenth of the citizens are online and 200 of them behind one address would be 20 players.

**Hostile traffic has its own connections**, about one for every eight submissions a tick. On honest bots' connections it would get them
cut off, and on a single one a rate limit would turn it away for free. Forgeries bear an honest bot's next number, so one that got through would hurt.

## Records

| Option | Size for 40,000 bots x 1,000 ticks |
| --- | --- |
| Every frame as received | 140 GB (3.5 KB an update at the median) |
| What the client showed, with 8-byte tags for hashes, in borsh and zstd | about 1.1 GB, from 7.0 MB for 5,000 bots x 53 ticks |

So the checker cannot verify a bot's proofs again. It does not need to: it compares what the bot was *shown* with the certified history and with
a replay, which trusts neither the proofs nor the client. A client that accepted a forged receipt or scene is caught the same way as a lying witness.

## Two steps

A history record carries each action's outcome under the certified receipts root. So a bot machine can judge every fate without
the 20 GB state, and hands on only a verdict: 330 KB for 6,700 bots and 90 s, in the first run on many machines. In a later one, fetching
the history and holding a shard's records against it took 1.2 to 2.0 s.

Scenes do need the state. A verdict therefore carries a sample of the views, about 200,000 for a run and all of them in a small one, and the replay
confirms those. Where the replay is left out, only the client's own check of the scenes remains.

A missing or cut-off file is an error and not a pass: each troupe names how many there are, and ends with a mark.

## Choices that lean towards worse

- An action's wait counts only if the history has that very receipt. Otherwise it is infinite.
- A skipped tick breaks `certified_only` unless a halt, an overload or the bot's own stall came just before it. A halt is read from the observers, so a witness's death that delays no tick excuses nothing.
  An overload is read from the doors' "busy" and never from long waits, or a client that fell behind by its own fault would excuse itself.
- The ticks count as back on the clock once they take 2 s, not once they are as quick as ever, so the players' time to recover starts early. A normal second does not end that time if the seconds after it are not normal together.
- An observer records every certificate unchecked, and the checker verifies it. A tick that no observer got is infinitely late.
- A witness that fails a client's check breaks `certified_only` unless it was told to cheat, even though nobody was fooled.
- One honest signature of a hash that others did not sign breaks `one_hash`, with or without a certificate.
- A witness is "signing again" only when its signature was still of use. One that trails the world, signing old ticks, is not.

`crates/lab/src/check/tests.rs` builds a true run by hand and plants violations of each promise, one at a time. Each must break
exactly the promises named, and a tick of 2,000 ms must pass where one of 2,001 fails.
