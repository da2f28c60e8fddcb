"""What the own door's `busy` means, by the citizen's certified receipts.

An honest door that is full still gives each citizen a share. One that lets nothing through is shut, and is left.
But if the next door delivers and then refuses too, the world is full, and shares may be rarer than any patience.
Ticks without a refusal show room.
"""

from dataclasses import dataclass

from .messages import LONG_AGO, MEMORY_TICKS, NEVER
from .patience import Blame

# A door that has delivered nothing counts as shut once so many ticks have brought a refusal.
REFUSING_TICKS = 3
# A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt.
SHUT_TICKS = 6
# After a stall, every door may refuse all for so many ticks.
CLEARING_TICKS = 12
# A door has singled an action out only if so many others have applied meanwhile.
PICKY_RECEIPTS = 6
# The shortest lull that shows room.
ROOM_TICKS = 2
# A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it.
SHARING_TICKS_MAX = 32


@dataclass
class Door:
    """What the own door has done."""

    # The first of a spell of refusals.
    began_at: int = NEVER
    # Whether there was one since the last tick.
    is_news: bool = False
    # For how long this spell has gone on refusing new actions.
    lasted_ms: int = 0
    # How many actions that were sent in it have applied.
    shared: int = 0
    # Since the last receipt: the first refusal, and the ticks that had one.
    shut_at: int = NEVER
    refusing_ticks: int = 0
    # How many doors before this one have refused since the last receipt.
    shut_doors: int = 0
    # This door has delivered after a shut one. Until it has long refused nothing, it is at worst slow.
    excused_until: int = LONG_AGO


class Busy:
    def __init__(self, tick_ms: int) -> None:
        self._tick_ms, self._said_at, self._door = tick_ms, LONG_AGO, Door()

    def is_recent(self, now: int) -> bool:
        return now < self._said_at + MEMORY_TICKS * self._tick_ms

    def has_room(self, now: int) -> bool:
        """In an overload a client that has slowed down is seldom refused, so the lull must grow with the spell."""
        return not self.is_recent(now) or now >= self._said_at + ROOM_TICKS * self._tick_ms + self._door.lasted_ms

    def handle_refusal(self, is_first: bool, now: int) -> None:
        """`is_first` says that no door has refused this action before."""
        door = self._door
        if not self.is_recent(now):
            door.began_at, door.lasted_ms, door.shared = NEVER, 0, 0
        door.refusing_ticks += not door.is_news
        door.began_at, door.shut_at = min(door.began_at, now), min(door.shut_at, now)
        if now < door.excused_until:
            door.excused_until = now + SHARING_TICKS_MAX * self._tick_ms
        if is_first:
            door.lasted_ms = now - door.began_at
        self._said_at, door.is_news = now, True

    def handle_receipt(self, sent_at: int) -> bool:
        """Returns whether it ends a run of shut doors."""
        door = self._door
        ends_run = door.shut_doors > 1 and door.began_at == NEVER
        door.shared += sent_at >= door.began_at
        if door.shut_doors:
            door.excused_until = sent_at + SHARING_TICKS_MAX * self._tick_ms
        # The refusals were another door's, and this one has room.
        if door.began_at == NEVER:
            self._said_at = LONG_AGO
        door.shut_at, door.refusing_ticks, door.shut_doors = NEVER, 0, 0
        return ends_run

    def handle_move(self) -> None:
        """A new door is offered all that was held back, unless two in a row were shut: then the world may be full."""
        if not self._door.shut_doors:
            self._said_at = LONG_AGO
        self._door = Door(shut_doors=self._door.shut_doors + 1 if self._door.refusing_ticks else 0)

    def handle_stall(self) -> None:
        """Refusals in a stall say nothing about a door."""
        self._door = Door()

    def handle_tick(self, may_deliver: bool, is_picky: bool, is_clearing: bool, now: int) -> Blame | None:
        """`may_deliver` says that an action is on its way, and `is_picky` that one alone is refused time and again."""
        door = self._door
        is_news, door.is_news = door.is_news, False
        # Each shut door leaves the next less time, or a run of cheats would outlast an action's life.
        has_refused = door.refusing_ticks >= max(REFUSING_TICKS - door.shut_doors, 1)
        if is_clearing:
            ticks = CLEARING_TICKS
        else:
            ticks = SHUT_TICKS // min(door.shut_doors + 1, 2) if door.shared or may_deliver else 0
        singles_out = is_news and is_picky and not is_clearing and door.shared >= PICKY_RECEIPTS
        if singles_out or (has_refused and now >= max(door.excused_until, door.shut_at + ticks * self._tick_ms)):
            return "blocking"
        return "slow" if is_news and now >= door.began_at + SHARING_TICKS_MAX * self._tick_ms else None
