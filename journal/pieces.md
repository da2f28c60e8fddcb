# A tick from many peers

**Decision.** A tick's inputs come in pieces of 256 KiB from all peers at once. One peer gives the certificate and the pieces' hashes, which lead to the certified root.
Outcomes are left out for whoever will execute the tick, and pieces are packed with zstd.
**Reason.** A peer grants 4.3 MB/s, so a record from one peer came more slowly than the world made it from about 100,000 actions a second.
`header.inputs` is a BLAKE3 tree already, so no header and no stored byte had to change, and each piece proves itself.

## The roofline

A minute of the target has 4.5 million actions. Of 500 Mbit/s, about 52 MB/s are left beside the live lanes and votes. These figures are computed.

| To be fetched for each action | Bytes | A minute takes, s | |
| --- | --- | --- | --- |
| The record | 146 | 12.6 | as before |
| The inputs | 131 | 11.3 | |
| **The inputs, packed** | about 110 | 9.5 | built |
| The same without the keys that the state holds | 77 | 6.7 | needs the state in the fetch, and a second request for each new key |
| The state's difference, and the records that [passing](../docs/internals/signing.md#passing-a-tick) needs | about 250 | 22 | from 242 MB for a minute of the peak |
| Without signatures either | 13 | 1.1 | see below |

First reports and requests add 1.5 s. Executing takes 13.5 s of processor time at 3 µs an action, which overlaps with the fetch.
**So a minute's pause at the target costs 11 to 12 s on 500 Mbit/s, and misses its 10 s.** On 1 Gbit/s the bytes take under 5 s. A download is never quicker unless execution is the limit,
so a witness now weighs its replay against 5 µs for each action, as well as against 12 s.

Signatures are 64 of the 110 bytes, and executing does not read them. A witness could sign again after about 4 s and fill them in later. But it may not let a tick go before its history holds the record,
so it would have to keep 100 executed states until then, or give up the rule that lets a tick outlive a lost disk beside a cheat. Leaving out the keys is the next step that costs no promise.

## Options

| Who vouches for a piece | |
| --- | --- |
| Nobody, until the whole is hashed | One liar among 26 peers spoils the tick, and is not found |
| One peer's list of hashes | A piece that does not fit shows only that one of two has lied |
| Each piece brings its path to the root | Each of 26 peers must read and hash the whole record |
| **One peer's list, proved by the root** | One more round trip. The others read only their 256 KiB |

The list must come with the last piece. Without it, the hashes of a higher level of the tree lead to the same root, and every honest peer would seem to lie.
Outcomes have no such tree. They come from the peer that gives the list, which is blamed if the whole record fails.

## Results

In simulated time, with round trips of 200 ms, as multiples of the world's pace. Keys and signatures are random. Each is one run, and nothing is executed.

| | Before | After |
| --- | --- | --- |
| The peak on 1 Gbit/s, from 63 new connections, up to a third dead | 7.6 to 8.4 | 13.2 to 14.3 |
| The same, and 21 call every tick too large | 4.3 | 11.8 |
| The peak from 3 peers without a pace; one of them dead | 25.8; 22.1 | **20.5; 14.9** |
| 75,000 a second on 420 Mbit/s: all honest; a third false; a third withholding | | 5.0; 5.7; 5.2 |
| 200,000 a second on 830 Mbit/s: the same | | 3.7; 3.2; 2.8 |
| 75,000 a second from 4 sources, at 160 kB/s a connection | | 1.2 |
| Bytes carried for each byte of the records | 1.07 to 1.15 | 0.80 to 0.85 |

The first column is from [the fetcher's entry](fetcher.md). With its model of new connections the old code gave 1.4 at 90,000 a second, and 0.4 at 150,000.
The links allow 6.3 and 4.7 in the two heavy rows. Three peers got slower, since 24 pieces are fewer bytes in flight than 8 records were. A piece of 512 KiB would mend that,
but would take 2.5 s on a far and lossy TCP connection.

With four real witnesses on 7 busy cores, real packets, 200 ms and 0.3% loss, one was paused for 40 s of 6,000 actions a second. It signed again after 9.4 and 7.6 s, against 7.6 s in one run before.
So there is no gain at that load: the first tick came after 2.5 to 5.2 s (2.7 before), and execution took the rest. That first wait was not traced. Nothing heavier ran on real sockets.

## Old ticks

On 64 machines, readers of history used up every witness's budget. A piece of an old tick cost its peer the whole tick, which must be unpacked, and the pieces came from as many peers.
Now the first peer that is asked keeps the tick unless another is three times as quick, and of the requests that come together only the first unpacks it.
In a simulated test with six peers, ten ticks were unpacked 120 times, and now fewer than 30 times: 10 for the outlines, and the rest for the pieces. The two changes were not counted apart.

ceaecdf8 made requests wait behind one of 16 locks, chosen by the tick's last bits. A segment that hangs would then have held up the pieces of all other ticks, so each tick has its own.
It also doubled the cache of unpacked ticks, which nothing measured, and which is left out.

## Bytes that nobody needed

- A witness that was 350 ms behind fetched whole records, although it had their inputs and certificates, and was only short of processor time. It now waits 3 s then.
- A follower got each tick twice, as a guess and as a record. Both now share their pieces, and a guess has no limit of 26,000 actions.
- A follower fetched up to 3 MiB to see one certificate, up to three times a second.
