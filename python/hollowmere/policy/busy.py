"""What the own door's `busy` means. The word proves nothing, so the client asks for a proof that the world is full.

With a recent one it stays, unless nothing at all gets through for long. Without one it leaves once two ticks have
brought refusals.
"""

from dataclasses import dataclass

from .messages import LONG_AGO, MEMORY_TICKS, NEVER

# Honest doors refuse for about a tick before the world's demands show it.
UNPROVED_TICKS_MAX = 2
# Where refusals are excused, a door is left once so many ticks have brought a refusal or a miss and none a receipt,
# and once so many have passed: in a full world, and after a stall.
FAILING_TICKS, FULL_TICKS, CLEARING_TICKS = 3, 32, 12
# A proof is renewed at this age, so that it does not lapse while the world is full.
RENEWAL_TICKS = MEMORY_TICKS // 2


@dataclass
class Spell:
    """The own door's refusals, since it became the own one or the world last stalled."""

    # Whether there was a refusal since the last tick.
    is_news: bool = False
    # The recent ticks with a refusal that nothing excused.
    unproved_ticks: int = 0
    # Since the last receipt: the first tick with a refusal or a miss, and how many had one.
    failed_at: int = NEVER
    failing_ticks: int = 0


class Busy:
    def __init__(self, tick_ms: int) -> None:
        self._tick_ms, self._spell, self._said_at = tick_ms, Spell(), LONG_AGO
        # The client's newest tick, and the newest that is proved full.
        self._newest, self._proved = 0, LONG_AGO

    def is_recent(self, now: int) -> bool:
        return now < self._said_at + MEMORY_TICKS * self._tick_ms

    @property
    def is_full(self) -> bool:
        return self._newest < self._proved + MEMORY_TICKS

    def wanted_after(self) -> int | None:
        """The tick after which a proof would be news, unless the last one is recent enough."""
        after = max(self._newest - RENEWAL_TICKS, 0)
        return after if self._proved <= after else None

    def handle_news(self, tick: int) -> None:
        self._newest = tick

    def handle_proof(self, tick: int) -> None:
        self._proved = max(self._proved, tick)

    def handle_refusal(self, now: int) -> None:
        self._said_at, self._spell.is_news = now, True

    def handle_receipt(self) -> None:
        self._spell.failed_at, self._spell.failing_ticks = NEVER, 0

    def handle_move(self) -> None:
        self._spell = Spell()
        if not self.is_full:
            self._said_at = LONG_AGO

    def handle_stall(self) -> None:
        """Refusals in a stall say nothing about a door."""
        self._spell = Spell()

    def handle_tick(self, has_missed: bool, is_clearing: bool, now: int) -> bool:
        """Returns whether to leave the door. After a stall every door has a backlog, and the world `is_clearing`."""
        spell, is_full, is_recent = self._spell, self.is_full, self.is_recent(now)
        is_news, spell.is_news = spell.is_news, False
        if is_news or (has_missed and (is_recent or is_full)):
            spell.failed_at, spell.failing_ticks = min(spell.failed_at, now), spell.failing_ticks + 1
        spell.unproved_ticks = spell.unproved_ticks + is_news if is_recent and not is_full and not is_clearing else 0
        patience_ms = self._tick_ms * (FULL_TICKS if is_full else CLEARING_TICKS)
        is_shut = spell.failing_ticks >= FAILING_TICKS and now >= spell.failed_at + patience_ms
        return is_shut or spell.unproved_ticks >= UNPROVED_TICKS_MAX
