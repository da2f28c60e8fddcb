"""Adds the game to a client: typed verbs and outcomes, the things in sight, and the way round obstacles."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from ..actions import Fate
from ..arguments import passes
from ..borsh import Lie, decode
from ..client import Client
from .land import Land, distance, walk_position
from .layouts import (
    Citizen,
    Claim,
    Creature,
    Equip,
    Failed,
    Finish,
    Move,
    OpenOffer,
    Outcome,
    Plot,
    Resource,
    Sight,
    Swap,
    Tile,
    Verb,
    Walker,
    read,
)
from .tables import ITEMS, QUESTS

# The greatest distance at which a citizen can act on a thing.
REACH = 8


class Rejected(Exception):
    """The action never applied. This is proved and final, so the verb is safe to send again."""

    def __init__(self, fate: Fate) -> None:
        super().__init__(f"the action was {fate.kind} in tick {fate.tick}")
        self.fate = fate

    def __reduce__(self) -> tuple[type["Rejected"], tuple[Fate], dict[str, object]]:
        """Otherwise `pickle` would give the message to `__init__`, and a worker's error would hang its pool."""
        return type(self), (self.fate,), self.__dict__


class Outdated(Exception):
    """A certified tick holds bytes that this library cannot read, so the world's rules are newer than it."""


class Thing(NamedTuple):
    id: int
    at: Tile
    sight: Walker | Resource | Creature | Plot


class Bot:
    def __init__(self, client: Client) -> None:
        """`client` is what `World.join` or `World.rejoin` returned."""
        if (game := client.founding.record.game) != "hollowmere":
            raise ValueError(f"that world plays the game {game!r}, and a Bot knows only Hollowmere")
        world = client.founding.record.world
        self.client, self.land = client, Land(world.seed, world.areas_per_side)
        # By their bytes, those of the last look. Decoding a large crowd anew would take most of a tick.
        self._decoded: dict[bytes, Sight] = {}

    @property
    def now(self) -> int:
        """The number of the newest verified tick."""
        return self.client.tick.number

    @property
    def me(self) -> Citizen:
        """The citizen's record as last proved."""
        with _certified():
            me = read(self.client.record)
        if not isinstance(me, Citizen):
            raise LookupError("the citizen is not in the world")
        return me

    @property
    def position(self) -> Tile:
        return walk_position(self.me.walk, self.now)

    def sights(self) -> list[tuple[int, Sight]]:
        """All that is in the 3 x 3 areas around, each with its entity's id. A tick from history shows nothing."""
        view = self.client.tick.view
        scenes = view.scenes.values() if view else ()
        known, self._decoded, sights = self._decoded, {}, list[tuple[int, Sight]]()
        with _certified():
            for scene in scenes:
                for entity, _, data, _ in scene.values():
                    sight = known.get(data) or decode(Sight, data)
                    sights.append((entity, sight))
                    # An offer has lists, which a caller could edit.
                    if not isinstance(sight, OpenOffer):
                        self._decoded[data] = sight
        return sights

    def things(self) -> Iterator[Thing]:
        return self._things(lambda _: True)

    def nearest(self, test: Callable[[Sight], object]) -> Thing | None:
        here = self.position
        return min(self._things(test), key=lambda thing: distance(here, thing.at), default=None)

    def _things(self, test: Callable[[Sight], object]) -> Iterator[Thing]:
        now = self.now
        for entity, sight in self.sights():
            if isinstance(sight, (Walker, Creature, Resource, Plot)) and passes(test(sight)):
                match sight:
                    case Walker():
                        yield Thing(entity, walk_position(sight, now), sight)
                    case Creature():
                        yield Thing(entity, self.land.creature_position(sight, entity, now), sight)
                    case _:
                        yield Thing(entity, sight.tile, sight)

    async def act(self, verb: Verb) -> Outcome:
        """An action that fails in the game gives `Failed`. One that never applied raises `Rejected`."""
        fate = await self.client.act(verb.encode())
        if fate.kind != "applied":
            raise Rejected(fate)
        # A tick from history shows nothing to act on next. A view may not come for as long as the link is full.
        await self.client.until(lambda tick: tick.record is not None or tick.number < fate.tick)
        with _certified():
            outcome: Outcome = decode(Outcome, fate.outcome)
        return outcome

    async def act_as_seen(self, verb: Verb) -> Outcome:
        """As `act`, but `Claim` and `Equip` apply only to the quest or the piece that `me` shows.

        A world whose rules are too old for that gets the plain verb, one action later.
        """
        if (exact := as_seen(verb, self.me)) and (outcome := await self.act(exact)) != Failed("malformed"):
            return outcome
        return await self.act(verb)

    async def walk_to(self, goal: Tile, within: int = 0) -> bool:
        """Walks round obstacles until the goal is `within` so many tiles. False if there is no such way.

        Raises `Rejected` if the bot's key was revoked.
        """
        while distance(self.position, goal) > within:
            if not (leg := self.land.next_leg(self.position, goal)):
                return False
            try:
                await self.act(Move(leg))
            except Rejected:
                if not self.client.has_live_key:
                    raise
                # A move that expired, as in a halt, says nothing of the way.
                continue
            await self.client.until(
                lambda _: self.position == self.me.walk.to or distance(self.position, goal) <= within
            )
        return True


def as_seen(verb: Verb, me: Citizen) -> Finish | Swap | None:
    """The same wish, naming the quest or the worn piece that `me` shows. None if the verb leaves nothing unnamed."""
    if isinstance(verb, Claim) and me.career.quest < len(QUESTS):
        return Finish(list(QUESTS)[me.career.quest])
    if isinstance(verb, Equip) and (gear := ITEMS[verb.good]["gear"]):
        worn = getattr(me.career.gear, gear["slot"])
        return Swap(verb.good, worn.good if worn else None)
    return None


@contextmanager
def _certified() -> Iterator[None]:
    try:
        yield
    except Lie as lie:
        raise Outdated(str(lie)) from None
