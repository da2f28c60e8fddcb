"""When the verb of an expired action may be signed anew. It must never follow a later call that it could undo."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Literal

from . import layouts

State = Literal["unsigned", "out", "expired"]
# The only verb of recovery that adds a key.
CLAIM_RECOVERY = layouts.RECOVERY_PREFIX + bytes([6])


class Call:
    def __init__(self, verb: bytes) -> None:
        is_of_guardians = verb.startswith(layouts.RECOVERY_PREFIX) and verb != CLAIM_RECOVERY
        self.adds = verb[:1] in (layouts.AddKey.tag, layouts.ReplaceKey.tag) and not is_of_guardians
        self.revokes = verb[:1] in (layouts.RevokeKey.tag, layouts.ReplaceKey.tag)
        self.changes_keys = self.adds or self.revokes
        self.is_urgent = self.changes_keys or is_of_guardians
        # Of its newest action. One that is `out` has applied or may yet.
        self.state: State = "unsigned"
        # A join is its caller's to repeat.
        self.may_repeat = verb[:1] != layouts.Join.tag

    def may_undo(self, later: "Call") -> bool:
        """A revocation undoes only the adding of a key."""
        return not self.revokes or later.adds


class Calls:
    """The calls of `act` that have not returned, oldest first."""

    def __init__(self, wake: Callable[[], None]) -> None:
        """`wake` is called when it may have become a call's turn."""
        self._open, self._wake = list[Call](), wake

    @contextmanager
    def open(self, call: Call) -> Iterator[None]:
        # Changes of keys that could undo each other are never sent again together, so none of them waits for another.
        for it in self._open:
            it.may_repeat &= not (it.changes_keys and call.changes_keys and it.may_undo(call))
        self._open.append(call)
        try:
            yield
        finally:
            for it in self._open[: self._open.index(call)]:
                it.may_repeat &= not (call.state == "out" and it.may_undo(call))
            self._open.remove(call)
            self._wake_expired()

    def note(self, call: Call, state: State) -> None:
        call.state = state
        self._wake_expired()

    def is_turn_of(self, call: Call) -> bool:
        """When no later action is out, and each earlier one that expired has had its turn. A thief waits for none."""
        own = self._open.index(call)
        is_held = any(it.state == ("expired" if place < own else "out") for place, it in enumerate(self._open))
        return call.revokes or not is_held

    def _wake_expired(self) -> None:
        if any(it.state == "expired" for it in self._open):
            self._wake()
