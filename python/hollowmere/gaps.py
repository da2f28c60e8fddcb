"""Finds the receipts of waiting actions in skipped ticks (docs/reference/protocol.md, "Skipping"). No I/O.

Every receipt uses one sequence number. So an action whose number is unused after a gap had no receipt in it, which
takes no old tick to prove. For the others the witness is asked where they are, in one pass for all of them. If it
passes one over, each tick is asked for by itself.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from .actions import LIFE_TICKS
from .layouts import Account, Action, Receipt

Number = tuple[bytes, int]


@dataclass
class Sought:
    """A number that may have a receipt in these ticks."""

    number: Number
    ticks: range
    # The first tick of the gap that holds them.
    gap: int
    next: int
    # The second pass, which takes no witness's word for any tick.
    is_thorough: bool = False

    def rank(self) -> tuple[int, bool, int]:
        """The least is asked first. A gap's second passes wait for its first ones, and so share one walk through it."""
        return self.gap, self.is_thorough, self.next


@dataclass(frozen=True)
class Question:
    ticks: range
    # Whether each tick must be proved, also one without receipts.
    every_tick: bool


class Gaps:
    def __init__(self) -> None:
        self._sought: list[Sought] = []

    def open(self, gap: range, after: Account | None, waiting: Iterable[Action]) -> None:
        """`after` is None for a record that is no citizen's, which proves nothing about numbers."""
        for action in waiting:
            self._seek(gap.start, gap, after, action)

    def open_ahead(self, last: int, after: Account | None, waiting: Iterable[tuple[int, Action]]) -> None:
        """For ticks up to `last` that the stream has not come to. Each action has its own first."""
        for first, action in waiting:
            self._seek(0, range(first, last + 1), after, action)

    def _seek(self, gap: int, ticks: range, after: Account | None, action: Action) -> None:
        body = action.body
        # Only within the action's life is a number sure to be used at most once.
        ticks = range(max(ticks.start, body.expiry - LIFE_TICKS), min(ticks.stop, body.expiry + 1))
        # An account forgets a used number only in an action that comes more than an action's life later.
        kept = after if after and after.acted_at <= ticks.start + LIFE_TICKS else None
        if ticks and (not kept or kept.has_used(body.key, body.sequence)):
            self._sought.append(Sought((body.key, body.sequence), ticks, gap, ticks.start))

    def forget(self, action: Action) -> None:
        self._sought = [it for it in self._sought if it.number != (action.body.key, action.body.sequence)]

    def numbers(self) -> set[Number]:
        """Those of which a skipped tick may still hold a receipt."""
        return {it.number for it in self._sought}

    def question(self) -> Question | None:
        """One question serves all numbers that are in the same pass through the same gap."""
        if not (first := min(self._sought, key=Sought.rank, default=None)):
            return None
        stop = max(it.ticks.stop for it in self._sought if it.rank()[:2] == first.rank()[:2])
        return Question(range(first.next, stop), first.is_thorough)

    def handle_answer(self, asked: range, tick: int, receipts: list[Receipt]) -> None:
        """`receipts` are proved to be all of the citizen's in `tick`. That none came before is the witness's word."""
        found = {(receipt.key, receipt.sequence) for receipt in receipts}
        self._sought = [it for it in self._sought if not (tick in it.ticks and it.number in found)]
        for it in self._sought:
            if (tick if it.is_thorough else asked.start) <= it.next <= tick:
                it.next = tick + 1
            if it.next not in it.ticks and not it.is_thorough:
                it.next, it.is_thorough = it.ticks.start, True
        self._sought = [it for it in self._sought if it.next in it.ticks]
