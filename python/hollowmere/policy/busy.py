"""What the own door's `busy` means, by the citizen's certified receipts.

An honest door that is full still gives each citizen a share. One that lets nothing through is shut, and is left.
Ticks without a refusal show room.
"""

from dataclasses import dataclass

from .messages import LONG_AGO, MEMORY_TICKS, NEVER
from .patience import Blame

# A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt.
SHUT_TICKS = 6
# After a stall, every door may refuse all for so many ticks.
CLEARING_TICKS = 12
# A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it.
SHARING_TICKS_MAX = 32


@dataclass
class Door:
    """What the own door has done."""

    # The first of a spell of refusals.
    began_at: int = NEVER
    # Whether there was one since the last tick.
    is_news: bool = False
    # Whether an action that was sent in this spell has applied.
    has_shared: bool = False
    # Since the last receipt: the first refusal, and the ticks that had one.
    shut_at: int = NEVER
    refusing_ticks: int = 0
    # The door before this one was shut, and nothing has applied since.
    follows_shut: bool = False


class Busy:
    def __init__(self, tick_ms: int) -> None:
        self._tick_ms, self._said_at, self._door = tick_ms, LONG_AGO, Door()

    def is_recent(self, now: int) -> bool:
        return now < self._said_at + MEMORY_TICKS * self._tick_ms

    def has_room(self, held: int, now: int) -> bool:
        """The more actions are held back, the longer the lull that shows room for them."""
        return now >= self._said_at + min(held + 1, MEMORY_TICKS) * self._tick_ms

    def handle_refusal(self, now: int) -> None:
        door = self._door
        if not self.is_recent(now):
            door.began_at, door.has_shared = NEVER, False
        door.refusing_ticks += not door.is_news
        door.began_at, door.shut_at = min(door.began_at, now), min(door.shut_at, now)
        self._said_at, door.is_news = now, True

    def handle_receipt(self, sent_at: int) -> None:
        door = self._door
        door.has_shared |= sent_at >= door.began_at
        # The refusals were another door's, and this one has room.
        if door.began_at == NEVER:
            self._said_at = LONG_AGO
        door.shut_at, door.refusing_ticks, door.follows_shut = NEVER, 0, False

    def handle_move(self) -> None:
        """A new door is offered all that was held back, unless two in a row were shut: then the world may be full."""
        if not self._door.follows_shut:
            self._said_at = LONG_AGO
        self._door = Door(follows_shut=self._door.refusing_ticks > 0)

    def handle_stall(self) -> None:
        """Refusals in a stall say nothing about a door."""
        self._door = Door()

    def handle_tick(self, may_deliver: bool, is_picky: bool, is_clearing: bool, now: int) -> Blame | None:
        """`may_deliver` says that an action is on its way, and `is_picky` that one alone is refused time and again."""
        door = self._door
        is_news, door.is_news = door.is_news, False

        def has_lasted(ticks: int) -> bool:
            return door.refusing_ticks > 2 and now >= door.shut_at + ticks * self._tick_ms

        if is_clearing:
            is_shut = has_lasted(CLEARING_TICKS)
        elif door.has_shared or may_deliver:
            is_shut = has_lasted(SHUT_TICKS) or (is_news and is_picky)
        else:
            # After a shut door the next gets one chance, or a run of cheats would outlast an action's life.
            is_shut = door.refusing_ticks + door.follows_shut > 1
        if is_shut:
            return "blocking"
        return "slow" if is_news and now >= door.began_at + SHARING_TICKS_MAX * self._tick_ms else None
