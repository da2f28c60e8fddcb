# Spectators

**A spectator is a stream that follows an area, and a second `Delivery` inside the players' serves all of them.** That has its own places, line, logins and rounds, and is stepped only when the players' scheduler has nothing to do.
Spectators of one area share one encoded update, through a memo in the tick's `Broadcast`. No byte of the protocol changed, so released clients are spectators too.
The page watches a citizen by following that citizen's area.

## The problem

A stream that followed an area took a player's place, stood in the players' round, and counted in the round's time, by which a witness asks for a lower cap. A record night has 120,000 of them, and every visitor's welcome screen is one.

## Options

| For | Option | |
| --- | --- | --- |
| the order | a further class of tickets in the one scheduler | Not built. Places, the line, logins, the measure of a round and shedding would each have needed a second kind. |
| | **a second `Delivery`** | All of those come with it. Only the operator's rate of bytes and the open files are shared by hand. |
| sharing | one session for each area, which spectators join | Not built. In a crowd that changes faster than 150 kB a tick, the thinning that a client accepts depends on when it came, so one session cannot serve all. |
| | **a memo by area, version and crowd meter** | Equal sessions share, and others do not. A test compares each frame with what a lone session makes. |
| a citizen | a hello that marks a citizen's stream as a spectator's | Not built. Each would cost a record's proof and a line in a relay's feed, and share nothing. |
| | **follow the area, and look the citizen up when out of sight** | After a journey the page needs a lookup and a new stream. |

## What was measured

Four real witnesses shared one core, and each was told that it had 50 Mbit/s. 400 players sent 300 actions a second. Then 7,000 spectators came within 2 s, for 3,748 places.

| | Players' wait p99, ms |
| --- | --- |
| before | 1,173 |
| the 10 s of the rush | 1,257 |
| the next 10 s, with 3,252 in line | 1,163 |

That is one run on a busy machine. [The benchmarks](../bench/README.md) have the figures at full size.

## What failed

- **A frame that was wholly shared counted as empty,** and was dropped. The gateway's tests missed it, since their scenes were long enough to be shared one by one. The simulator's checker found the gaps.
- **Connections cost the players time before anybody knows that they are spectators'.** The simulator charges 100 µs for each, and puts it in one queue with the players' messages. At the scale of 7,500 a second for each gateway, players' actions wait behind them and expire. So they do when 22,500 spectators come for about 13,500 places at each of four gateways, since each who is refused dials all four.
  A rush of players does the same there. A real gateway splits its rate of messages between running streams and new ones, which the simulator does not run, and the trial above shows no such collapse. But it had only 900 connections a second for each gateway. Two tests in `lab/tests/spectators.rs` were expected to fail. They pass since lean scenes and the brake that goes by busy cores, and we did not trace which did it.
- **Shedding down to 32 spectators, and not 256,** was meant to end that storm. It began 2 s sooner, since those who are sent away dial too.
