"""Which witness to try next: after trouble, or in the search for a near one."""

from .messages import LONG_AGO, NEVER

# No search can gain more than this on a witness that is so near.
NEAR_MS = 60
# Beyond this a near witness would take 100 ms off each wait, which is worth a search and a move.
FAR_MS = 160
# Round trips that differ by no more than this count as equal.
MARGIN_MS = 30
# So many are measured, and so many more probes may return to the best of those.
PROBES_MAX, SECOND_LOOKS = 8, 2
# The search rests for this many timely ticks after the first departure, and at most 512 times as long.
REST_TICKS, DOUBLINGS_MAX = 8, 9
# So many gateways are tried in a row without a wait, so their order hardly matters.
FREE_TRIES_MAX = 8


class Choice:
    def __init__(self, order: list[int]) -> None:
        # The one that has waited longest for its turn comes first.
        self.order = list(order)
        self.liars, self._left = set[int](), set[int]()
        # Those that were added, and have not yet been the client's own.
        self.newcomers = set[int]()
        # Of those that were measured. NEVER for one that gave no answer, or did not keep up.
        self.round_trips_ms: dict[int, int] = {}
        self._probes = self._departures = self._rest_ticks = 0
        # Whether the last probe went to a gateway that had been measured before.
        self._is_second_look = False
        # Whether the next try goes by nearness. Only one in a row does.
        self._prefers_near = False

    def add(self, gateway: int, luck: int) -> None:
        """Newcomers come by seat, and neighbours may fail together. So in a long order, `luck` gives each its turn."""
        if gateway not in self.order:
            count = len(self.order)
            lot = (512 * (luck + 1) + count) ** 2 % 65_521
            self.order.insert(count if count < FREE_TRIES_MAX else 1 + lot % count, gateway)
        self.newcomers.add(gateway)
        self.liars.discard(gateway)
        self._left.discard(gateway)
        self.round_trips_ms.pop(gateway, None)

    def remove(self, gateway: int) -> None:
        self.order = [other for other in self.order if other != gateway]

    def next(self, own: int | None) -> int:
        """The nearest that is known, and then each in turn. A liar comes last, and after it only the own one."""
        near = self._nearest(own) if self._prefers_near else []
        chosen = near[0] if near else min(self.order, key=lambda it: (it == own, it in self.liars))
        self._prefers_near = False
        self.send_back(chosen)
        return chosen

    def worth_probing(self, own: int, own_ms: int) -> int | None:
        """If the own gateway is far: one that is known to be near, or the next unmeasured, or at last the nearest."""
        if own_ms <= FAR_MS or self._probes >= PROBES_MAX + SECOND_LOOKS:
            return None

        def within(ms: int) -> list[int]:
            return [it for it in self._nearest(own)[:1] if self._round_trip_ms(it) <= ms]

        others = self._others(own) if self._probes < PROBES_MAX else []
        found = within(NEAR_MS) or [it for it in others if it not in self.round_trips_ms] or within(own_ms - NEAR_MS)
        return found[0] if found else None

    def wanted_ms(self, own_ms: int) -> int:
        """The longest round trip for which the last probe is worth a move."""
        if own_ms <= FAR_MS:
            return LONG_AGO
        return own_ms - NEAR_MS if self._is_second_look else NEAR_MS

    def send_back(self, gateway: int) -> None:
        self.order.sort(key=lambda other: other == gateway)

    def handle_not_ready(self, gateway: int) -> None:
        """Newcomers serve nobody before their switch, so after one that is not ready all others come first."""
        if gateway in self.newcomers:
            self.order.sort(key=lambda it: it in self.newcomers)

    def bring_forward(self, gateway: int) -> None:
        self.order.sort(key=lambda other: other != gateway)
        self._prefers_near = False

    def handle_probe(self, gateway: int) -> None:
        """A gateway is passed over until it has answered its probe."""
        self._is_second_look = gateway in self.round_trips_ms
        self.round_trips_ms[gateway] = NEVER
        self._probes += 1

    def handle_departure(self, gateway: int) -> None:
        """The client has left its own gateway because of trouble."""
        self._left.add(gateway)
        # Only the probes count whose results are still of use.
        self._probes = min(sum(self._round_trip_ms(it) < NEVER for it in self._others(None)), PROBES_MAX)
        self._rest_ticks = REST_TICKS << self._departures
        self._departures = min(self._departures + 1, DOUBLINGS_MAX)

    @property
    def has_departed(self) -> bool:
        return self._departures > 0

    def handle_timely_tick(self) -> bool:
        """Returns whether the search may go on."""
        self._rest_ticks = max(0, self._rest_ticks - 1)
        self._prefers_near = self._rest_ticks == 0
        return self._prefers_near

    def _round_trip_ms(self, gateway: int) -> int:
        return self.round_trips_ms.get(gateway, NEVER)

    def _nearest(self, own: int | None) -> list[int]:
        """In turn, those that are about as near as the nearest."""
        known = [it for it in self._others(own) if self._round_trip_ms(it) < NEVER]
        least_ms = min(map(self._round_trip_ms, known), default=0)
        return [it for it in known if self._round_trip_ms(it) <= least_ms + MARGIN_MS]

    def _others(self, own: int | None) -> list[int]:
        return [it for it in self.order if it != own and it not in self.liars and it not in self._left]
