# The gift, land and giving, when keys are free

**Decision.** A newcomer's gift is bound: it can be banked, crafted or used up, but neither it nor what is made of it reaches another citizen or pays for land. A plot costs earned coins, is kept with earned materials, and comes free when
those run out, with its house packed up for its owner. Goods pass between citizens only by an offer that the other accepts by repeating its terms. A swarm then gets nothing from joining itself,
and no citizen can write to another's record uninvited. [The threat model](../docs/internals/threat-model.md#a-swarm-of-citizens) says what a swarm that plays can still do.

**The problem.** A script took 18,997 of 24,950 free plots in 6 s with the gift alone, and no verb ever freed one. In `a_swarm_pools_no_gift_through_the_market_the_bank_or_crafting`, at 1659f2b, 40 fresh citizens moved 1,120 coins and 40 planks
into one bag. Now they move nothing, and claim no plot.

Only the chosen options were built.

## The gift

| Option | Verdict |
| --- | --- |
| No gift | The simplest. But a newcomer could try neither crafting nor the bank in its first minute. |
| No dealings until a level or an age is reached | The gift then becomes a bonus for reaching it, which each of a swarm collects. Waiting is free. |
| A loan, to be repaid before the first dealing | A newcomer who has chopped one log could not give it to a friend. |
| A second bag for bound goods | Every verb, the vault and the page would have to know of two bags. |
| **A count of what is bound, beside the one bag** | Chosen. Only `part_with` hands goods on, and it leaves that count in the bag. A verb that forgets the count makes its citizen's goods less free, never more, unless it makes new goods of them. |

The vault needs no rule: a deposit leaves the count as it is. The price is that a citizen who banks its gift must earn as much again, or withdraw it, before it has anything to spare.

Quests are a gift too, since each citizen can do them once. The rewards of the first ones, which take a few actions each, are bound.

## Land

| Option | Verdict |
| --- | --- |
| A plot lapses when its owner has not acted for a month | One free action a month keeps it, which a script does better than a person. |
| Rent in coins, taken as time passes | It needs a timer or a debt, and a second verb. |
| **Each earned material that is built pays for days ahead, up to 90** | Chosen. It is one number in the plot, read when somebody else claims. Whoever builds a house at all holds it for months. |

The house's size moves to its owner's record when the plot is taken, and starts its next house. Vaults were never tied to land.

## Giving

A verb that puts goods straight into another's bag was the first thought. The engine lets a citizen lapse until one of its *own* actions has earned something, so a present to an idle newcomer could be deleted. It would also let anyone
grow another's record. Instead a present is an offer that wants nothing. An offer is a sight of its maker, so there is no inbox to fill, and one citizen has one offer.

Nothing is held in escrow: the acceptance checks both bags. It repeats the terms, so an offer that was changed in the same tick fails. The page also waits 2 s before new terms can be accepted, since a click may already be on its way.

## Two sayings in a tick

Only the state at a tick's end is shown, so the first of two was lost, though its receipt said `said`. Refusing the second would fail honest players whose actions arrive in a bunch. Now they are joined by a line break, which
no saying may contain, until the sight's 255 bytes are full.
