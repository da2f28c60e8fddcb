"""The places that a client holds in the lines of full gateways."""

from dataclasses import dataclass

from .messages import LONG_AGO, NEVER, clamp

FIRST_LOOKS = 3
# Until the second place is taken. Each further one takes twice as long.
LOOK_MS = 20_000
PLACES_MAX = 6
RETURN_MS_MIN, RETURN_MS_MAX = 2000, 60_000
# A return that gets no answer is repeated after this long, and so often.
RETRY_MS, RETURNS_MAX = 3000, 3
# A gateway keeps a turn for 5 s beyond the time that it named. The calls that come before a return share this much.
DELAY_MS_MAX = 4000


@dataclass
class Place:
    gateway: int
    # `NEVER` at a new gateway that has named no place yet.
    ahead: int
    return_ms: int
    return_at: int
    returns: int = 0


class Line:
    def __init__(self) -> None:
        self._places: list[Place] = []
        self._looks = self._looked_at = self._called_at = 0

    @property
    def best(self) -> int | None:
        named = [it for it in self._places if it.ahead < NEVER]
        return min(named, key=lambda it: it.ahead).gateway if named else None

    def has(self, gateway: int) -> bool:
        return any(it.gateway == gateway for it in self._places)

    def handle_wait(self, gateway: int, ahead: int, return_ms: int, now: int) -> None:
        return_ms = clamp(return_ms, RETURN_MS_MIN, RETURN_MS_MAX)
        place = Place(gateway, ahead, return_ms, now + return_ms)
        self._places = [*(it for it in self._places if it.gateway != gateway), place]
        if self._looks < FIRST_LOOKS:
            self._places = [it for it in self._places if it.gateway == self.best]

    def handle_not_ready(self, gateway: int, now: int) -> None:
        """A gateway that is not ready keeps its line."""
        for it in self._places:
            if it.gateway == gateway:
                it.return_at, it.returns = now + it.return_ms, 0

    def handle_new(self, gateway: int) -> None:
        """A new seat is the likeliest to have room, so a waiter asks there until it opens."""
        if not self._places:
            return
        self._places = [it for it in self._places if it.gateway != gateway]
        if len(self._places) >= PLACES_MAX:
            self._places.remove(max(self._places, key=lambda it: it.ahead))
        self._places.append(Place(gateway, NEVER, LOOK_MS, LONG_AGO))

    @property
    def due_at(self) -> int | None:
        """When to dial next. None if the client is in no line."""
        if not self._places:
            return None
        count = max(1, sum(it.ahead < NEVER for it in self._places))
        later_at = NEVER if count >= PLACES_MAX else self._looked_at + (LOOK_MS << (count - 1))
        return min(LONG_AGO if self._looks + 1 < FIRST_LOOKS else later_at, *(it.return_at for it in self._places))

    @property
    def urgent_at(self) -> int:
        """When a call that is still unanswered must give way, lest a turn lapse at a gateway that answers."""
        named = [it for it in self._places if it.ahead < NEVER]
        return_at = min((it.return_at for it in named if not it.returns), default=NEVER)
        return max(return_at, self._called_at + DELAY_MS_MAX // max(1, len(named)))

    def take_turn(self, now: int) -> int | None:
        """The gateway to return to now, or None for a look at one more."""
        self._places = [it for it in self._places if it.returns < RETURNS_MAX or now < it.return_at]
        self._called_at = now
        # A turn lapses, so new seats and silent gateways wait for it.
        for it in sorted(self._places, key=lambda it: (it.ahead == NEVER, it.returns, it.return_at)):
            if it.return_at <= now:
                it.return_at, it.returns = now + RETRY_MS, it.returns + 1
                return it.gateway
        self._looks, self._looked_at = self._looks + 1, now
        return None
