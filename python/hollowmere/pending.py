"""Actions that have no fate yet, and when to send each (docs/protocol.md, section 11). No I/O; times are in seconds."""

from dataclasses import dataclass
from math import inf

from .actions import LIFE_TICKS, Fate, fate_in
from .layouts import Action, Receipt, Refusal
from .patience import Patience

RATE_MAX, RATE_MIN = 4.0, 0.25
OVERDRAFT = 4.0
BURST = 16
# For so long after it has admitted an action, a door turns copies away.
COPY_S = 1.0
REFUSAL_MISSES = 2
MEMORY_TICKS = 10
# For a last call, so many ticks show that a door has stopped refusing, or stopped delivering.
LULL_TICKS = 3
# With a quorum no tick takes longer than LATE_S, so a gap that is STALL_S longer than usual was a stall.
LATE_S, STALL_S = 2.0, 1.6


@dataclass
class Waiting:
    action: Action
    give_up_at: float
    is_urgent: bool = False
    # From then on, if it is stuck, it gets credit whatever the rate, and its witness gets no slack.
    last_call_at: float = inf
    # None while it is held back.
    sent_at: float | None = None
    # At the present witness.
    misses: int = 0
    # By any witness.
    refusals: int = 0
    # Whether a tick that was itself a tick late found it waiting. That is no miss, but its receipt is then a late one.
    is_delayed: bool = False
    # When a tick came that used the allowance up, and so may have dropped the last copy without a refusal.
    crowded_at: float = inf
    # Another witness has had it too.
    is_shared: bool = False
    # A part of its life was skipped, so the stream cannot prove that it expired.
    was_skipped: bool = False
    fate: Fate | None = None

    def take_back(self) -> None:
        self.is_shared |= self.sent_at is not None
        self.sent_at, self.misses = None, 0


class Pending:
    """Every copy costs one credit, and credit comes only with ticks, so a halted world is sent little."""

    def __init__(self, tick_s: float) -> None:
        self._tick_s = tick_s
        self.waiting: list[Waiting] = []
        self._rate, self._credit, self._quiet_ticks = RATE_MAX, 3 * RATE_MAX, 0
        self._credited_at = self._halved_at = self._refused_at = 0.0
        self._stalled_at, self._barren_ticks = -inf, 0
        # Of the citizen's allowance, as its receipts show.
        self._spent = 0.0
        self._is_paused = self._is_shedding = False
        self.patience = Patience()
        self._tick_at: float | None = None
        # Whether the witness seems to let no action through.
        self.is_blaming = False

    def release(self, tick: int, now: float, new: Waiting | None = None) -> list[Action]:
        """The held actions that the credit allows. Changes of keys go first, and they and a new action may overdraw."""
        held = [it for it in self.waiting if it.sent_at is None and now < it.give_up_at]
        # Once an action has expired, not all can be sent in time, so the newest go first.
        self._is_shedding &= bool(held)
        urgent, others = ([it for it in held if it.is_urgent == wanted] for wanted in (True, False))
        released = []
        for it in urgent + (others[::-1] if self._is_shedding else others):
            has_credit = not self._is_paused and self._credit >= 1 - OVERDRAFT * (it is new or it.is_urgent)
            if has_credit and it.action.body.expiry - LIFE_TICKS <= tick + 1:
                it.sent_at, it.crowded_at, self._credit = now, inf, self._credit - 1
                released.append(it.action)
            elif it.is_urgent:
                break
        return released

    def copies(self, now: float) -> list[Action]:
        """Second copies of the actions that are on their way, as far as the credit goes."""
        sent = [it for it in self.waiting if it.sent_at is not None and now < it.give_up_at]
        del sent[max(0, int(self._credit)) :]
        self._credit -= len(sent)
        for it in sent:
            it.is_shared = True
        return [it.action for it in sent]

    def settle(self, waiting: Waiting, fate: Fate) -> None:
        waiting.fate = fate
        self.waiting = [it for it in self.waiting if it is not waiting]
        self._is_shedding |= fate.kind == "expired"

    def handle_tick(self, tick: int, receipts: list[Receipt], is_after_gap: bool, age_s: float, now: float) -> None:
        gap_s = age_s if self._tick_at is None else now - self._tick_at
        self._tick_at, is_stall, has_missed = now, gap_s > self._tick_s + STALL_S, False
        if is_stall:
            self.patience.handle_stall()
            self._stalled_at = now
        # The ticks that fell due in a stall say nothing about a witness. They are old, and come in quick succession.
        counts = age_s < LATE_S or (gap_s >= self._tick_s and not is_stall)
        due_at = now - 4 / 3 * min(max(age_s, 0.5), 5)
        self._spent = min(BURST, max(0, self._spent - RATE_MAX) + len(receipts))
        for it in self.waiting:
            it.was_skipped |= is_after_gap
            fate = fate_in(tick, receipts, it.action)
            if fate and not (it.was_skipped and fate.kind == "expired"):
                self.settle(it, fate)
                if fate.kind != "expired":
                    self.patience.handle_receipt(None if it.is_shared else max(it.misses, it.is_delayed))
                    self.is_blaming, self._barren_ticks = False, 0
            elif counts and it.sent_at is not None and it.sent_at <= due_at and now < it.give_up_at:
                it.misses, has_missed = it.misses + 1, True
                self.patience.handle_miss(it.misses)
                if now >= it.crowded_at + COPY_S:
                    it.sent_at = None
            if self._spent == BURST:
                it.crowded_at = min(it.crowded_at, now)
            it.is_delayed |= age_s >= 2 * self._tick_s
        # The stream can say no more of these. Each `act` asks for its proof, unless it was cancelled.
        self.waiting = [it for it in self.waiting if tick < it.action.body.expiry]
        # Ticks that come in a rush bring no more credit than one.
        is_credited = now - self._credited_at >= self._tick_s / 2
        self._barren_ticks += is_credited
        last_calls = [it for it in self.waiting if it.last_call_at <= now < it.give_up_at and not self._is_shedding]
        # A door that is merely full still delivers, and seldom refuses one action twice.
        stuck = [it for it in last_calls if self._barren_ticks > LULL_TICKS or it.refusals > 1]
        # After a stall every door has a backlog, and no other would do better.
        is_clearing = now < self._stalled_at + 2 * MEMORY_TICKS * self._tick_s
        is_failing = not is_clearing and any(it.misses > 1 for it in stuck)
        if counts and (self.patience.handle_tick(gap_s < self._tick_s / 2) or is_failing):
            self.is_blaming = True
            for it in self.waiting:
                if it.misses > 1:
                    it.take_back()
        if is_credited:
            if not self._is_paused and not (has_missed and now < self._refused_at + MEMORY_TICKS * self._tick_s):
                self._quiet_ticks += 1
                self._rate = min(RATE_MAX, self._rate + self._quiet_ticks**2 / 50)
            self._credit = min(self._credit + self._rate, max(1, 3 * self._rate))
            has_room = now >= self._refused_at + LULL_TICKS * self._tick_s
            if count := sum(it.sent_at is None for it in (last_calls if has_room else stuck)):
                self._credit = max(self._credit, min(RATE_MAX, count))
            self._credited_at, self._is_paused = now, False

    def handle_refusal(self, refusal: Refusal, now: float) -> None:
        # With these two reasons, another copy is ahead of this one.
        if refusal.reason in ("duplicate", "number_used"):
            return
        for it in self.waiting:
            if it.sent_at is None or it.action.body.id != refusal.action:
                continue
            if refusal.reason in ("busy", "over_allowance"):
                self._credit = min(self._credit, 0)
            # A spent allowance says nothing of the door, and comes back at the highest rate.
            if refusal.reason == "busy":
                if it.sent_at > self._halved_at:
                    self._rate, self._halved_at = max(RATE_MIN, self._rate / 2), now
                self._quiet_ticks = 0
            it.misses += REFUSAL_MISSES
            it.refusals += 1
            self.patience.handle_miss(it.misses)
            self.is_blaming |= refusal.reason == "join_elsewhere"
            it.sent_at, self._is_paused, self._refused_at = None, True, now

    def handle_move(self) -> None:
        """The new witness has seen none of the actions, and the refusals may have been the last one's alone."""
        self._rate = min(RATE_MAX, 2 * self._rate)
        self._credit, self._is_paused = max(self._credit, self._rate), False
        self.patience.handle_move()
        self.is_blaming = False
        for it in self.waiting:
            it.take_back()
