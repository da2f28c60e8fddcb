# The market: one price a tick, and no limit on the book

**Decision.** Each good clears once a tick, at one price, and equals share in proportion to their amounts. An order is stored in its owner's record, which has room for 8. Orders that wait at one limit share a pool, and a book
lists only prices, of which there are 200. A clearing touches pools and never their members, who collect with an action of their own. So nobody is evicted or shut out, order and splitting count for nothing,
and the cost of a trade does not depend on how many orders wait. [The rules](../docs/reference/rules.md#the-market) have every step.

**The problem.** A book was one entity with 32 orders a side, matched action by action, and a full side gave its worst order back. [We had argued](lazy-rules.md) that junk could push out only one better order. That was true, and beside the point:
*better* orders push out all the others, and can then be cancelled for nothing. `crates/rules/tests/rules/attacks.rs` has the attacks, and this is what they gave at 1659f2b and give now:

| The attacker, who also chooses the order in the tick | Before | Now |
| --- | --- | --- |
| races another buyer for one order, 100 times | wins 100 | the test allows 35 to 65 |
| bids for 40 through 40 citizens, against one honest bid for 40, with 40 for sale | gets 40 | gets 20 |
| flushes the asks at 3 and posts one at 10, ahead of a buyer whose limit is 10 | the buyer pays 10 | the buyer pays 2 |
| places 40 better asks and cancels them | the honest ask is gone | it is still there |

## Where waiting orders live

Only the last row was built. The others failed on paper.

| Option | Verdict |
| --- | --- |
| One entity, which refuses orders when full | 32 citizens shut out 400,000. |
| A queue for each price, linked through the owners' records, and each fill paid at once | One large order may rewrite every citizen. With a bound on the fills for each action, a wall of one-unit orders throttles honest buyers, and a swarm gets more fills than one citizen. |
| A queue of running sums, collected later | A cancellation leaves a hole, so each price needs a tree of sums. And an order can be filled at many prices, all of which must be remembered. |
| One pool for each price, with shares as in a fund | Latecomers' shares grow without bound as the pool is drained again and again, and the rounding is no longer exact. |
| **Pools that close at their first fill** | Chosen. All members of a pool have the same share of its fills, so three sums describe it exactly. Only the older of a level's pools can be partly filled, so two are enough. |

The price of that is a second action to collect, and that a waiting order has no priority over a later one that joins its pool before the first fill.

## Rounding

Goods are whole, and most orders are for 1 to 4, so rounding is most of the allocation.

| Option | Verdict |
| --- | --- |
| Round down, and give the rest to the largest or the first | It pays to be large, or to be first. |
| Fill whole orders in a random order | It pays to split. One order for 100 against 100 orders for 1 expects 12.6 of 50, by arithmetic. |
| A lot that is drawn when the order is placed | The page could show an exact figure. But a swarm would collect only its lucky orders, and leave the others to dilute the pool. |
| **One lot over running sums in the tick, and a fresh lot at collection** | Chosen. Every share's expectation is exact, and it is off by less than one. |

A cheating leader knows its own ticks' seeds, so it can collect when the rounding favours it. That is worth less than one good for each order.

## The price

Any price between the last bid and the last ask that trade would do. The middle would make a buyer with a limit of 900 pay 451 for an ask at 3. The last price can be set by trading with oneself.
So the price is the end of that range which the waiting orders named, and the middle only when all who trade are new.

## Cost

A trade or a cancellation rewrites its own citizen twice and at most one pool. A pool is emptied once, and the trade that opened it pays for that. Within one tick, a book of 4 kB is read and written once, and at most 400 of its pools are filled.
A purchase that fills 8,000 orders rewrites three records (`a_trade_that_fills_thousands_of_orders_rewrites_three_records`).

`hollowmere-lab bench ticks --warm`, with 18,000 actions a tick, 3 million entities, 1 GB and 4 threads. Medians of 100 ticks, both builds at once on a busy machine. "After" also has the skills, gear and quests that came with it.

| | 0ec6a6a | After |
| --- | --- | --- |
| Only trades: processor time in a tick | 121 ms | 125 ms |
| The usual mix, two runs | 132 and 137 ms | 142 and 145 ms |
| The usual mix: actions that changed state | 98.7% | 98.8% |
| The usual mix: pages rewritten in a tick | 2,086 | 2,088 |

So a trade still costs 2 units. The bots now collect their oldest order when they have more than two, so their `trade` is a mix of orders and cancellations.
