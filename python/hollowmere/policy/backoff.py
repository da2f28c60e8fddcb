"""Exponential backoff, which good ticks undo.

Each call says how many tries are `free` of any pause, so that one count can serve reasons of different weight.
"""

from dataclasses import dataclass

from .messages import LONG_AGO


@dataclass
class Backoff:
    first_pause_ms: int
    doublings: int
    ticks_per_try: int
    # The good ticks that would undo all tries.
    owed_ticks: int = 0
    tried_at: int = LONG_AGO

    def level(self, free: int) -> int:
        """How often the pause has doubled. Negative while tries are free."""
        return min((self.owed_ticks + self.ticks_per_try - 1) // self.ticks_per_try - free, self.doublings)

    def ready_at(self, free: int) -> int:
        return LONG_AGO if self.level(free) < 0 else self.tried_at + (self.first_pause_ms << self.level(free))

    def spend(self, free: int, now: int) -> None:
        """The count stops at the longest pause, so a light reason leaves a weightier one its free tries."""
        most = (free + self.doublings) * self.ticks_per_try
        self.owed_ticks, self.tried_at = max(self.owed_ticks, min(self.owed_ticks + self.ticks_per_try, most)), now

    def rest(self, free: int, now: int) -> None:
        """Gives up the free tries, and begins the pause anew."""
        self.owed_ticks, self.tried_at = max(self.owed_ticks, free * self.ticks_per_try), now

    def refund(self) -> None:
        self.owed_ticks = max(0, self.owed_ticks - self.ticks_per_try)

    def handle_good_tick(self) -> None:
        self.owed_ticks = max(0, self.owed_ticks - 1)
