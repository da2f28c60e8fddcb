# Scenes whose cost follows what changed, and crowds of any size

**Decision.** A scene is a hash trie over the low bits of ids, with leaves of up to 4 KiB. An area takes any number of citizens, but a player is shown
one node of that trie, the one with its own id, if the crowd is over 12,000 citizens or 700 kB, or changes faster than 2 Mbit/s. Those who have not acted for three minutes are in no scene.
**Reason.** Any limit on *who may be* somewhere can be used up by an attacker with free keys. A limit on *what is shown* changes no state and refuses no action,
so it cannot keep anyone out. And the trie that makes a change cheap also proves that a part of a crowd is complete.

## The problem

A scene was one string of bytes, copied and hashed whole for any change, and it listed everyone who had ever stood there. 215,000 citizens who each spoke once made the centre
longer than a reply may be. Nobody could be served there, every newcomer arrived there, and it outlasted the attack.

All times below are microseconds of one thread's processor time, from `cargo run --release -p hollowmere-state --example scenes` and `npx tsx bench/scenes.ts`.
The machine was shared, at a load of 35 to 85 on 32 cores, so each is the least of several runs. Differences under 10% mean little.

## What a change costs

Before, then after. The witness's figure is a whole tick of that many moves. A player is never sent more than 12,000.

| Citizens | Changed | Witness | Player, Rust | Player, TypeScript | and decoding |
| --- | --- | --- | --- | --- | --- |
| 100 | 1 | 21, 11 | 3.2, 4.0 | 49, 24 | 228, 178 |
| 100 | all | 175, 184 | 4.1, 5.9 | 47, 36 | 295, 256 |
| 7,000 | 1 | 62, 52 | 45, **5.8** | 1,570, **79** | 9,200, **380** |
| 7,000 | 100 | 325, 336 | 72, 55 | 2,290, 1,090 | 8,300, 6,400 |
| 7,000 | all | 12,500, 12,900 | 106, **200** | 1,570, **2,690** | 12,600, 14,300 |
| 12,000 | 1 | 94, 66 | 74, **5.6** | 2,600, **83** | 14,100, **410** |
| 12,000 | 100 | 398, 435 | 121, 113 | 2,500, 1,740 | 15,700, 9,200 |
| 12,000 | all | 23,400, 23,600 | 170, **403** | 3,100, **5,750** | 19,700, 26,400 |
| 215,000 | 1 | 2,040, 1,410 | 1,690, 7.1 | | |
| 215,000 | 100 | 3,080, 2,300 | 2,390, 280 | | |
| 215,000 | all | 629,000, 699,000 | 5,230, 10,200 | | |

Of the witness's figures, 31, 44 and 1,350 are now the look for those who have gone idle (below), which a tick without actions also pays. That goes by how many are playing in the
whole world, and ends three minutes after they stop. One move on top of it costs 20 to 60.

**The price is a busy crowd.** When 7,000 play at the peak's rate, every leaf changes in every tick, and a Rust player spends 293 where it spent 167. A whole scene of 7,000 takes 335
to cut into leaves, where hashing it took 39. I had expected the trie to win there too. One long string is simply the best case for BLAKE3 and for `memcpy`.

| Leaves of up to | 1 of 7,000 | 100 | The busy crowd | |
| --- | --- | --- | --- | --- |
| one string | 45 | 72 | 167 | |
| 1 KiB, padded to hash sixteen at once (e88e446) | 4.0 | 64 | 481 | TypeScript, with an object for each entry: 9,400 for all 7,000 |
| **4 KiB** | 5.8 | 55 | 281 | |
| 8 KiB | 9.4 | 58 | 227 | |
| 16 KiB | 7.6 | 88 | 232 | |

8 KiB would be a little quicker. But in a thinned crowd, an area beside it whose trie ends early sends the rest of that leaf in every tick: at worst 430 kbit/s with 4 KiB, and twice that with 8.
The first build also kept keys as `id * 256 + part`, and reversed their bits for each comparison; now they are sent reversed. Its row is of one run only, so it is not quite comparable.

**The usual mix** (a quarter of the full world and of the peak) costs a player 2.6 for each changed scene, where it cost 3.0, and the busiest area 24 instead of 13. On the witness the scenes' part
of a tick first rose from 6,400 to 6,900, since a scene is now three cache misses deep. Fetching a batch's leaves beforehand brought it to 5,700, of a tick of about 34,000.
98% of the bots' actions change state, and 88% with 7,000 in a crowd, who get 469 kbit/s and whose whole scene is 396 kB.

## The rule for crowds

| Not built | Why not |
| --- | --- |
| A full area refuses travel | 12,000 Sybils close the centre, and 215,000 close seventeen areas of their choice. |
| A full area pushes out its idlest | An attacker acts more often than a person does. |
| Copies of an area, filled in turn | That needs a count in the state which all travellers contend for, and a place to keep each citizen's copy. |
| A bound for each area | Nine of them are nine times the bound. A bound on the nine together needs only sizes in the trie's nodes. |

Things are in a trie of their own, which is never thinned, so every verb has its targets. What an attacker still gets is that people near its crowd see fewer of each other.
Ids like a victim's make that very few. The page and the command line say so.

The rule took three attempts, and both holes were found while writing the lab's attacks `crowd` and `chatter`.

1. **A count alone** (e88e446), with a band from 10,000 to 12,000 against flapping. It bounds an update's size and not the rate: 11,900 who shout in every tick are legal, and
   cost each player 19 Mbit/s by arithmetic. And 2,001 who come and go cross the band in every tick. No game rule closes that: limit speech, and travellers carry their names in and out.
2. **The rate too.** Gateway and player keep the same token bucket over the deltas' bytes, and a thinning is held for 200 ticks, which replaced the band. The player checks the cause by what it has
   verified itself. A witness cannot fake it, since an entry that changes nothing is refused. But each new connection began with 1.8 MB and then 3.5 MB of deltas, so a slow phone would
   fall behind, skip, and begin again for ever.
3. **The bytes too.** Nodes state their length, and 700 kB is the most. This bound holds for any game.

The same example with the argument `floods` follows one player through 620 ticks of each attack:

| | kbit/s | Longest update |
| --- | --- | --- |
| 11,900 shout in every tick | 1,222 | 606 kB |
| 215,000 shout, 12,000 in a tick | 301 | 347 kB |
| 2,000 of 12,001 come and go | 611 | 611 kB |
| 11,900 shout, go and come | 1,803 | 606 kB |

On four real witnesses, a resident got 1,154 kbit/s under `attack chatter` and 187 under `attack crowd`, and 20 of 20 newcomers joined and entered the crowd.

A whole scene used to be shared by all who were sent it. Now it has to be put together, so a world remembers those on their way, by weak references. The gateway's budget for memory counts them,
and its budget for bytes bounds what going in and out of a crowd can cost: at most 0.9 MB each time.

A thinning depends on the connection's history, so two honest witnesses can differ. A player who holds one's tick and gets the other's delta reconnects, and convicts nobody.

## Resting, and speech that fades

Nothing in the game happens by itself ([lazy-rules](lazy-rules.md)), and that still holds for records. A scene is a function of the records *and the tick*, so a loaded or downloaded world derives the same one.
A sweep that wrote "asleep" into records would have cost a path in the entities' tree for each, and a proof to each such player.

To find who has faded without timers, time passes for each citizen in steps of 32 ticks, offset by its id. A tick looks only at the visible citizens whose step it is. Their list is one more trie, in which
those ids are one node. That costs a quarter of the peak 510 in a tick without actions, where it cost 28, and nothing once all rest. The worst case is an attacker whose ids all share a step:
one slot in 32, each of which cost it an action.

A resting citizen is not in its own scene, so the client now checks the centre against the proved record. Only the citizen's own actions move it, and those come with the record.
Newcomers arrive in the middle sixteenth of the map, and travellers anywhere in their area.

## Attacks that failed

A review read the source for these, and found no hole. A false size for a sibling changes its parent's hash. A way down that ends too early or too late gives another hash, since the shape follows from the entries.
A delta cannot be padded to earn a thinning. A gateway's meter is never ahead of its player's on one link, and where two links disagree nobody is convicted.
A loaded world cannot differ from an executed one, since a changed entity is compared at both ticks' looks, and time only removes parts, so the list of the visible misses nobody.
