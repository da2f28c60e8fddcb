"""The questions by which fates come without their ticks (docs/reference/protocol.md, "Fates without ticks").

They go to the own witness. A client that stands in line has none, or one that brings nothing. It opens a side link for
them, which says no hello and is no part of the policy.
"""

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


@dataclass
class Side:
    link: Link
    since_ms: int
    has_answered: bool = False


class Inquiry:
    def __init__(
        self,
        citizen: int,
        on_found: Callable[[Found], None],
        on_standing: Callable[[Standing], bool],
        dial: Callable[[str | None], Link | None],
    ) -> None:
        """`on_standing` says whether that was news. `dial` opens a side link, elsewhere than at the address given."""
        self.gaps = Gaps()
        self._citizen, self._on_found, self._on_standing, self._dial = citizen, on_found, on_standing, dial
        # The own link while it is being asked, and since when.
        self._searching: tuple[Link, int] | None = None
        # The last link that has sent a standing, and so takes searches.
        self._searcher: Link | None = None
        self._side: Side | None = None
        # Where a side link has last failed, since the client had a witness.
        self._failed_at: str | None = None
        # The last gateway that has said to wait since the last tick, and when that tick came.
        self.full_at: str | None = None
        self._tick_ms = 0
        self._due_ms: int | None = None
        self._lacks_fates = False

    def handle_joined(self) -> None:
        self._failed_at = self.full_at = None

    def handle_tick(self, now_ms: int) -> None:
        self.full_at, self._tick_ms = None, now_ms

    def steer(self, own: Link | None, lag: int, has_actions: bool, now_ms: int) -> bool:
        """The own witness claims `lag` ticks that it has not sent. Returns whether it is unhelpful."""
        is_behind = lag >= BEHIND_TICKS
        if self.full_at and now_ms >= self._tick_ms + PAUSE_MS and not is_behind:
            own = None
        lacks_fates = has_actions and (not own or is_behind)
        self._lacks_fates, question = lacks_fates, self.gaps.question()
        if side := self._side:
            if own or not lacks_fates or (side.has_answered and not question):
                self._close_side(has_failed=False)
            elif now_ms >= side.since_ms + (RECALL_MS_MAX if side.has_answered else PAUSE_MS):
                self._close_side(has_failed=True)
        link = self._side.link if self._side and self._side.has_answered else own
        if link and question and link is self._searcher:
            link.search(self._citizen, question.ticks, question.every_tick)
        elif link and question:
            link.recall(question.ticks[:1] if question.every_tick else question.ticks)

        if not (own and question):
            self._searching = None
        elif not self._searching or self._searching[0] is not own:
            self._searching = (own, now_ms)
        if lacks_fates or (self._searching and own is not self._searcher):
            self._inquire(own, now_ms)
        else:
            self._due_ms = None
        return bool(self._searching and now_ms >= self._searching[1] + RECALL_MS_MAX)

    def _inquire(self, own: Link | None, now_ms: int) -> None:
        if self._due_ms is None:
            self._due_ms = now_ms + FIRST_PAUSE_MS
        if self._side or now_ms < self._due_ms:
            return
        if link := own or self._dial(self._failed_at):
            self._due_ms, self._side = now_ms + PAUSE_MS, None if own else Side(link, now_ms)
            link.inquire(self._citizen)

    def handle_answer(self, link: Link, answer: Standing | list[Found]) -> None:
        if isinstance(answer, list):
            for found in answer:
                self.gaps.handle_answer(found.asked, found.tick, found.receipts)
                self._on_found(found)
            return
        self._searcher, is_news = link, self._lacks_fates and self._on_standing(answer)
        if self._side and self._side.link is link:
            self._side.has_answered = True
            # A gateway that stands still could answer for ever. In a halt all do, and the own witness is as good.
            if not is_news:
                self._failed_at, self.full_at = link.url, None

    def handle_side(self, link: Link, event: Event) -> None:
        if not self._side or self._side.link is not link or event in ("opened", "heard"):
            return
        if isinstance(event, Standing | list):
            self.handle_answer(link, event)
        else:
            self._close_side(has_failed=True)

    def _close_side(self, has_failed: bool) -> None:
        if side := self._side:
            self._side, self._failed_at = None, side.link.url if has_failed else self._failed_at
            side.link.task.cancel()
