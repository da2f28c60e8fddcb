"""Actions that have no fate yet, and when to send each (docs/protocol.md, section 11). No I/O; times are in seconds."""

from dataclasses import dataclass

from .actions import LIFE_TICKS, Fate, fate_in
from .layouts import Action, Refusal
from .verifier import Tick

RATE_MAX, RATE_MIN = 4.0, 0.25
OVERDRAFT = 4.0
MISSES_MAX = 3


@dataclass
class Waiting:
    action: Action
    give_up_at: float
    is_urgent: bool = False
    # None while it is held back.
    sent_at: float | None = None
    # At the present witness.
    misses: int = 0
    # A part of its life was skipped, so the stream cannot prove that it expired.
    was_skipped: bool = False
    fate: Fate | None = None


class Pending:
    """Every copy costs one credit, and credit comes only with ticks, so a halted world is sent little."""

    def __init__(self, tick_s: float) -> None:
        self._tick_s = tick_s
        self.waiting: list[Waiting] = []
        self._rate, self._credit, self._quiet_ticks = RATE_MAX, 3 * RATE_MAX, 0
        self._credited_at = self._halved_at = 0.0
        self._is_paused = False

    def is_blaming(self, now: float) -> bool:
        """Whether the witness seems to let no action through."""
        return any(it.misses >= MISSES_MAX and now < it.give_up_at for it in self.waiting)

    def release(self, tick: int, now: float, new: Waiting | None = None) -> list[Action]:
        """The held actions that the credit allows: changes of keys first, then the oldest. A new one may overdraw."""
        released = []
        for it in sorted(self.waiting, key=lambda it: not it.is_urgent):
            is_alive = it.action.body.expiry - LIFE_TICKS <= tick + 1 and now < it.give_up_at
            has_credit = self._credit >= 1 - OVERDRAFT * (it is new or it.is_urgent)
            if it.sent_at is None and is_alive and has_credit and not self._is_paused:
                it.sent_at, self._credit = now, self._credit - 1
                released.append(it.action)
        return released

    def copies(self, now: float) -> list[Action]:
        """Second copies of the actions that are on their way, as far as the credit goes."""
        sent = [it.action for it in self.waiting if it.sent_at is not None and now < it.give_up_at]
        del sent[max(0, int(self._credit)) :]
        self._credit -= len(sent)
        return sent

    def settle(self, waiting: Waiting, fate: Fate) -> None:
        waiting.fate = fate
        self.waiting = [it for it in self.waiting if it is not waiting]

    def handle_tick(self, tick: Tick, is_after_gap: bool, age_s: float, now: float) -> None:
        for it in self.waiting:
            it.was_skipped |= is_after_gap
            fate = fate_in(tick.number, tick.receipts, it.action)
            if fate and not (it.was_skipped and fate.kind == "expired"):
                self.settle(it, fate)
            elif it.sent_at is not None and now - it.sent_at >= 1.8 * min(max(age_s, 0.5), 5):
                it.misses += 1
        # Ticks that come in a rush count as one.
        if now - self._credited_at >= self._tick_s / 2:
            self._quiet_ticks += not self._is_paused
            self._rate = min(RATE_MAX, self._rate + self._quiet_ticks**2 / 50)
            self._credit = min(self._credit + self._rate, max(1, 3 * self._rate))
            self._credited_at, self._is_paused = now, False

    def handle_refusal(self, refusal: Refusal, now: float) -> None:
        # With these two reasons, another copy is ahead of this one.
        if refusal.reason in ("duplicate", "number_used"):
            return
        for it in self.waiting:
            if it.sent_at is None or it.action.body.id != refusal.action:
                continue
            if refusal.reason in ("busy", "over_allowance"):
                if it.sent_at > self._halved_at:
                    self._rate, self._halved_at = max(RATE_MIN, self._rate / 2), now
                self._credit, self._quiet_ticks = min(self._credit, 0), 0
            it.misses += MISSES_MAX if refusal.reason == "join_elsewhere" else 1
            it.sent_at, self._is_paused = None, True

    def handle_move(self) -> None:
        """The new witness has seen none of the actions, and the refusals may have been the last one's alone."""
        self._rate = min(RATE_MAX, 2 * self._rate)
        self._credit, self._is_paused = max(self._credit, self._rate), False
        for it in self.waiting:
            it.sent_at, it.misses = None, 0
