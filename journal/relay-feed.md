# A relay pulls each tick, and says which entities it wants

**Decision.** A relay holds all scenes, and an *extract* of the entities that its streams follow. It asks for each tick with the whole list of ids, and the witness keeps nothing between requests. The relay's gateway is the witness's, behind `Feed` and `Upstream`.
**Reason.** Only a node with the whole state could serve a player, so 64 volunteers' links set the audience. A certified scene can be checked whoever delivers it.
For 12,000 players in a world with a million online, the feed is 4.1 MB a tick, where their updates take about 40.
**The price:** two more machines for each seat, and a round trip for a login, a changed page and every lookup. [docs/internals/relay-feed.md](../docs/internals/relay-feed.md) has the protocol.

## What a prototype had settled

It had no undo, no changing list, no names and no way up. All figures are for a million online.

| Option | Result |
| --- | --- |
| **Players at random, with all scenes** | 2.6 MB a tick for 10,000 players, 770 MB of memory |
| Players by area | 1.6 MB, but players would have to change relay as they walk, which no released client does |
| One feed with all citizens, for all relays | 8.8 MB, and 460 ms of a thread to apply |
| The feed after the certificate | about 120 ms more for every player than sending it ahead |
| The feed over TCP | 16 s late at 20 ms and 0.3% loss |
| Relays that anybody enrols, near players | 120 ms of distance cost 130 ms, and strangers could collect players |

## Choices made in building it

None of the options on the right was built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who knows the list? | Each request names its ids, and those of the extract that it builds on: 96 kB up for 12,000 players. | A list at the witness, changed by messages. Both ends would have to agree on it through lost links and undone ticks. |
| What does a stream do whose citizen a tick lacks? | It reads that tick like history, which fetches the citizen. One path then serves logins, resumes, recalls and rows that were left out. | A state of its own in the scheduler. |
| Where are actions checked? | Only at the witness's door, each with its player's address. Refusals and address limits are then one door's. | A door at the relay too. It would check each signature twice, and make an action wait for two pools. |
| How does a relay catch up after loading 114 MB? | From a log of the scenes' changes, which keeps no world alive. | Pinning the witness's worlds, whose patches grow with every tick. |
| Does a slow relay lower the cap? | No. Anybody can fill a relay with spectators. | Passing its rounds to the brake. |
| Who describes entities as JSON? | The witness. | The relay, which would need the rules in force. |

## Figures

[The manual](../docs/internals/relay-feed.md#costs) has the costs of the feed. The smallest world's were run three times: 469, 464 and 466 kB; 15, 15 and 16 ms at the witness; 11, 17 and 16 ms at the relay.
The largest was run once more before, with 14 ticks in memory in place of 7, and one thread at the witness: 88 ms there, 66 ms at the relay, and 2,140 MB.

The feed is larger than the prototype's, for three reasons that were not measured apart. It proves for every idle player that it has no receipt, which the prototype put at 0.9 MB. It lists all changed entities. And it sends each receipt's key.

**A restart** in a small world, from the kill until `/v1/status` says ready, in ms:

| | Killed | Stopped |
| --- | --- | --- |
| The witness waits for the old link to time out | 3,204; 2,918; 2,912 | 2,753; 2,746; 3,127 |
| **After 250 ms of silence it asks whether the relay has a new key** | 891; 684; 675 | 641; 678; 827 |

**The wait** (`bench/workloads/relay-hop.toml`: 1,000 players, a relay 20 ms from each witness, 0.3% loss), in ms. All processes shared three cores of a busy machine, and in the last run the bots left updates unread for 312 ms.

| | p50 | p99 |
| --- | --- | --- |
| At the witnesses | 884; 919; 907 | 1,167; 1,184; 1,179 |
| At their relays | 961; 979; 979 | 1,213; 1,223; 1,234 |

So a relay added 46, 39 and 55 ms to the p99, where we allow 50. The path explains 20. Three more pairs, on three other cores, gave 60, 38 and 61.

The relay's loops were then moved to its link's thread, which no longer yields to the rounds. That saves two wakings each way, but **no gain was shown**: the machine was ten times overloaded by then.

| p99, ms | |
| --- | --- |
| At the witnesses | 1,214; 1,193; 1,199 |
| At relays, before | 1,236; 1,882; 1,229 |
| At relays, after | 1,431; 1,281; 1,222; and not in turn 1,415; 1,224; 1,235 |

In two of those runs the slowest 0.1% waited 4 to 5 s, and we have not found why.
On a quiet machine of 32 cores, before that change, a relay added **26, 27 and 25 ms**.

**Released clients.** The command line of 6df7ebea joined, spoke, travelled, looked and watched in a world that had only relays, and its TypeScript and Python woodcutters ran to their ends. That was one run by hand.

## Wrong guesses

- **Relayed actions paid the witness's rate of messages in all.** A batch cannot wait, so any lookup that queued for that rate had every action refused as `busy`. They now pay only their address's rate, and the relay bounds the sum.
- **Lookups ran on the thread that sends the feed's packets.** They now run on the gateway's threads. Both faults were found by reading, not in a run.
- **A tick that lacks the citizen is read like history, but history has no tick 0.** A round that came before the fetch told a newcomer `no_history`. A test met that in one of five runs.

## Still open

- Proofs of no receipt are needed only for updates that are not packed. Asking for them only then would save about a quarter of a large feed.
- Forged actions reach the witness, where each costs a check until its stream is cut off.
- A relay's witness is its only source, and gives only its word that it is current.
