# Followers

**Decision.** A follower fetches certified history as a witness that is behind does. Beside that it asks one source for the next tick's proposed inputs, executes them at once, and shows the result
when a certificate names it. It hands its players' actions to all its sources in turn.
**Reason.** Executing after the certificate put the whole execution into every wait. As a shortcut beside history, the guess needs no trust, no timeout and no penalty.
One follower of 4 cores now serves 18,000 players at the peak, and [adds 20 ms](#at-the-peak) to their wait.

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

Of the 70 ms for each step, 60 are deliberate: a witness writes history only after its own players have had the processor. That was before the shortcut below.

## What a stranger may take

The port's limit of 100 requests a second would have let one address draw 300 MB a second, more than the uplink that votes need. So answers are paced by their
bytes: 24 MB a second for an address, which is six times the peak, and 48 for all. They are delayed rather than refused, since a fetcher slows down by itself when answers queue.
An answer books the shared budget only after its own address's turn has come. In the other order, one address that asks and hangs up could book it all.
Many addresses together can still crowd followers out; they cannot crowd out votes.

## Actions

A follower's door checks an action as a witness's does, and passes what it admits on in batches, then every 25 ms and now every 5. The witness checks it all again.

- **A player's stream** to a witness is limited to 200 frames a second, so a follower would need dozens, or an exemption and therefore trust.
- **Staying with one witness** is cheapest, but one that swallows actions would get all of them, resent copies included.
- **Another witness for each batch** means, with 64 of them, that a connection has always gone idle, so each batch pays a handshake.
- **Chosen at first, and [since replaced](#at-the-peak):** another witness each second, with an empty batch sent ahead to open the connection and to skip the dead. A player's copy, three ticks later,
  goes to somebody else.

These were reasoned, not measured against each other. A witness's refusal is not passed back to the player: the follower's own door has given the same advice,
and only the stream settles a fate. `tests/disks` starts a follower from the founding record alone, lets 24 players act only through it while two witnesses and the follower itself
are killed in turn, and then replays its disk from tick 0 against every hash and receipt that they were shown.

## At the peak

[`box-follower`](../bench/workloads/box-follower.toml) runs the shipped program on 4 cores of its own, with 18,000 of the 40,000 bots and 13,400 of the 30,000 actions a second. The others play on 4 witnesses, 5,500 on each.
The follower has no distance, and `connections` is 19,000, since a player who reconnects has two for a moment. One run each, on 32 AMD cores without IFMA. [delivery](delivery.md) has the gateway's part, and two more runs.

| ms | Executed, p50 after the boundary | Saved | Its players' wait, p50 / p99 | The others' |
| --- | --- | --- | --- | --- |
| History alone (69f29ac) | 610 | 627 | not kept; players skipped ticks | not kept |
| With the shortcut, before surroundings were shared | 287 | 471 | 2,478 / never | 1,067 / 2,556 |
| **3226ee9** | **251** | **458** | **997 / 1,286** | **978 / 1,266** |

The first two ran on a host that often stalled. In the last, the follower used 3.0 cores and 2.0 GB, nothing was refused, and no player reconnected.

**The shortcut.** A witness has executed a proposal about 250 ms before the certificate, and gives its inputs to whoever asks. The follower checks only that lanes could have brought them: their form, and the cap.
It executes them, writes the record ahead and prepares its players' updates. The certificate comes by a second held request, and only its sync is left. If history brings the tick first, or other inputs were certified, the next source is asked.

| Not built | Why not |
| --- | --- |
| Only final inputs | They come 110 ms before the certificate, which is too little to fetch, execute and prepare. |
| The shortcut in place of history, with history as a fallback | It would halve the bytes. But it needs a timeout, and a source that stalls would cost that timeout. As it is, a follower takes 8 MB a second at the peak instead of 4. |
| Inputs signed by the source | A cheat signs anything, and a follower that is a source has no key. |

A tick of over 26,000 actions does not fit in one answer, and goes by history alone. So above about 1.4 times the peak a follower is as late as before.

**Actions.** One witness a second cannot work among 64: a full follower brings 8,000 actions a tick, several times a lane's even share, and shares follow demand only ticks later. This was found by reading, and was not run with 64.
Each batch now goes to the next source that is up. An empty batch to every source every 2 s keeps the connections open, which answers the objection above.

**A waste that was found on the way.** To learn how far the world is, a follower downloaded the newest record from three sources every second, 2 MB each, even when it had that tick. It now asks for proof only of a tick that it lacks.

## A follower that believed a stale source

The audit restarted a follower on an old disk beside one witness that was as old. The witness rightly said that it was not ready, but answered
requests for history, and the follower took its newest tick for the world's. A follower has no quorum of reports to go by. It now serves players only once
it has reached a tick whose boundary is later than its own start. So one that starts during a halt serves history, but no players, until the world moves.

## Seven networks could shut every follower out

A gateway holds 64 requests of followers at once, and a network could have as many as were still free. That leaves room for a second network, but seven take 32, 16, 8, 4, 2, 1 and 1.
A question about a tick that never comes is held for 2 s and is answered with nothing, so 32 small requests a second kept every follower from a witness, and 2,000 from all of them. At `654f982` a question for history's next tick did the same.
The missing invariant is the one that connections have: **whoever stays within an equal share gets in**. Now the network that has the most loses its newest request
(`networks_that_hold_all_requests_in_progress_have_to_make_room_for_another`). That is a price and no cure: a follower holds three requests at one source, so about 21 networks squeeze it, and 64 shut it out.

Tried by reading, without success: to get a prepared update out without its certificate (only `Sealed::open` makes a frame of it, against the very header), to have a guess written to history or
built on (the record's certificate undoes it before the next job), and to make a follower execute more than one guess for a tick.
