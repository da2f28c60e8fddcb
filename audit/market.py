"""The auctions of docs/reference/rules.md, recomputed from receipts alone. Only sums are recomputed, so no lot is drawn."""

from collections import Counter, namedtuple

BUY, SELL = 0, 1
TRADED, CANCELLED = 7, 8


class Tier(namedtuple("Tier", "side limit is_new")):
    """A level of the book, or all of this tick's orders with one side and limit."""

    def rank(self):
        return -self.limit if self.side == BUY else self.limit, self.is_new


def auction(tiers):
    """Given each tier's amount, returns what each fills, and the price if any does."""
    left = Counter(tiers)
    bids, asks = (sorted((tier for tier in +left if tier.side == side), key=Tier.rank) for side in (BUY, SELL))
    for bid in bids:
        for ask in asks:
            if bid.limit >= ask.limit:
                left.subtract(dict.fromkeys((bid, ask), min(left[bid], left[ask])))
    if not (filled := Counter(tiers) - left):
        return filled, None
    low = max([ask.limit for ask in asks if filled[ask]] + [bid.limit for bid in bids if left[bid]])
    high = min([bid.limit for bid in bids if filled[bid]] + [ask.limit for ask in asks if left[ask]])
    resting_sides = {tier.side for tier in filled if not tier.is_new}
    return filled, low if SELL in resting_sides else high if BUY in resting_sides else (low + high) // 2


class Book:
    """One good's market. For each level, what is open, and what has changed hands but is not yet collected."""

    def __init__(self):
        self.last_price, self.orders = 0, {}  # by citizen and number: (level, amount)
        self.open, self.filled, self.coins = Counter(), Counter(), Counter()

    def run(self, deals):
        """Takes a tick's (citizen, deal). Returns whether its cancellations are right, its price, and whether its orders' fills are."""
        is_collected = all([self.cancel(citizen, deal) for citizen, deal in deals if deal.tag == CANCELLED])
        return is_collected, *self.clear([(citizen, deal) for citizen, deal in deals if deal.tag == TRADED])

    def cancel(self, citizen, deal):
        """Returns whether the order stood, and got no more than its level holds. A level's last order must get all of that."""
        level = Tier(deal.side, deal.limit, False)
        stood = self.orders.pop((citizen, deal.order), None) == (level, deal.filled + deal.rest)
        self.open[level] -= deal.rest
        self.filled[level] -= deal.filled
        self.coins[level] -= deal.coins
        held, is_last = (self.open[level], self.filled[level], self.coins[level]), all(its != level for its, _ in self.orders.values())
        return stood and (not any(held) if is_last else min(held) >= 0)

    def clear(self, orders):
        amounts, told = Counter(), Counter()
        for _, deal in orders:
            amounts[Tier(deal.side, deal.limit, True)] += deal.filled + deal.rest
            told[Tier(deal.side, deal.limit, True)] += deal.filled
        filled, price = auction(self.open + amounts)
        self.last_price = price or self.last_price
        for level in filled.keys() - amounts.keys():
            self.open[level] -= filled[level]
            self.filled[level] += filled[level]
            self.coins[level] += filled[level] * price
        for citizen, deal in orders:
            if deal.rest:
                self.orders[citizen, deal.order] = (level := Tier(deal.side, deal.limit, False)), deal.rest
                self.open[level] += deal.rest
        return price, all(told[tier] == filled[tier] for tier in amounts)

    def shown(self):
        """As `game.read_book` has it."""
        levels = sorted(+self.open, key=Tier.rank)
        return self.last_price, *([(level.limit, self.open[level]) for level in levels if level.side == side] for side in (BUY, SELL))
