# The outside check of the grown system

**Question.** Do the promises hold for real clients, now that there are relays, spectators, modules, guardians, lean updates and a brake?
**Answer.** No run showed a fork, a lost tick, a false fate or a wrong view. Three promises about time break: a door that says `busy` at random makes some actions expire, three of six overloads took over 10 s to end, and one tick was late after a restart on a shared core.
Repeated on the release, only the first of these broke.

The check was written by somebody who wrote none of the product. Its scripts are not in this repository. They grew from an earlier stress test, and [the users' audit](../audit/users/README.md) is the check that ships.

## The promises

| Name | Promise | From |
| --- | --- | --- |
| one hash | A tick has one certified hash. None is certified without a quorum, or before its time. | the brief |
| saved | A saved tick never changes or disappears. | the brief |
| replay | A replay gives every hash, through the doors and from each node's own folders. No node diverges. | the brief |
| once | Each action has one true fate, and never applies twice. | the brief |
| in order | Clients see only certified ticks, in order, with their receipts. Gaps are announced and recalled. | the brief, the clients' READMEs |
| 2 s | With a healthy quorum, each tick is certified within 2 s. | the brief |
| true views | Records, named entities and surroundings are history's. No honest node is taken for a liar. | the protocol |
| modules | A module rules from exactly its first tick. One that could halt the world is refused. | amendments, modules |
| guardians | Only enough guardians recover a citizen, after the delay, and unless the owner objects. A halt does not count. | guardians |
| friends | A handle has one holder. A letter arrives once, and opens only for its recipient. | friends |
| release | 6df7ebea upgrades one witness at a time, and its programs keep working, also through a relay. | the changelog |
| recovery | A node is on the clock within 10 s of a fault, or 20 s if it lost a disk. In a halt, `status` names steps that end it. Nothing ends by itself. | the operators' guides |
| service | While ticks are on time, no client skips a tick and no action expires, though its door dies or lies. | the main job |
| overload | An overload keeps 80% of the best goodput. 10 s after it, 99% of actions take under 2 s. | the targets |

All trials stay within [the assumptions](../docs/reference/assumptions.md).

## The method

Every node is a process of the shipped program, in its own network namespace. The Rust, TypeScript and Python clients of both releases write down each call, fate and tick. Each Rust player has its own address.
The checker compares that with `replay --export`. It rebuilds every scene from the exported records by the protocol's text, and every claim by the guardians' reference, with no code of the product's.
In each run it also falsifies one record in 38 ways, and must catch each.

| Trial | What happens |
| --- | --- |
| `storm` | 7 witnesses, a sentry and a follower: overlapping kills, pauses, eight kinds of cut, wipes, old and full disks |
| `halts` | Most witnesses stop and lose folders. Operators do what `status` says |
| `folders` | Another seat's folders, another world's, swapped and empty ones. Old copies with false vouches, and with every risk approved |
| `relays` | 4 witnesses behind 6 relays, a crowd and 100 spectators. Relays and witnesses are killed, paused, cut and wiped |
| `liars` | Two of five doors are proxies before relays. They lie in 17 ways on streams, and alter or repeat answers over HTTP |
| `lean` | A game whose sights are any bytes that players send. A crowd of 2,000 changes until it is thinned |
| `modules` | Three changes of module and one that is called off, under faults. Each outcome names its module. The three earlier halts are tried again |
| `hostile` | Floods of ten bugs of the hostile game, at 26,000 units on one core for each witness. A vote for a fix passes a flood |
| `upgrade` | From 6df7ebea one node at a time, and then to the newest rules by vote. The old clients play on, also through a relay |
| `guardians` | Recoveries, thieves who claim in every tick, contested handles and letters, through three halts of 16 to 20 s. Old clients take over recovered citizens |
| `rush` | Four witnesses share a core, at up to 13,000 actions a second. Then one dies and all pause in a rush, and all restart |
| `uplink` | Links of 30 Mbit/s that are declared as 1,000. A crowd and 600 spectators fill them, one shrinks, and queues grow to 1 s |
| `steps` | 5,000 conflicting actions a second on 1, 2, 5 and 8 threads, which are stopped and starved at random |

Witnesses are 60 to 200 ms apart, except in `lean`. No packet is lost unless a fault or a full queue drops it.

## Every run

The machine was shared, so its load is given. Trials that a row does not name under "Broken" held.

| Seed | Program | Load | Trials | Broken |
| --- | --- | --- | --- | --- |
| 1 | 7b5f6938 | 730 to 840 | `modules` | One doctored record was missed, since the lie was planted in a join |
| 2 | 7b5f6938 | 370 to 620 | `relays`, `liars`, `upgrade`, `folders` | **service** in `liars`: 38 expired. `folders`: the word "fork" in a harmless line of the log |
| 3 | 7b5f6938 | 310 to 350 | `rush`, `uplink` | **overload** in `uplink`: 96.5% in time after the crowd. In `rush`, 86.8%, by the trial's fault |
| 1 | 7b5f6938 | 320 | one lying door, three times | **service**: 33 expired by `busy`, 16 by mixed refusals, and none by silent loss |
| 4 | 7b5f6938 | 270 to 290 | `storm`, `halts`, `steps` | |
| 5 | 7b5f6938 | 200 to 230 | a steep rush with a death | |
| 6 | 002c6ca9 | 100 to 200 | `guardians`, `upgrade`, `liars`, `halts` | **service** in `liars`: 147 expired |
| 7 | the first with version 5 | 110 to 130 | `guardians`, `upgrade`, `modules`, `folders` | service in `upgrade`, by the trial's fault |
| 8 | 7b5f6938 | 90 to 140 | `lean`, `hostile` | true views in `lean`, by a gap in the protocol's text. `hostile` was not judged |
| 9 | 7b5f6938 | 100 to 190 | `hostile`, `folders` | |
| 10 | about 0b791948 | 50 to 70 | `relays`, `lean`, `liars` | **service** in `liars`: 160 expired |
| 11 | 7f63d39f | 90 to 210 | all 13 | **service** in `liars`: 214 expired. guardians: 2 thieves, by the trial's fault |
| 11, 11, 12, 13 | 7f63d39f | about 60 | `guardians`, shortened, with more notes and no checker | 1 thief, likewise |
| the same | 7f63d39f | about 50 | the same, with the new owner | |
| 6 | version 5, with the clients of 3e2db94f | 30 to 110 | `liars`, one lying door, `guardians`, `upgrade` | **service** in `liars`: 5 expired |
| 11 | about 14bddaa3 | 130 to 260 | `guardians`, `upgrade`, `storm`, `halts`, and `modules` on one core | **2 s**, **recovery** and modules in `modules`: see below |
| 11 | about 14bddaa3 | 60 to 90 | `modules` on two cores, `lean`, `relays`, `folders` | |
| 14 | version 5, with the clients of 3e2db94f | 30 to 60 | `rush`, `uplink` | **overload**: 75.6% in time after the faults in `rush`, and 97.9% after the crowd in `uplink`. **2 s** in `rush`: one tick took 2.56 s |
| 21 | 5495ba9c, the release | 26 to 118 | all 13, after the last fix | **service** in `liars`: 15 of 18,700 expired |

## Finds

1. **A door that says `busy` to a random half keeps its player.** The new clients took it for a full world, stayed for 30 to 90 ticks, and let a fifth or more of their actions expire. 6df7ebea's clients leave at once, and lost none.
   With the clients of 3e2db94f, 5 actions expire where 147 did, and waits still reach 12 s. It remains a known issue.
2. **A cancellation undid the removal of false guardians,** and **a revoked key could still claim.** Both were found by reading, and are mended in 7f63d39f.
3. **After a crowd on full links, players needed about 14 s** to be normal in one run of three, and over 10 s in another. Those who leave stay connected until their actions have fates, which prolongs the load.
4. **A relay whose own uplink is full sends all its players away** every 4 to 8 s. A relay did not measure its link. [It does now](relay-uplink.md).
5. **A module that is slow to compile can stall its first tick.** Five nodes compiled one near the limits on a single busy core, and the tick, 45 s after the vote, came 29 s late. A wiped witness then needed 30 s. The reference says that the tick waits. On two cores no tick took over 0.7 s.
6. **The protocol did not say that an empty sight 0 hides a citizen.** It does now.
7. `reopen approve` printed "Approved" although the witness would not sign that draft, as when it leaves out the tick beside the key. It now says that the witness has yet to check it.
8. `replay --export` of a game whose `describe` uses all its fuel did not end in 70 s, where the replay alone took 30 s.

**The hostile games made no tick late.** The slowest took 1.14 s, in a flood of endless loops. The default cap on four cores was not tried.
**The three halts by modules are gone:** `amend` refuses the version of 4 billion and the slow `br_table` at once, and a node that may not compile does not start.
**No overload fed itself for good.** While a witness died and all paused in a rush, goodput fell to between a tenth and a third of the best. In two runs of three it was normal within 10 s after.
In the third, up to two fifths of the actions expired for 14 s more although ticks were on time, and one gateway sent players away. The cause is not known. That run also had the late tick: four witnesses that restarted together on one core needed 12.5 s to be on the clock.

## Where the check itself was wrong

| What | Change |
| --- | --- |
| A calm phase ended at the very moment of the next fault, which hit its last actions. | 2 s now follow it. Its start and its limit are the same. |
| The old Rust players behind the relay knew no other door. | They know the others, as `discover` would tell them. No expiry counts while every door is faulty. |
| Operators approved the base's hash in place of the draft's, and so risked nothing. | They approve the draft. The witnesses still sign nothing. |
| A thief won three times. Where history was read, the claim had waited 30 open ticks for a delay of 20. The owner objected too late, since its 30 clients shared one thread, which got 0.5 s of processor in 9 s after a halt. | The owner objects 2.4 s after its record shows the approvals and the world is proved to move, and has a higher priority. The author of guardians checked the first change. |
| On one busy core, the third vote to call a module off came two ticks after its first tick, so it rightly ruled. | The three vote side by side, and the trial has two cores again. |
| The hostile game's endless `describe` kept its export from ending. | That one entry traps at once. |

## Not checked

Cheating witnesses, wrong clocks, power cuts, changes of seats, shared history, the page, and more than 7 witnesses. A false feed to a relay, since that link is authenticated. An invalid module that a quorum adopts in spite of `amend`.
