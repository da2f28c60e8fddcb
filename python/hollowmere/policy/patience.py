"""How late an action may be before its witness is blamed. A miss is a tick that should have held it and did not."""

from dataclasses import dataclass
from typing import Literal

# The slack is counted in hundredths of a miss, and is at least one miss.
MISS = 100
SLACK_FIRST, SLACK_EARNED_MAX, SLACK_MAX = 4 * MISS, 5 * MISS, 16 * MISS
# So many ticks with a miss and no receipt are borne from nobody, and nor are so many with a late action.
DRY_TICKS_MAX, LATE_TICKS_MAX = 6, 32

# Some actions get through; none does; they vanish, and nothing suggests an overload.
Blame = Literal["slow", "blocking", "swallowing"]


@dataclass
class Standing:
    """How the own witness has done."""

    # Since the last tick: the most misses of an action that has missed again, and of one that has its receipt.
    missed: int = 0
    delivered: int = -1
    dry_ticks: int = 0
    late_ticks: int = 0


class Patience:
    def __init__(self) -> None:
        # The slack describes the world, and so outlasts a move.
        self._slack, self._own = SLACK_FIRST, Standing()

    def handle_miss(self, misses: int) -> None:
        self._own.missed = max(self._own.missed, misses)

    def handle_receipt(self, misses: int) -> None:
        """-1 for an action that another witness had too. Its receipt earns the own witness no slack."""
        self._own.delivered, self._own.dry_ticks = max(self._own.delivered, misses), 0

    def handle_stall(self) -> None:
        self._slack = SLACK_MAX

    def handle_move(self) -> None:
        self._own = Standing()

    def handle_tick(self, is_rush: bool) -> Blame | None:
        # A tick that comes on the heels of another has given no action a second chance, so the next one decides.
        if is_rush and self._slack < 2 * MISS:
            return None
        own, self._own = self._own, Standing()
        is_late = own.missed > 1
        if not is_late and not is_rush:
            self._slack = max(MISS, self._slack * 9 // 10)
        if own.delivered >= 0:
            misses = max(own.delivered, own.missed if is_late else 0)
            self._slack = max(self._slack, min((2 * misses + 1) * MISS, SLACK_EARNED_MAX))
        own.dry_ticks += own.missed > 0
        if is_late or own.delivered > 1:
            own.late_ticks += 1
        elif own.delivered == 0:
            own.late_ticks = max(0, own.late_ticks - 1)

        if own.missed * MISS > self._slack:
            is_sudden, self._slack = self._slack < 2 * MISS, min(2 * self._slack, SLACK_MAX)
            return "swallowing" if is_sudden else "slow"
        if own.dry_ticks > DRY_TICKS_MAX:
            # The slack has only sheltered a censor, and must not shelter the next.
            self._slack = MISS
            return "swallowing"
        if own.late_ticks > LATE_TICKS_MAX:
            return "slow"
        self._own = Standing(dry_ticks=own.dry_ticks, late_ticks=own.late_ticks)
        return None
