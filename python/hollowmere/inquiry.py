"""The questions by which fates come without their ticks (docs/reference/protocol.md, "Fates without ticks").

They go to the own witness. A client that has none, or one that is late with them, also asks on a side link, which says
no hello and is no part of the policy. A gateway that is late there is replaced by the next.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from .gaps import Gaps
from .link import Event, Link
from .verifier import Found, Standing

# A witness that has not found a gap's receipts in this time is treated like one that swallows actions.
RECALL_MS_MAX = 10_000
# A stream that trails a full link is less far behind than this, and brings each fate by itself.
BEHIND_TICKS = 10
# Most streams catch up and most searches end within the first of these, and so cost no inquiry.
FIRST_PAUSE_MS, PAUSE_MS = 1000, 4000
# A gateway is late once it has owed a fresh standing, or the next stride of a search, for so long.
PATIENCE_MS, STRIDE_TICKS = 2500, 32
# An older standing is true, but leaves too little of a fate's time.
FRESH_TICKS = 5
# So many side links in a row are replaced in haste. If more fail, it is likely the world or our own line that is slow.
HASTY_MAX = 3


@dataclass
class Asked:
    link: Link
    # Whether it has sent a standing.
    takes_searches: bool = False
    # Since when it owes a fresh standing, the next stride of a search, and the end of all searches.
    standing_ms: float = math.inf
    stride_ms: float = math.inf
    searching_ms: float = math.inf


class Inquiry:
    def __init__(
        self,
        citizen: int,
        tick_ms: int,
        on_found: Callable[[Found], None],
        on_standing: Callable[[Standing], None],
        dial: Callable[[str | None], Link | None],
    ) -> None:
        """`dial` opens a side link, elsewhere than at the address given."""
        self.gaps, self._tick_ms = Gaps(), tick_ms
        self._citizen, self._on_found, self._on_standing, self._dial = citizen, on_found, on_standing, dial
        self._own: Asked | None = None
        self._side: Asked | None = None
        # Where a side link has last failed since the client had a witness, and how many have in a row.
        self._failed_at: str | None = None
        self._failures = 0
        # The last gateway that has said to wait since the last timely tick, and from when the stream counts as stuck.
        self.full_at: str | None = None
        self._stuck_ms = 0
        # When tick 0 would have come, by the monotonic clock and the quickest tick so far.
        self._origin_ms = math.inf
        # Of the next inquiry at the own witness, and of the next side link.
        self._due_ms = self._side_due_ms = math.inf
        self._lacks_fates = False

    def handle_joined(self, own: Link) -> None:
        self._own, self._failed_at, self._failures, self.full_at = Asked(own), None, 0, None

    def handle_tick(self, tick: int, now_ms: int) -> None:
        if self._lag(tick, now_ms) < BEHIND_TICKS:
            self.full_at, self._stuck_ms = None, now_ms + PAUSE_MS
        else:
            self._stuck_ms = now_ms

    def _lag(self, tick: int, now_ms: int) -> float:
        """By how many ticks one that comes now is behind the present, by our own count."""
        origin_ms = now_ms - tick * self._tick_ms
        # The millisecond is for a clock that runs fast.
        self._origin_ms = min(origin_ms, self._origin_ms + 1)
        return (origin_ms - self._origin_ms) / self._tick_ms

    def steer(self, has_own: bool, lag: int, is_waiting: bool, now_ms: int) -> bool:
        """The own witness claims `lag` ticks that it has not sent. Returns whether it is unhelpful."""
        is_behind = lag >= BEHIND_TICKS
        is_stuck = self.full_at and now_ms >= self._stuck_ms and not is_behind
        own = self._own if has_own and not is_stuck else None
        self._lacks_fates = is_waiting and (not own or is_behind)
        self._ask_own(own, now_ms)
        self._ask_aside(own, now_ms)
        return bool(own and now_ms >= own.searching_ms + RECALL_MS_MAX)

    def _ask_own(self, own: Asked | None, now_ms: int) -> None:
        is_slow = own and self._search(own, now_ms) and not own.takes_searches
        if not is_slow and not self._lacks_fates:
            self._due_ms = math.inf
        elif self._due_ms == math.inf:
            self._due_ms = now_ms + FIRST_PAUSE_MS
        elif own and now_ms >= self._due_ms:
            self._due_ms, own.standing_ms = now_ms + PAUSE_MS, min(own.standing_ms, now_ms)
            own.link.inquire(self._citizen)
        if own and not self._lacks_fates:
            own.standing_ms = math.inf

    def _ask_aside(self, own: Asked | None, now_ms: int) -> None:
        is_sought = self.gaps.question() is not None
        is_alone = not own or now_ms >= min(own.standing_ms, own.stride_ms) + PATIENCE_MS
        is_wanted = is_alone and (is_sought or self._lacks_fates)
        if side := self._side:
            patience_ms = PATIENCE_MS if self._failures < HASTY_MAX else RECALL_MS_MAX
            if side.takes_searches and not is_sought:
                self._close_side(has_failed=side.standing_ms < math.inf)
            elif not is_wanted:
                self._close_side(has_failed=False)
            elif now_ms >= (side.stride_ms + patience_ms if side.takes_searches else side.standing_ms + PAUSE_MS):
                self._close_side(has_failed=True)
            elif side.takes_searches:
                self._search(side, now_ms)
        if not is_wanted:
            self._side_due_ms = math.inf
        elif self._side_due_ms == math.inf:
            self._side_due_ms = now_ms + (0 if own else FIRST_PAUSE_MS)
        if not self._side and now_ms >= self._side_due_ms and (link := self._dial(self._failed_at)):
            self._side, self._side_due_ms = Asked(link, standing_ms=now_ms), now_ms + PAUSE_MS
            link.inquire(self._citizen)

    def _search(self, asked: Asked, now_ms: int) -> bool:
        """Asks the next question, unless the link owes an answer. Returns whether there is one."""
        if not (question := self.gaps.question()):
            asked.stride_ms = asked.searching_ms = math.inf
            return False
        asked.stride_ms, asked.searching_ms = min(asked.stride_ms, now_ms), min(asked.searching_ms, now_ms)
        if asked.takes_searches:
            asked.link.search(self._citizen, question.ticks, question.every_tick)
        else:
            asked.link.recall(question.ticks[:1] if question.every_tick else question.ticks)
        return True

    def handle_answer(self, link: Link, answer: Standing | list[Found], now_ms: int) -> None:
        asked = next((it for it in (self._own, self._side) if it and it.link is link), Asked(link))
        if isinstance(answer, list):
            for found in answer:
                if found.tick - found.tick % STRIDE_TICKS >= found.asked.start:
                    asked.stride_ms = math.inf
                self.gaps.handle_answer(found.asked, found.tick, found.receipts)
                self._on_found(found)
            return
        asked.takes_searches = True
        if self._lag(answer.tick, now_ms) < FRESH_TICKS:
            asked.standing_ms = math.inf
        if self._lacks_fates:
            self._on_standing(answer)

    def handle_side(self, link: Link, event: Event, now_ms: int) -> None:
        if not self._side or self._side.link is not link or event in ("opened", "heard"):
            return
        if isinstance(event, Standing | list):
            self.handle_answer(link, event, now_ms)
        else:
            self._close_side(has_failed=True)

    def _close_side(self, has_failed: bool) -> None:
        if not (side := self._side):
            return
        self._side, self._failures = None, self._failures + 1 if has_failed else 0
        side.link.task.cancel()
        if has_failed:
            self._failed_at = side.link.url
            if self._failures <= HASTY_MAX:
                self._side_due_ms = 0
            else:
                # In a halt all gateways stand still, and the own witness is as good as any.
                self.full_at = None
