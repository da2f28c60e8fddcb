"""A client's connections. The policy says when to connect, to whom, and when to send an action."""

import asyncio
import random
import time
from collections.abc import Callable
from functools import partial

from . import layouts
from .actions import LIFE_TICKS
from .doors import REFUSALS, Answers
from .gateways import Gateways, Unreachable
from .inquiry import Inquiry
from .layouts import Action, Follow, Fullness, Name, Refusal, Status, Wait, read_record
from .link import Event, Link
from .policy import Input, Output, Policy, Settings
from .verifier import Clock, Found, Standing, Tick


def is_bare(tick: Tick, follow: Follow) -> bool:
    """Whether the tick lacks surroundings that it could have."""
    if tick.view or isinstance(follow, layouts.FollowTicks):
        return False
    entity, _ = read_record(tick.record or b"")
    return tick.record is None or bool(entity and entity.area)


class Stream:
    def __init__(
        self,
        gateways: Gateways,
        follow: Follow,
        first_url: str | None,
        on_tick: Callable[[Tick], None],
        on_found: Callable[[Found], None],
        on_standing: Callable[[Standing], None],
        on_error: Callable[[BaseException], None],
    ) -> None:
        """`on_tick` is given each tick that is newer than the last, and may refuse it by raising `Doubt`."""
        self._gateways, self._follow, self._on_tick, self._on_error = gateways, follow, on_tick, on_error
        citizen = follow.citizen if isinstance(follow, layouts.FollowCitizen) else 0
        self._inquiry = Inquiry(citizen, gateways.founding.record.tick_ms, on_found, on_standing, self._dial_side)
        # Witnesses are asked about these, and `on_found` is given each answer.
        self.gaps = self._inquiry.gaps
        # So many fates wait for a record that shows them.
        self.held = 0
        # Of each link, by its last status.
        self._newest: dict[int, int] = {}
        self.clock, self.has_withheld, self.was_put_in_line = Clock(), asyncio.Event(), asyncio.Event()
        # The witness that has last said to wait.
        self.line_url = ""
        # Of each witness that was sent an action.
        self.answers: Answers = {}
        self._last: Tick | None = None
        # The last tick of a stream whose place this one takes over. A hello that resumes need not wait again.
        self.earlier: int | None = None
        # The policy knows a gateway by its place in this list, and may dial those in the set.
        self._urls = sorted(gateways.all(), key=lambda url: url != first_url)
        self._usable = set(self._urls)
        self._links: dict[int, Link] = {}
        self._names: list[Name] = []
        self._places: dict[int, Wait] = {}
        # By their sequence numbers, those that have no fate yet.
        self._actions: dict[int, Action] = {}
        order, luck = list(range(len(self._urls))), int(1000 * random.random())
        self._policy = Policy(Settings(gateways.founding.record.tick_ms, order, False, luck), _now_ms())
        self._is_closed = False
        self.tasks = {asyncio.create_task(self._keep_steering())}

    @property
    def own(self) -> Link | None:
        """The link in use, once it has answered."""
        return self._links.get(self._policy.own or 0)

    @property
    def is_busy(self) -> bool:
        return self._policy.is_busy(_now_ms())

    @property
    def place_in_line(self) -> Wait | None:
        return None if self._policy.best_line is None else self._places[self._policy.best_line]

    def submit(self, action: Action, is_urgent: bool, life_s: float, reached: int) -> None:
        """Sends it, again and to other witnesses if need be. The world is known to have `reached` that tick."""
        number, first_tick = action.body.sequence, action.body.expiry - LIFE_TICKS
        self._actions[number], life_ms = action, max(0, int(1000 * life_s))
        first_tick = 0 if first_tick <= reached + 1 else first_tick
        self._tell(Input("act", action=number, is_urgent=is_urgent, life_ms=life_ms, first_tick=first_tick))

    def withdraw(self, action: Action) -> bool:
        """Sends it no more. Returns whether a copy is on its way."""
        return self._policy.withdraw(action.body.sequence)

    def settle(self, action: Action, is_expired: bool) -> None:
        self._tell(Input("settled", action=action.body.sequence, is_expired=is_expired))
        del self._actions[action.body.sequence]
        self.gaps.forget(action)

    def name(self, names: list[Name]) -> None:
        if names != self._names:
            self._names = names
            for link in self._links.values():
                link.name(names)

    def close(self) -> None:
        self._is_closed, self._links = True, {}
        for task in self.tasks:
            task.cancel()

    def steer(self) -> None:
        self._follow_gateways()
        self._tell(Input("timeout", age_ms=self._age_ms(self._last) if self._last else 0))
        self._ask_about_fates()

    def _ask_about_fates(self) -> None:
        lag = self._newest.get(self._policy.own or 0, 0) - self._last.number if self._last else 0
        lag = 0 if self._policy.is_silent(_now_ms()) else lag
        is_waiting = bool(self._actions or self.held)
        if not self._is_closed and self._inquiry.steer(bool(self.own), lag, is_waiting, _now_ms()):
            self._tell(Input("unhelpful"))

    def _dial_side(self, failed_at: str | None) -> Link | None:
        """First where the client has its place. After a failure, or a late witness, at the next of all gateways."""
        full_at = self._inquiry.full_at if self._policy.best_line is None else self._urls[self._policy.best_line]
        place = full_at or (self.own and self.own.url)
        if not place or not self._usable:
            return None
        first = self._urls.index(failed_at or place) + bool(failed_at or not full_at)
        url = next(url for url in self._urls[first:] + self._urls if url in self._usable)

        def handle(event: Event) -> None:
            if event == "lost":
                self._report_end(link)
            self._inquiry.handle_side(link, event, _now_ms())
            self._ask_about_fates()

        return (link := self._dial(url, handle))

    def _dial(self, url: str, handle: Callable[[Event], None]) -> Link:
        link = Link(self._gateways, url, handle)
        self.tasks.add(link.task)
        link.task.add_done_callback(self.tasks.discard)
        return link

    def _report_end(self, link: Link) -> None:
        if not link.task.cancelled() and (error := link.task.exception()):
            self._on_error(error)

    def _age_ms(self, tick: Tick) -> int:
        return max(0, int(1000 * self._gateways.founding.age_s(tick.number)))

    async def _keep_steering(self) -> None:
        while True:
            self.steer()
            await asyncio.sleep(0.1)

    def _follow_gateways(self) -> None:
        """Hand-overs bring new addresses, and a liar is dropped for all of the world's clients."""
        before, urls = self._usable, self._gateways.all()
        self._usable = set(urls)
        self._urls += [url for url in urls if url not in before and url not in self._urls]
        for gateway, url in enumerate(self._urls):
            if (url in before) != (url in self._usable):
                self._tell(Input("remove" if url in before else "add", gateway=gateway))
        if not urls and not self._links:
            self._on_error(Unreachable("every witness has lied"))

    def _handle(self, number: int, event: Event) -> None:
        if not (link := self._links.get(number)):
            return
        match event:
            case Tick():
                if not self._last or event.number > self._last.number:
                    self._on_tick(event)
                    self._last = event
                    self._inquiry.handle_tick(event.number, _now_ms())
                age_ms, lacks, receipts = self._age_ms(event), is_bare(event, self._follow), len(event.receipts)
                self._tell(Input("tick", number, tick=event.number, age_ms=age_ms, is_bare=lacks, receipts=receipts))
            case Standing() | list():
                if link is self.own or isinstance(event, list):
                    self._inquiry.handle_answer(link, event, _now_ms())
                self._tell(Input("heard", number))
                self._ask_about_fates()
            case Status(newest):
                self._newest[number] = newest
                self._tell(Input("status", number, newest=newest))
            case Refusal():
                if event.reason in REFUSALS and link is self.own:
                    self.answers[link.url] = event.reason
                action = next((key for key, it in self._actions.items() if it.body.id == event.action), -1)
                self._tell(Input("refused", number, action=action, reason=event.reason))
            case Fullness():
                self._tell(Input("full", number, tick=event.tick))
            case Wait():
                self.line_url, self._inquiry.full_at, self.earlier = link.url, link.url, None
                self.was_put_in_line.set()
                self._places[self._urls.index(link.url)] = event
                self._tell(Input("wait", number, ahead=event.ahead, return_ms=event.return_ms))
            case "lost":
                if link.has_withheld:
                    self.has_withheld.set()
                self._report_end(link)
                self._follow_gateways()
                self._tell(Input("lost", number))
            case _:
                self._tell(Input(event, number))

    def _tell(self, event: Input) -> None:
        for output in [] if self._is_closed else self._policy.handle(event, _now_ms()):
            self._carry_out(output)

    def _carry_out(self, output: Output) -> None:
        match output.type:
            case "dial":
                self._links[output.link] = self._dial(self._urls[output.gateway], partial(self._handle, output.link))
            case "hello":
                link = self._links[output.link]
                link.greet(self._follow, self._last, self.clock, output.spare_ticks, self._names, self.earlier)
            case "joined" if self.own:
                self._inquiry.handle_joined(self.own)
            case "ping":
                self._links[output.link].ping()
            case "ask_full":
                self._links[output.link].ask_full(output.after)
            case "submit":
                if (link := self._links[output.link]) is self.own:
                    self.answers.setdefault(link.url, None)
                link.submit(self._actions[output.action])
            case "close":
                self._newest.pop(output.link, None)
                self._links.pop(output.link).task.cancel()


def _now_ms() -> int:
    return int(time.monotonic() * 1000)
