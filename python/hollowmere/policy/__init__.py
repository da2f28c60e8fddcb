"""When to connect, to whom, and when to send an action: the state machine of docs/reference/client-policy.md.

It mirrors crates/client/src/policy/, and must repeat the traces in vectors/policy.jsonl exactly.
"""

from .links import Links
from .messages import NEVER, TIMELY_MS, Input, Output, Settings
from .sender import Sender

__all__ = ["Input", "Output", "Policy", "Settings"]


class Policy:
    def __init__(self, settings: Settings, now: int) -> None:
        """Dials at the first timeout."""
        self._sender = Sender(settings.tick_ms)
        self._links = Links(settings, self._sender, now)

    def withdraw(self, action: int) -> bool:
        """Sends it no more, though it must still be settled. Returns whether a copy is on its way."""
        return self._sender.withdraw(action)

    def handle(self, event: Input, now: int) -> list[Output]:
        links = self._links
        # The first four come whether or not frames lie unread, so they must judge no witness.
        match event.type:
            case "act":
                if self._sender.add(event, links.own is not None and event.first_tick <= links.newest + 1, now):
                    links.submit(event.action)
            case "settled":
                self._sender.settle(event.action, event.is_expired, now)
            case "add":
                links.add(event.gateway)
            case "remove":
                links.choice.remove(event.gateway)
            case _:
                self._steer(event, now)
        outputs, links.outputs = links.outputs, []
        return outputs

    def wake_at(self, now: int) -> int:
        """When the next timeout is due, if the last input was at `now`."""
        return min(self._links.wake_at(now), NEVER)

    def is_silent(self, now: int) -> bool:
        return self._links.is_silent(now)

    def is_busy(self, now: int) -> bool:
        """Whether the own door has lately said `busy`, so that actions may be held back."""
        return self._sender.busy.is_recent(now)

    @property
    def own(self) -> int | None:
        """The own link, once it has answered."""
        return self._links.own.id if self._links.own else None

    @property
    def has_asked_around(self) -> bool:
        """Whether as many other witnesses as a halt calls for have had their turn since the newest tick."""
        return self._links.opinions + 1 >= min(len(self._links.choice.order), 4)

    @property
    def best_line(self) -> int | None:
        """The gateway in whose line the client has its best place."""
        return self._links.line.best

    def _steer(self, event: Input, now: int) -> None:
        links, sender = self._links, self._sender
        if event.type == "timeout":
            links.handle_age(event.age_ms, now)
        if event.type == "unhelpful":
            links.complain()
        if is_news := event.type == "tick" and event.tick > links.newest:
            has_receipt = sender.has_receipt
            sender.busy.handle_news(event.tick)
            blame = sender.handle_tick(links.handle_news(event, now), event.age_ms, event.receipts, now)
            if blame or (has_receipt and not links.is_moving(now)):
                links.set_blame(blame)
            if has_receipt:
                links.handle_receipt()
            if event.age_ms < TIMELY_MS:
                links.handle_timely(now)
        links.handle(event, is_news, now)
        if event.type == "full":
            sender.busy.handle_proof(event.tick)
        links.steer(now)
        has_joined, links.has_joined = links.has_joined, False
        if has_joined:
            sender.handle_move(links.left_for == "far")
        # A wary client leaves at the first `busy`, so it needs the proof before that.
        is_wary = has_joined and sender.is_wary and links.left_for != "far"
        # Not right after an answer, or a cheat could keep the client checking old proofs.
        is_due = (is_news or event.type == "refused") and sender.busy.is_recent(now)
        if (is_wary or is_due) and (after := sender.busy.wanted_after()) is not None:
            links.ask_full(after)
        if (has_joined or is_news) and links.own and not links.is_moving(now):
            for action in sender.release(links.newest, now):
                links.submit(action)
