"""Exponential backoff, which good ticks undo. Each reason for a connection has its own, so none uses up another's."""

from dataclasses import dataclass

from .messages import LONG_AGO


@dataclass
class Backoff:
    free: int
    first_pause_ms: int
    doublings: int
    ticks_per_try: int
    # The good ticks that would undo all tries.
    owed_ticks: int = 0
    tried_at: int = LONG_AGO

    @property
    def level(self) -> int:
        """How often the pause has doubled. Negative while tries are free."""
        return (self.owed_ticks + self.ticks_per_try - 1) // self.ticks_per_try - self.free

    @property
    def ready_at(self) -> int:
        return LONG_AGO if self.level < 0 else self.tried_at + (self.first_pause_ms << self.level)

    def spend(self, now: int) -> None:
        most = (self.free + self.doublings) * self.ticks_per_try
        self.owed_ticks, self.tried_at = min(self.owed_ticks + self.ticks_per_try, most), now

    def rest(self, now: int) -> None:
        """Gives up the free tries, and begins the pause anew."""
        self.owed_ticks, self.tried_at = max(self.owed_ticks, self.free * self.ticks_per_try), now

    def handle_good_tick(self) -> None:
        self.owed_ticks = max(0, self.owed_ticks - 1)
