# A game that is worth an evening

**Decision.** The game is six tables in one Rust file, from which the page's copy and the specification's are written. Work costs stamina, one
point a tick, so the allowance is worth nothing to a script. Each stroke rolls its own dice from the tick's chance, and earns its share of the loot.
Danger, gear and parties are all read off the action that meets them, so the rules stay [lazy](lazy-rules.md). With no referee, fairness has to be
arithmetic, and content has to be addable without a migration.

**Problem.** A reviewer finished the old game in 147 s. Six timing bots predicted 625 of 625 blows and killed 27 wolves unhurt. A script gathered
four times as fast as the page. A fourteenth good made the build reject tick 0 of every existing world.

## How long it takes

![Levels, quests and gear of a bot over five and a half hours](playthrough.svg)

[Three bots](../crates/rules/tests/rules/playthrough/adventurer.rs) join a world of 6 x 6 areas and play through the real rules and allowance. They see each outcome at once,
know where everything is, and hop by waystone until they land in reach. They make a stroke in over 99.9% of all ticks, and the receipts explain every good at the end.

| Tables | Ticks to finish | Longest wait for a quest | First ten minutes |
| --- | --- | --- | --- |
| the first draft, 42 quests | 28,227 (4 h 42 min) | 55 min | nothing new in minutes 8 and 9 |
| 54 quests | 31,471 | 45 min | nothing in minute 9 |
| **the same, with six larger counts** | **33,762 (5 h 37 min)** | 34 min | something in each |

The wrong guess was that deliveries make a game longer. Twelve new quests added only 3,200 ticks, because most were paid from what training had left in the bag.
They did break up the long stretches of levelling, which mattered more.

**A better bot** cannot make more strokes, only better ones. This one makes each tool when its quest asks for it. One that rushed the star mattock would gather a fifth more
for about an hour and a half, which we estimate at 15 minutes saved; it was not written. **One that buys, or is given, all that can be handed on is far quicker.** It still needs
its own experience in herbalism and combat and its own wounds dealt, which is about 6,000 strokes each by the tables, or two hours. The five hours hold for a citizen who does its own work.
The last three hours are mostly large deliveries, and no person has played them.

## What a script gets

| Option | |
| --- | --- |
| The page uses the whole allowance | Not built. Every player would cost the witnesses four times as much, and take four blows before seeing the first. |
| One stroke a tick, and a second fails | Not built. Jitter often puts two of the page's actions in one tick, and a script beside a witness would lose none. |
| **Stamina: one a tick, up to four saved** | In 3,000 ticks the page's way strikes 3,003 blows, and no way of sending bursts of 16 strikes more. |

Crafting takes no stamina and has a count, so "make all" is one action for everybody. A script still never tires of clicking, travels better, and can run many citizens.
Skills and worn gear cannot be pooled, but goods that were really gathered can.

## Dice

A roll hashes 64 bits of the tick's chance, the citizen and its count of strokes. The target and the sequence number stay out. Against a wolf, for 3,000 ticks:

| Bot | Blows | Wounds taken for each |
| --- | --- | --- |
| strikes in every tick | 3,000 | 3.42 |
| strikes only when the newest chance that it can know promises a soft answer | 1,725 | 3.55 |
| the same bot, told the tick's own chance | 1,725 | 0.99 |

The last row is what [a cheating leader](../docs/internals/threat-model.md#no-player-can-foresee-a-roll-or-the-order-in-a-tick) can do for its friends. Stamina bounds it: they are hurt less, and strike no more often.

## Danger, loot and parties without timers

- **Guards.** Nothing can chase a player without being stepped in every tick. But the five best resources each have a creature beside them, at the next id, which strikes at every other gathering
  until somebody slays it. So a gatherer chooses between armour, salves, a fight and a friend. The price is one read that the executor's hint does not foretell, so such a turn runs serially.
  The workloads' bots leave guarded resources alone, and so do not measure that.
- **Loot by the wound.** A list of who dealt what would grow every creature's sight. Paying at fixed points of its health would let a script snipe those. Instead each blow earns its share,
  rounded by a die, which needs no state at all. Quests count wounds for the same reason.
- **Parties.** More health would only make a swarm useful. The troll and the Wyrm remember their last three attackers, admit nobody below levels 9 and 25, and take no wound until two or three
  have struck within 10 ticks. One person with three citizens can do it, after levelling each for about an hour at the least.
- **Gear** leaves the goods when it is put on, so wear needs no accounting. Coins go to the forge's fees, mending, the pedlar's salves and fainting.

## Growing

`Goods` lists only what is held, and the order books come after all other ids, so a new row changes no byte and no id that exists. Until its version is in force, a verb that names the row is
`malformed`, as it is to a build that never heard of it. The old `unknown_recipe` would have split those two builds. The operators' test has a weaver whose record and vault were
written under version 1 make, wear and bank the new good on four witness processes, and a fifth replays it all. Only the first state places things, so a new kind of creature would still need a verb that releases it.

A JSON file as the one source would have needed a build script for Rust's enums, and given TypeScript no literal types. A test writes the copies instead, and fails when they are stale.
To check the specification, a throwaway Python script made 60 entities, three pages and the dice of `vectors/rules.json` from its formulas, and agreed at its first run. It had the same author as the rules.

## What it costs

`hollowmere-lab bench ticks --ticks 60 --warm`: 3 million entities, 1.2 GB, 18,000 actions a tick, 2 threads. Both builds ran side by side, three times, on a shared machine under a load of over 200.

| For each tick | Before (0ec6a6a) | After (97fb98d, less the tick's seed) |
| --- | --- | --- |
| Processor time to execute, mean, ms | 128.6, 123.7, 125.4 | 136.3, 133.7, 134.0 |
| With checkpoints and the bots' own choosing, ms | 284, 279, 271 | 302, 300, 296 |
| Actions that changed state | 98.8% | 98.7% |
| Pages rewritten | 2,114 | 2,116 |

That is 7% more for executing, and at most 25 ms of the 720 that a witness spends on a tick at the peak (1.2 cores in `peak-42`). `box-deep` itself was not run. The first state's records grew from 157 to 176 MB. With the new market and the tick's seed as well (19f2e10), executing took 130.9, 131.2 and 131.0 ms against 124.0, 121.2 and 122.3, which is again 7% more.
A step in a crowd is still 11 bytes,
and a look adds 3 to 6 bytes to a name instead of an entry of its own.
In the `crowd` example, whose bots are two ticks behind, 97.3% of actions change state before and after. Attacks fell from 11.5% of all to 10.4%, since a bot walks if it sees no creature of its level.

## On a whole witness

We ran `box-deep` in turn with the commit before the game, twice. [On a noisy host](../bench/results/box-deep/against-78c42ed.json) the busiest witness used 10.9% more processor at the median, but players moved in four of the six runs, so its load differed.
[On a quiet machine](../bench/results/box-deep/against-78c42ed-2.json), where nobody moved, it used 4% less at the median and 8% more in the worst pair. The runs spread more than the game's cost, so we can say only that it is under 10%.
