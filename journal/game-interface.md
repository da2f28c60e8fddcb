# The game behind a trait

**Decision.** The engine owns accounts, and a game is a stateless `Game` that reaches the state only through a ledger without them.
A record is the game's entity (an area, up to four sights, a body) followed by the engine's account, and scenes are cut from those bytes.
**Reason.** "No action applies twice" is the engine's promise, but it lived in the rules, where any amendment could have broken it.
And loading or downloading a state ran the game's code with no version of the rules, so no amendment could safely change a record.

## The problem, and how we knew

At `654f982` a citizen's keys, windows and allowance were fields of the game's `Citizen`, and joining and changing keys were four of its verbs.
The planted bugs `no-sequence-window` and `actions-never-expire` both edited the rules, which showed where the promise really lived.
`state`, `gateway` and `client` all depended on the rules. They had two `Area`s, two sets of world parameters with two converters,
a `Request` beside `ActionBody`, a `Refusal` beside `Reason`, and two unconnected 100s for an action's life. Only `apply` knew the version.

## What was built

| Where | What |
| --- | --- |
| `game` | the trait, `Entity`, `Area` and `WorldParams`; `no_std` |
| `protocol/src/account.rs` | `admit`, keys, windows, the allowance, joining and lapsing. A door and a client need no game. |
| `state/src/play.rs` | one action: admit it, charge the account, then call the game with a guarded ledger. Then `settle`. |
| `hollowmere::Program` | every command but `join`, `act`, `watch` and `look`, for any game |

`0201c41` is the trait, `345d899` moves the engine onto it, and `bef6564` wins back the speed.

## Choices

These were argued, and the losers were not built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who says what is seen? | Sights are stored in the record, and the engine applies resting and fading. | A call `sights(record)`: a download would run the game, and would need the version that wrote each record. |
| Are sights stored beside the game's data? | They are the game's data. A tree is all sight, and a citizen's walk and name are nowhere else. | A copy would add 11 bytes to each of 2.6 million things, and about 25 to 130 to each citizen. |
| Where does the account go? | Last, as all remaining bytes. | First: it needs a length, and every game's client must know how to skip it. |
| May a game refuse a join? | No. The engine checks the name, and `join` returns only an outcome. | With a receipt but no account, nothing would record the number, so a copy would get a second receipt. Without a receipt, a door could not foresee the refusal. |
| What does a game see of a damaged page? | `None`. The engine remembers the damage, and discards the tick. | A `Result`: a game that swallowed the error would turn a bad disk into an outcome. |
| What if a game breaks a limit? | The write is dropped, on every witness alike. | An assertion: a player who found the game's bug would stop the world, and a stopped world cannot vote for a fix. |
| What makes an entity settle? | `apply` names it, and `settle` gets the waiting actions and may rewrite their outcomes. | The hint `is_contended`: a hint must never change a result. Orders kept in the book's record: every trade would write one entity, so none could run ahead, and a record holds only 4 kB. |
| How is a game made? | It has no state, and each call gets the parameters and the version. | A constructor: it needs a second trait, and invites state that differs between witnesses. |
| Which parameters are the engine's? | All seven that were there, since the engine sizes ids, joins, the map and checkpoints by them. `game` and `game_params` are new. | Moving `entities` and `state_mb` into the opaque part would have changed more bytes, and needed a call to ask for them. |

Two rules came from asking what else relied on the game being well behaved. A client trusts its last record for where its citizen is, so a game
that could move a citizen in another's action would let a witness show it the wrong place: the ledger keeps that area as it was. And a crowd
is counted by part 0, so a citizen without a first sight shows nothing.

## What it costs

Instructions and allocations in `prefetch` and `execute`, counted by callgrind on one thread: 25 ticks of 4,000 actions in the usual mix, after 25 that
were not counted, in `Town::params(16_000, 60)`, with the system's allocator. The machine has no hardware counters, and no times were taken.

| Commit | Instructions for each action | Allocations for each action |
| --- | ---: | ---: |
| before `345d899` | 21,952 | 12.0 |
| `345d899` | 23,388 (+6.5%) | 11.9 |
| `bef6564` | 21,448 (-2.3%) | 10.1 |

A thing's record grew from 11 bytes to 19, and a founding citizen's by about 11. Verbs and sights kept their bytes, so scenes did not grow.
The shipped crates have 40 fewer lines of code. That is 644 lines of test helpers that no longer ship, against 604 new ones.

## Wrong guesses

- **The calls through `dyn` would be the cost.** The profile put it elsewhere. The game now encodes into a buffer on the stack, and borsh writes to a slice with
  one call of `memcpy` for each integer. A writer of our own, and carrying the name and speech over as bytes, removed 1,940 instructions from each action.
- **`settle` could hand outcomes back by position.** The first thing that an auction does is sort its bids, which would have given each citizen
  another's outcome. Each waiting action now carries its place.
- **A fault test would not notice a change of layout.** The test of rotten pages relied on 2,000 random flips hitting one of the few pages that its
  tick reads. With other record sizes they all missed. It now also flips a bit in a page that the tick needs.

## How it is checked

`state/tests/games/main.rs` runs one mob against Hollowmere and against a hostile game, which in every call wipes, forges, moves and overgrows whatever it
can name. Both must give the same receipts, keys, windows and allowances in all 130 ticks. A second game there is an auction at one price, across an amendment.
Six guards in `play.rs` were switched off one at a time, and these tests failed for each. `xtask/tests/layers.rs` checks who depends on the rules.

An attacker who read the code found no way to apply an action twice, or to prove a false rejection. A lapse, a revoked key and a gap all wait for more than an action's life. `settle` cannot add or drop a receipt, whatever it does to `place`.
A game's outcome that begins with 0xfe can pass for the engine's when it is shown, but changes no key.

## What is left

- The context's `seed` is the state hash of the tick before, which a player learns shortly before the tick closes. Hollowmere's dice do not use it yet.
- A game is still trusted for liveness: one that panics or loops stops every witness. Nothing meters `apply` or `settle`, so the prices are the game's word.
- A game that puts thousands of fixtures in one area makes updates too large, since a crowd never hides those.
- A game decides when a newcomer has earned its slot. It can withhold that, and the citizen may then lapse, but it cannot take it back.
