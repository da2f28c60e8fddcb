"""Actions that have no fate yet, and when to send each. Every copy spends credit, which ticks and receipts bring."""

from dataclasses import dataclass

from .busy import Busy
from .messages import LONG_AGO, MEMORY_TICKS, NEVER, Input, clamp
from .patience import Blame, Patience

# The credit that one copy of an action costs.
COPY = 100
ALLOWANCE_PER_TICK, ALLOWANCE_BURST = 4, 16
# Credit for each tick.
RATE_MAX, RATE_MIN = ALLOWANCE_PER_TICK * COPY, COPY // 4
# A receipt gives this much back.
REFUND = 3 * COPY // 4
OVERDRAFT = 4 * COPY
# With a quorum no tick takes longer than LATE_MS, so a gap that is STALL_MS longer than usual was a stall.
LATE_MS, STALL_MS = 2000, 1600
# For a last call, so many ticks show that a door has stopped refusing, or stopped delivering.
LULL_TICKS = 3
# After so many ticks with a miss, and with neither a receipt nor a refusal, actions count as ignored.
IGNORED_TICKS = 5
# The same while the client is wary.
IGNORED_AGAIN_TICKS = 2
# Of how many witnesses in a row it is wary. If more seem to fail, the world is more likely late.
WARY_MAX = 2
# What a refusal other than `busy` adds to an action's misses.
REFUSAL_MISSES = 2
# For so long after it has admitted an action, a door turns copies away.
DUPLICATE_MS = 1000


@dataclass
class Waiting:
    action: int
    is_urgent: bool
    first_tick: int
    # Until then it counts among the newest. A refusal ends that.
    fresh_until: int
    last_call_at: int
    give_up_at: int
    # None while it is held back.
    sent_at: int | None = None
    # At the own witness.
    misses: int = 0
    # Whether it has missed a tick, at whichever witness.
    is_overdue: bool = False
    # Whether it was refused, or found waiting by a tick that was itself a tick late.
    is_delayed: bool = False
    # Whether another witness has had it too.
    is_shared: bool = False
    # A door has refused it as `join_elsewhere`.
    is_redirected: bool = False
    refusals: int = 0
    # When a tick came that used the allowance up, and so may have dropped the last copy without a refusal.
    dropped_at: int = NEVER
    # Its caller has given up. No further copy is sent, but the one that is on its way still judges the witness.
    is_withdrawn: bool = False

    def take_back(self) -> None:
        self.is_shared |= self.sent_at is not None
        self.sent_at, self.misses = None, 0

    def is_alive(self, now: int) -> bool:
        return now < self.give_up_at and not (self.is_withdrawn and self.sent_at is None)

    def is_held(self, now: int) -> bool:
        return self.sent_at is None and self.is_alive(now)


class Sender:
    def __init__(self, tick_ms: int) -> None:
        self._tick_ms, self.patience, self.busy = tick_ms, Patience(), Busy(tick_ms)
        # The urgent ones first, and otherwise by age.
        self._waiting: list[Waiting] = []
        # The action that was signed last, and when one last had more than one miss.
        self._newest, self._late_at = 0, LONG_AGO
        self._rate, self._credit, self._quiet_ticks = RATE_MAX, 3 * RATE_MAX, 0
        self._credited_at = self._halved_at = self._refused_at = self._stalled_at = LONG_AGO
        # A door has said `busy` since the last tick.
        self._is_paused = False
        # The ticks with credit since the last receipt, and those in a row with an overdue, unrefused action.
        self._barren_ticks = self._ignored_ticks = 0
        # The own witness followed one that ignored actions, or was only nearer, and has yet to deliver one by itself.
        self._is_wary = False
        # Of how many more witnesses the client may be wary. A punctual receipt renews that.
        self._wary_left = WARY_MAX
        # Of the citizen's allowance, as its receipts show.
        self._spent = 0
        # An action has expired since the backlog was last empty, so the newest go first.
        self._is_shedding = False

    @property
    def has_receipt(self) -> bool:
        """Whether an action has applied since the last tick."""
        return self._barren_ticks == 0

    def is_content(self, now: int) -> bool:
        """Whether no action has been refused or late for a while."""
        return now >= max(self._refused_at, self._late_at) + MEMORY_TICKS * self._tick_ms

    @property
    def is_ignored(self) -> bool:
        return self._ignored_ticks >= IGNORED_TICKS

    @property
    def is_wary(self) -> bool:
        return self._is_wary and not self.busy.is_full

    @property
    def is_ignored_again(self) -> bool:
        return self._is_wary and self._ignored_ticks >= IGNORED_AGAIN_TICKS

    def add(self, act: Input, may_send: bool, now: int) -> bool:
        """Returns whether to send it now. `may_send` is false if no witness could take it."""
        urgent = [it for it in self._waiting if it.is_urgent]
        fresh_until, last_call_at = now + self._tick_ms // 2, now + act.life_ms // 2
        waiting = Waiting(act.action, act.is_urgent, act.first_tick, fresh_until, last_call_at, now + act.life_ms)
        self._newest = act.action
        self._waiting.insert(len(urgent if act.is_urgent else self._waiting), waiting)
        # Nothing overtakes an urgent action, or a revocation could come before the key that it names.
        if not may_send or any(it.is_held(now) for it in urgent):
            return False
        if self._is_paused or self._credit < COPY - OVERDRAFT:
            return False
        self._credit, waiting.sent_at = self._credit - COPY, now
        return True

    def release(self, newest: int, now: int) -> list[int]:
        """The held actions that the credit allows, and that a door which holds the tick `newest` would take."""
        self._is_shedding &= any(it.is_held(now) for it in self._waiting)
        if self._is_shedding and self._is_refused(now):
            for it in self._waiting:
                if not it.is_urgent and now >= it.last_call_at and it.is_held(now):
                    it.give_up_at = now
        held = self._may_go(now)
        if self._is_shedding:
            held = [it for it in held if it.is_urgent] + [it for it in reversed(held) if not it.is_urgent]
        released = []
        for it in (it for it in held if it.first_tick <= newest + 1):
            if self._is_paused or self._credit < COPY - OVERDRAFT * it.is_urgent:
                break
            self._credit, it.sent_at, it.dropped_at = self._credit - COPY, now, NEVER
            released.append(it.action)
        return released

    @property
    def has_redirected(self) -> bool:
        return any(it.is_redirected for it in self._waiting)

    def copy(self, now: int) -> list[int]:
        """Second copies of the actions that are on their way or were redirected, as far as the credit goes."""
        copies = []
        for it in self._waiting:
            is_due = it.sent_at is not None and self._credit >= COPY
            is_due |= it.is_redirected and self._credit >= COPY - OVERDRAFT
            if is_due and now < it.give_up_at and not it.is_withdrawn:
                self._credit, it.is_shared = self._credit - COPY, True
                copies.append(it.action)
        return copies

    def handle_move(self, is_nearer: bool) -> None:
        """The new witness has seen none of the actions, and without a proof the refusals were the last one's alone."""
        self._rate = self._rate if self.busy.is_full else RATE_MAX
        self._credit, self._is_paused = max(self._credit, self._rate, COPY), False
        self._is_wary = (is_nearer or self._ignored_ticks >= IGNORED_AGAIN_TICKS) and self._wary_left > 0
        self._is_wary &= not self.busy.is_full
        self._wary_left -= self._is_wary
        self.patience.handle_move()
        self.busy.handle_move()
        for it in self._waiting:
            it.take_back()

    def handle_refusal(self, action: int, reason: str, now: int) -> None:
        it = self._find(action)
        # With these two, another copy is ahead of this one.
        if not it or it.sent_at is None or reason in ("duplicate", "number_used"):
            return
        sent_at, it.sent_at = it.sent_at, None
        it.refusals, it.fresh_until, it.is_delayed, self._refused_at = it.refusals + 1, now, True, now
        it.is_redirected |= reason == "join_elsewhere"
        if reason in ("busy", "over_allowance"):
            self._credit, self._is_paused = min(self._credit, 0), True
        # A spent allowance says nothing of the door, and comes back at the highest rate.
        if reason == "busy":
            if sent_at > self._halved_at:
                self._rate, self._halved_at = max(self._rate // 2, RATE_MIN), now
            self._quiet_ticks = 0
            self.busy.handle_refusal(now)
        else:
            it.misses += REFUSAL_MISSES
            self.patience.handle_miss(it.misses)

    def withdraw(self, action: int) -> bool:
        """Returns whether a copy is on its way."""
        if it := self._find(action):
            it.is_withdrawn = True
        return bool(it and it.sent_at is not None)

    def settle(self, action: int, is_expired: bool, now: int) -> None:
        if not (it := self._find(action)):
            return
        self._waiting.remove(it)
        if is_expired:
            self._is_shedding |= not it.is_withdrawn
        else:
            # Two ticks that come together, as after a change of leader, were one chance.
            is_rush = now < self._credited_at + self._tick_ms // 2
            misses = max(it.misses - is_rush, it.is_delayed)
            self.patience.handle_receipt(-1 if it.is_shared else misses)
            self._is_wary &= it.is_shared
            if not it.is_shared and misses == 0:
                self._wary_left = WARY_MAX
            self.busy.handle_receipt()
            self._barren_ticks = self._ignored_ticks = 0
            self._credit += REFUND

    def handle_tick(self, since_last_ms: int, age_ms: int, receipts: int, now: int) -> Blame | None:
        """Adds credit, and judges the own witness. `receipts` counts the citizen's in this tick."""
        if is_stall := since_last_ms > self._tick_ms + STALL_MS:
            self.patience.handle_stall()
            self.busy.handle_stall()
            self._stalled_at, self._ignored_ticks = now, 0
        # The ticks that fell due in a stall say nothing about a witness. They are old, and come in quick succession.
        counts = age_ms < LATE_MS or (since_last_ms >= self._tick_ms and not is_stall)
        # The way from a player into a tick is about a third of the way from its boundary back to the player.
        missed_before = now - clamp(age_ms, 500, 5000) * 4 // 3
        self._spent = min(max(0, self._spent - ALLOWANCE_PER_TICK) + receipts, ALLOWANCE_BURST)
        alive, has_missed = [it for it in self._waiting if it.is_alive(now)], False
        for it in alive:
            # What the client itself holds back for a proof counts against no door.
            if self.busy.is_full and it.sent_at is None:
                it.misses, it.is_overdue = 0, False
            it.is_delayed |= age_ms >= 2 * self._tick_ms
            if counts and it.sent_at is not None and it.sent_at <= missed_before:
                it.misses, it.is_overdue, has_missed = it.misses + 1, True, True
                self.patience.handle_miss(it.misses)
                if it.misses > 1:
                    self._late_at = now
                if now >= it.dropped_at + DUPLICATE_MS:
                    it.sent_at = None
            if self._spent == ALLOWANCE_BURST:
                it.dropped_at = min(it.dropped_at, now)
        has_missed &= not self.has_receipt
        is_clearing = self._is_clearing(now)
        if now >= self._credited_at + self._tick_ms // 2:
            self._add_credit(now)
            is_ignored = any(it.is_overdue for it in alive) and not is_clearing and not self._is_refused(now)
            self._ignored_ticks = self._ignored_ticks + 1 if is_ignored else 0

        for_refusals: Blame | None = "blocking" if self.busy.handle_tick(has_missed, is_clearing, now) else None
        for_misses = self._judge_misses(since_last_ms < self._tick_ms // 2, now) if counts else None
        return (for_refusals or for_misses) if for_misses in (None, "slow") else for_misses

    def _judge_misses(self, is_rush: bool, now: int) -> Blame | None:
        last_calls = [] if self._is_clearing(now) else self._last_calls(now)
        is_failing = any(it.misses > 1 and self._is_stuck(it) for it in last_calls)
        blame = self.patience.handle_tick(is_rush)
        if not is_rush and self.is_ignored_again and any(it.misses > 1 and it.is_alive(now) for it in self._waiting):
            blame = "swallowing"
        if not blame and not is_failing:
            return None
        # These are sent again, even if the client cannot move.
        for it in self._waiting:
            if it.misses > 1:
                it.take_back()
        # In a full world every door is late, and `Busy` judges it.
        if self.busy.is_full:
            return None
        if blame == "swallowing" and not self._is_refused(now):
            return blame
        return "slow" if self._barren_ticks < LULL_TICKS else "blocking"

    def _may_go(self, now: int) -> list[Waiting]:
        """The held actions that need not wait for room. While the world is proved full, those are the fresh ones."""
        held = [it for it in self._waiting if it.is_held(now)]
        # The backlog of a stall fills a few ticks, and is gone once it has been sent.
        if not self.busy.is_full or self._is_clearing(now):
            return held
        return [it for it in held if it.is_urgent or self._is_tried(it, now) or now < it.fresh_until]

    def _is_tried(self, waiting: Waiting, now: int) -> bool:
        return waiting.action == self._newest and now >= waiting.last_call_at

    def _find(self, action: int) -> Waiting | None:
        return next((it for it in self._waiting if it.action == action), None)

    def _last_calls(self, now: int) -> list[Waiting]:
        return [it for it in self._waiting if not self._is_shedding and it.last_call_at <= now and it.is_alive(now)]

    def _is_stuck(self, waiting: Waiting) -> bool:
        """A door that is merely full still delivers, and seldom refuses one action twice."""
        return self._barren_ticks > LULL_TICKS or waiting.refusals > 1

    def _is_clearing(self, now: int) -> bool:
        """After a stall every door has a backlog, and no other would do better."""
        return now < self._stalled_at + 2 * MEMORY_TICKS * self._tick_ms

    def _is_refused(self, now: int) -> bool:
        return now < self._refused_at + MEMORY_TICKS * self._tick_ms

    def _add_credit(self, now: int) -> None:
        self._credited_at, self._barren_ticks = now, self._barren_ticks + 1
        if not self._is_paused and self._rate < RATE_MAX:
            self._quiet_ticks += 1
            self._rate = min(self._rate + 2 * self._quiet_ticks**2, RATE_MAX)
        self._is_paused, self._credit = False, min(self._credit + self._rate, max(3 * self._rate, RATE_MAX))
        is_lull, may_go = now >= self._refused_at + LULL_TICKS * self._tick_ms, {it.action for it in self._may_go(now)}
        if count := sum(it.action in may_go and (is_lull or self._is_stuck(it)) for it in self._last_calls(now)):
            self._credit = max(self._credit, min(RATE_MAX, count * COPY))
