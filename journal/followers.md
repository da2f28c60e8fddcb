# Followers

Players, history and curiosity must be able to grow without adding votes, and without strangers on the witnesses' own links.
A follower is the witness's program with no key. What differs is only how it reaches peers, and where its players' actions go.

## Ticks: the same questions, over HTTP

A witness that is behind already fetches ticks and snapshots through `Peers`, trusting nobody. A follower is a witness that is always a little behind,
so it asks the same questions on the public port. A stream that pushes ticks was the alternative; it would have been a second protocol, with its own resuming
and failing over. Instead a request for the next tick is held until that tick exists. It is there before the tick is, so a tick costs one hop, as a push would: under 150 ms
in simulation with hops of 100 ms and a third of the peers dead or lying. Requests also pass any proxy, and followers can follow followers.

On real processes over loopback (a dev world with 40 bots, 100 ticks, one run on a machine with a load average of 140), a tick was saved this long after its boundary:

| | p50 | p90 | max |
| --- | --- | --- | --- |
| a witness | 38 ms | 149 ms | 192 ms |
| its follower | 111 ms | 231 ms | 279 ms |
| that follower's follower | 180 ms | 319 ms | 371 ms |

Of the 70 ms for each step, 60 are deliberate: a witness writes history only after its own players have had the processor. Followers were not measured at peak load.

## What a stranger may take

The port's limit of 100 requests a second would have let one address draw 300 MB a second, more than the uplink that votes need. So answers are paced by their
bytes: 24 MB a second for an address, which is six times the peak, and 48 for all. They are delayed rather than refused, since a fetcher slows down by itself when answers queue.
An answer books the shared budget only after its own address's turn has come. In the other order, one address that asks and hangs up could book it all.
Many addresses together can still crowd followers out; they cannot crowd out votes.

## Actions

A follower's door checks an action as a witness's does, and passes what it admits on in batches, every 25 ms. The witness checks it all again.

- **A player's stream** to a witness is limited to 200 frames a second, so a follower would need dozens, or an exemption and therefore trust.
- **Staying with one witness** is cheapest, but one that swallows actions would get all of them, resent copies included.
- **Another witness for each batch** means, with 64 of them, that a connection has always gone idle, so each batch pays a handshake.
- **Chosen:** another witness each second, with an empty batch sent ahead to open the connection and to skip the dead. A player's copy, three ticks later,
  goes to somebody else.

These were reasoned, not measured against each other. A witness's refusal is not passed back to the player: the follower's own door has given the same advice,
and only the stream settles a fate. `tests/disks` starts a follower from the founding record alone, lets 24 players act only through it while two witnesses and the follower itself
are killed in turn, and then replays its disk from tick 0 against every hash and receipt that they were shown.

## A follower that believed a stale source

The audit restarted a follower on an old disk beside one witness that was as old. The witness rightly said that it was not ready, but answered
requests for history, and the follower took its newest tick for the world's. A follower has no quorum of reports to go by. It now serves players only once
it has reached a tick whose boundary is later than its own start. So one that starts during a halt serves history, but no players, until the world moves.
