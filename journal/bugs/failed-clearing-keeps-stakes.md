# A failed clearing destroyed its traders' stakes

**Fixed** by version 6 of the rules: a trade changes nothing until its clearing, and a clearing fills a bounded number of pools. The engine undoes a failed settlement but not the actions that waited for it, so goods are safe only if one call moves them.

- **Found by** a tester (model), on four witnesses of 0.2.0.
- **It showed** at a cap of 4,000, with bids at 70 prices and trades in all 36 books. A sale into them and a bystander's bid both got `settlement_failed`. Their 70 wood and 1,500 coins were gone, and each kept an order that could not be cancelled.
- **Cause.** `trade` took the stake in `apply`. A sweep costs 5 steps for each pool, and a settlement may have as few as 288. Native versions have no budget, so version 4 brought the bug.
- **Fix.** `apply` only checks. The clearing places each citizen's orders on a copy of its record, runs the auction with those that pass, and then writes each trader once. It stops matching before the level that would exceed 49 pools plus one for each waiting action, and pays back what would still cross the book.
  `cancel` returns the stake of an order that has no pool. `found` and `amend` refuse to put versions 4 and 5 under a cap below 36,864, the least at which 400 pools fit.
- **The same mistake elsewhere.** Beacons held a bid in `apply` and refunded it in `settle`, and its version 3 moves sparks only in `settle`. The template and Marches never settle. What Marches pays later lies in an entity, whose timer is tried again after a failure.

| Option | Why it lost |
| --- | --- |
| Keep the stake in the order, and only let `cancel` refund it | Costs no fuel, but a failed action would still empty the bag, and each client would have to notice and cancel. |
| Give every settlement a larger base | The engine cannot know a game's deepest book, and all bases run on one thread. |
| Keep each decoded trader in memory between the check and the payout | About 1 kB for each, at 2 fuel a byte. By calculation that is as much as decoding twice. |

- **Cost.** One order fills at most 50 pools, at any cap, since the rules cannot see their budget. Its rest comes back, and can be sent again. A later action of the same tick can spend the stake, and the trade then fails.
  A trade takes 13,200 fuel in the clearing where it took 10,700, and 36,000 for 27,000 with the longest record. So such citizens' clearings can still run out in a tick that is nearly all trades, where each has 24,576. Nothing is lost then. A cancellation in a full book fell from 21,700 to 16,900.
- **A wrong guess.** The check of all traders first made no write, and a module keeps what it has read until its next write. A hundred long records then made it grow its memory, for 1.3 million fuel. The clearing now writes after every eighth trader.
- **Tests.** `sandbox/tests/modules/market.rs`: `goods_and_coins_are_conserved_wherever_the_fuel_of_any_call_ends`, `the_deepest_book_clears_…` and `a_stake_that_version_5_left_in_an_order_comes_back_once`, which first loses a stake with the module of 0.2.0. `beacons/tests/auction.rs`.
  On real witnesses, a world of 0.2.0 lost those stakes, upgraded one seat at a time, voted version 6 in, got both back, and replayed.
