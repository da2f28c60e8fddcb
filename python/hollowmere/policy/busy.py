"""What the own door's `busy` means, by the citizen's certified receipts.

An honest door that is full still gives each citizen a share. One that lets nothing through is shut, and is left.
But if the next door delivers and then refuses too, the world is full: shares may be rarer than the usual patience, and
actions late. That finding outlasts moves and stalls. Ticks without a refusal show room.
"""

from dataclasses import dataclass

from .messages import LONG_AGO, MEMORY_TICKS, NEVER
from .patience import Blame

# A door that has delivered nothing counts as shut once so many ticks have brought a refusal, or a miss after one.
FAILING_TICKS = 3
# A door that has shared, or may yet deliver, counts as shut after so many ticks without a receipt.
SHUT_TICKS = 6
# After a stall every door may refuse all for so many ticks, and in a full world every new door.
CLEARING_TICKS = 12
# A door has singled an action out only if so many others have applied meanwhile.
PICKY_RECEIPTS = 6
# The shortest lull that shows room, and the ticks for which a full world must also have refused no new action.
ROOM_TICKS, FULL_ROOM_TICKS = 2, 16
# A cheat can share too. So after this many ticks of refusals, another door is worth a try once the budget allows it.
# A world stays full for as long after its last refusal, and a share may take as long there.
SHARING_TICKS_MAX = 32


@dataclass
class Spell:
    """The own door's refusals, since it became the own one or the world last stalled."""

    began_at: int = NEVER
    # Whether there was a refusal since the last tick.
    is_news: bool = False
    # For how long the door has gone on refusing new actions.
    lasted_ms: int = 0
    # How many actions that were sent in the spell have applied, and whether a refusal came after one.
    shared: int = 0
    is_rationed: bool = False
    # Since the last receipt: the first refusal or miss, and the ticks that had one.
    shut_at: int = NEVER
    failing_ticks: int = 0
    # How many doors before this one have refused since the last receipt.
    shut_doors: int = 0

    def fail(self, now: int) -> None:
        self.failing_ticks += not self.is_news
        self.shut_at = min(self.shut_at, now)


class Busy:
    def __init__(self, tick_ms: int) -> None:
        self._tick_ms, self._spell = tick_ms, Spell()
        # The last refusal, the last of a new action, and the last of an earlier door.
        self._said_at = self._said_first_at = self._other_said_at = self._full_until = LONG_AGO
        # Whether the own door has delivered anything.
        self._has_delivered = False

    def is_recent(self, now: int) -> bool:
        return now < self._said_at + MEMORY_TICKS * self._tick_ms

    def is_full(self, now: int) -> bool:
        return now < self._full_until

    def is_rationed(self, now: int) -> bool:
        """Whether the citizen is known to get a share, so that no old action need test the door."""
        return self._spell.is_rationed or self.is_full(now)

    def is_doubtful(self, now: int) -> bool:
        """Whether this door alone is known to keep refusing new actions. It may then have room all the same."""
        return self._spell.lasted_ms > 0 and not self.is_full(now)

    def has_room(self, now: int) -> bool:
        """In an overload a client that has slowed down is seldom refused, so the lull must grow with the spell."""
        lull_ms = min(ROOM_TICKS * self._tick_ms + self._spell.lasted_ms, MEMORY_TICKS * self._tick_ms)
        if self.is_full(now) and now < self._said_first_at + FULL_ROOM_TICKS * self._tick_ms:
            return False
        return now >= self._said_at + lull_ms

    def handle_refusal(self, is_first: bool, now: int) -> None:
        """`is_first` says that no door has refused this action before."""
        spell, memory_ms = self._spell, SHARING_TICKS_MAX * self._tick_ms
        if self.is_full(now) or (self._has_delivered and now < self._other_said_at + memory_ms):
            self._full_until = now + memory_ms
        if not self.is_recent(now):
            spell.began_at, spell.lasted_ms, spell.shared = NEVER, 0, 0
        spell.began_at, spell.is_rationed = min(spell.began_at, now), spell.shared > 0
        if is_first:
            self._said_first_at, spell.lasted_ms = now, now - spell.began_at
        spell.fail(now)
        self._said_at, spell.is_news = now, True

    def handle_miss(self, now: int) -> None:
        """A full door is often a late one. So beside its refusals, a tick in which actions miss counts as one more."""
        if self.is_recent(now) or self.is_full(now):
            self._spell.fail(now)

    def handle_receipt(self, sent_at: int, now: int) -> bool:
        """Returns whether it ends a run of shut doors."""
        spell = self._spell
        # The refusals were another door's, and this one has room.
        has_room = spell.began_at == NEVER and not self.is_full(now)
        if has_room:
            self._said_at = LONG_AGO
        ends_run, self._has_delivered = spell.shut_doors > 1 and has_room, True
        spell.shared += sent_at >= spell.began_at
        spell.shut_at, spell.failing_ticks, spell.shut_doors = NEVER, 0, 0
        return ends_run

    def handle_move(self, now: int) -> None:
        """A new door is offered all that was held back, unless two in a row were shut: then the world may be full."""
        self._other_said_at, self._has_delivered = max(self._other_said_at, self._said_at), False
        if not self._spell.shut_doors and not self.is_full(now):
            self._said_at = LONG_AGO
        self._spell = Spell(shut_doors=self._spell.shut_doors + 1 if self._spell.failing_ticks else 0)

    def handle_stall(self) -> None:
        """Refusals in a stall say nothing about a door."""
        self._spell = Spell()

    def handle_tick(self, may_deliver: bool, is_picky: bool, is_clearing: bool, now: int) -> Blame | None:
        """`may_deliver` says that an action is on its way, and `is_picky` that one alone is refused time and again."""
        spell, is_full = self._spell, self.is_full(now)
        is_news, spell.is_news = spell.is_news, False
        # Each shut door leaves the next less time, or a run of cheats would outlast an action's life.
        has_failed = spell.failing_ticks >= max(FAILING_TICKS - spell.shut_doors, 1)
        if is_full and self._has_delivered:
            ticks = SHARING_TICKS_MAX
        elif is_full or is_clearing:
            ticks = CLEARING_TICKS
        else:
            ticks = SHUT_TICKS // min(spell.shut_doors + 1, 2) if spell.shared or may_deliver else 0
        singles_out = is_news and is_picky and not is_clearing and spell.shared >= PICKY_RECEIPTS
        if singles_out or (has_failed and now >= spell.shut_at + ticks * self._tick_ms):
            return "blocking"
        return "slow" if is_news and now >= spell.began_at + SHARING_TICKS_MAX * self._tick_ms else None
