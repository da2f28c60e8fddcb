# Following seats that change hands

**Decision.** A quorum's nominations and the newcomer's acceptance write one reserved record. Any certificate of that state, with the record's proof, is a **hand-over**.
A gateway sends the hand-overs that a player lacks inside the stream, before any tick that needs them. Archives keep one file for each. Whoever is shown two chains stops.
**Reason.** The founding record must stay the only thing trusted, and no tick may wait at a change. With the chain in the stream, a client has no state of
"waiting for a committee", and a certificate of an unknown epoch is simply a lie.

## The problem

Every verifier took its keys from the founding record. With [a committee for each tick](committee.md) they had a place for later keys, but no way to get them.
There are nine such parties: the Rust and TypeScript clients, the page, the command line's lookups, followers, `replay`, `verify`, history, and the audit.

## How a client gets the chain

These were argued, and only the last was built.

| Option | |
| --- | --- |
| Fetch over HTTP when a header names an unknown epoch | The client's logic has no I/O, so every driver would need a second transport. The update must be held meanwhile, with a deadline for a gateway that never answers. And all players would ask in the same tick, and get that tick one round trip late. |
| Put the hand-over into the epoch's first update | A client that skips or starts later never sees that update, so it needs a second way as well. The update's bytes are also made ahead and shared. |
| Name the client's epoch in the hello | An epoch's number does not show that two chains differ. |
| **The gateway sends what the player lacks, as soon as it learns it** | It arrives 200 ticks early, so the first tick costs nothing. A session keeps one pointer. |

The client says which committee it knows by its id, a hash of the whole chain. A gateway that does not know that id sends all that it has. If it is merely behind, none of that is news.
If it is on another chain, the client meets the first difference with both certificates in hand. A client of the founders says nothing, so a world without hand-overs has the same bytes on the wire as before.

Lookups over HTTP have no stream. The page asks the same witness for the chain when it meets an unknown epoch, and the command line asks each time.

## What it costs

| | |
| --- | --- |
| One hand-over, among 4 witnesses | 658 to 660 bytes; 7 more among 64 |
| Checking it in TypeScript (two signatures) | median 35 ms of processor time in 15 runs, from 27 to 57, on a busy machine |

So a world of 64 that rotates yearly adds 43 kB and about 2 s to a new player's login for each year of its age. **The page pays those 2 s on every load**, since it checks its saved chain again.
It could trust its own storage. We have not built that.

## The votes

Nominations follow [amendments](amendments.md): ordinary actions under reserved ids, so they need no new message, and have receipts. Three things differ.

- A nomination names the epoch that it would begin. Otherwise 22 forgotten votes could be completed by 21 cheats a year later, after other seats had changed.
- It names the newcomer's addresses, so those are certified too, and a gateway cannot send players elsewhere in a newcomer's name.
- A seat's votes are deleted when it changes hands. A leaver could otherwise leave the sequence number 2^64 - 1, and its successor could never vote.

Anybody can send an action under the acceptance's id. The door therefore compares nominations as bytes and checks no proof of possession, and a tick checks at most one.
The game's ids ended at 2^24 - 512, which two of the 256 nominators' ids would have overlapped. They now end at 2^24 - 1024.

## Replay

A replay takes the chain from its sources, since it checks certificates before it executes. It also learns each hand-over from the state that it computes, which is 200 ticks ahead of need.
So it works on an archive whose chain has rotted, and it catches a chain that old keys have put beside true ticks (`a_second_chain_stops_verify_and_replay`).
Learning from the state is not enough for that: a forged hand-over in a history that has none would reach the executor's assertion. So an epoch's first tick is also checked against the state.

## Dead seats

A witness counts, in memory, the ticks that each other has not signed, so `status` forgets them at a restart. The alert uses Prometheus's own record of a day instead.
Putting the last signature of each seat into the state would need the signers to be agreed on, and witnesses hold different certificates for one tick.

## The closing test

`all_four_founders_are_replaced_and_strangers_still_find_and_check_the_world` follows the guide's commands on real processes, with ticks of 200 ms. Three founders leave in good order, one loses its key, and every founder's folder is deleted.
Then a stranger replays from tick 0 and a player joins in Chromium, each from one living address. It takes about 4 minutes, and asserts no times.
Its first run failed at the very end: a log folder holds no chain, and `verify` took only one source, so a stopped witness's newest ticks could not be checked. `verify` now takes several.

## What remains

- [Old keys](../docs/internals/threat-model.md#old-keys) can deceive a new client and stop any other.
- A follower whose source is not ready tries the newcomers' URLs in its place. At first it did so only if the source did not answer, but a retired witness answers until it is stopped.
  A sole source that claims to be ready and serves nothing is still not replaced.
- A witness recommends the URLs of its address list as it was at its start, so departed ones stay among them until a restart.
- The libraries keep the chain only in memory. The page and the command line save it.
- The audit follows the chain and passes its vectors, but none of its stories changes a seat.
