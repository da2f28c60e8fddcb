# A proof that the world is full

**Decision.** Witnesses sign that a final cut was full, and a refused client asks its gateway for the sum of over a third of those signatures. With it the client stays and sends only fresh actions. Without it the client sends everything again, and leaves after refusals in two ticks.
**Reason.** `busy` is one door's word. Every rule that guessed from it traded moves against expiries: [a lying door](full-world.md#a-door-that-refuses-at-random) made actions expire, and an honest overload moved everybody.
**Deleted,** in three clients: the guess *full*, the pillions, the lulls that showed room, picky doors, and the count of shut doors.
**Formats.** The request 11 and the reply 14 of a stream, one message between witnesses, one request of a relay, and `/v1/peer/fullness`. No tick computes anything new. Programs of 0.2.0 refuse or pass over each, and go on.

## Options

| Question | Chosen | What lost |
| --- | --- | --- |
| What is signed | that over half of a final cut's lanes demand more than their shares. All honest witnesses agree, so a third and one are enough | "My own door is full" would cover more causes, but needs a majority of signatures for the same safety. A field in the header breaks old clients, and a record in the state needs an upgrade |
| How it reaches a client | the client asks after a refusal, and the gateway answers once it has one | Sent with each refusal, it costs 70 bytes each time, needs a word in every login, and misses the refusals that come before the first proof |
| How relays and followers get it | they poll for 3 s after a client's request | A field in the relay's pulse breaks mixed versions. A standing request would hold one of a follower's six sure places |
| A false proof | counts as none | Calling it a lie needs more code in three clients, and the client leaves in two ticks anyway |

## Figures

In the simulator, one run each, against 119c0249. The new side had the proof, and not yet the couriers' refund or the final spread of [the pace](bugs/late-ticks-bring-connections.md).

| | Before | With the proof |
| --- | --- | --- |
| 7 witnesses, 400 players, four times the cap: moves; refusals; in time a second | 549; 6,578; 66 | 29; 3,724; 80 |
| The same behind relays | 509; 6,428; 64 | 50; 3,736; 80 |
| 7 witnesses, 600 players, twice the cap: moves; refusals | 52; 12,976 | 30; 7,105 |
| 13 witnesses, 1,200 players, twice the cap: moves; refusals; never certified | 477; 25,298; 12,786 | 71; 13,288; **13,361** |
| 13 witnesses, a load of three quarters of the cap: moves; in time; never certified | 29; 92 and 97%; 590 | 4; 95 and 97%; **724** |

On pretend clocks, a door that refuses half of all copies made 144 actions of its ten players expire. Now none does, and the longest wait is 1.8 s.

**The moves that remain** come as an overload begins. An action that waits at a full door misses two ticks before any refusal, so its player leaves. In these runs that player was then wary, and left the next door at its first `busy`. A wary client now asks for a proof on arrival.
The first trial, with a flag in place of signatures, had 0 to 1 moves: its clients knew at once, and without asking.

**A stall's backlog is sent in spite of a proof.** At first it was not. The few full ticks after a pause then held actions until they expired, and all proofs lapsed in one tick, whose resent actions filled the doors without a proof. `no_seed_of_a_pause_…` found that with 4 of its 300 seeds.

## Costs

- Held actions wait until ten ticks after the last proof, so slightly more expire around an overload.
- In a full world a cheat keeps a player by one delivery in 32 ticks. Before, it lost the player after 24 to 48 s of that.
- An overload that no cut shows has no proof: under half of the lanes are short, or a relay's own queue refuses. Nor has one behind a gateway of 0.2.0, or with two thirds of the witnesses on that release. Players then move until their budgets are spent, up to eight times. **Upgrade witnesses and relays before clients.**
- A refused client checks one BLS sum in five ticks.

## Tests

In `crates/gateway/tests/failover.rs`, each seen failing with the client of 119c0249: `a_door_that_says_busy_at_random_lets_no_action_expire`, `a_third_of_doors_…`, `a_cheat_that_rations_its_players_…`, `doors_whose_shares_…_move_nobody` and the two about a cheat with a proof.
The story of `an_overload_of_honest_doors_moves_few_players_also_behind_relays` is the table's first two rows. `replica/tally.rs` tests false shares, and `vectors/protocol.json` has a proof for the ports. No test runs a follower's fetching, or a witness of 0.2.0.
