"""The ticks that one reader has yet to take. No I/O."""

from collections import deque
from dataclasses import replace

from .verifier import Tick

# A tick's view can take megabytes.
WHOLE_TICKS_MAX = 64


class Backlog:
    """Of older ticks it keeps those with receipts, and without their surroundings."""

    def __init__(self) -> None:
        self._old, self._recent = deque[Tick](), deque[Tick]()

    def push(self, tick: Tick) -> None:
        self._recent.append(tick)
        if len(self._recent) > WHOLE_TICKS_MAX and (oldest := self._recent.popleft()).receipts:
            self._old.append(replace(oldest, view=None, named={}))

    def pop(self) -> Tick | None:
        return ticks.popleft() if (ticks := self._old or self._recent) else None
