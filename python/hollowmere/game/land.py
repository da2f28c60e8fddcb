"""The ground, and where everything on it is at a given tick (docs/reference/rules.md, "The world")."""

from typing import Literal

from .layouts import Creature, Resource, Tile, Walk
from .tables import CREATURES, RESOURCES

AREA_TILES = 32
LEG_TILES_MAX = 24
# A way is sought as far around the walker as it can ever see.
SEARCH_TILES = 2 * AREA_TILES
STEPS = (1, 0), (-1, 0), (0, 1), (0, -1), (1, 1), (1, -1), (-1, 1), (-1, -1)
MASK = 0xFFFFFFFF


def distance(one: Tile, other: Tile) -> int:
    return max(abs(one.x - other.x), abs(one.y - other.y))


def walk_position(walk: Walk, now: int) -> Tile:
    return _towards(Tile(walk.to.x + walk.from_dx, walk.to.y + walk.from_dy), walk.to, 2 * max(0, now - walk.started))


def stock(resource: Resource, now: int) -> int:
    row = RESOURCES[resource.kind]
    return max(0, int(row["stock_max"] + min(0, now - resource.full_at) // row["regrowth_ticks"]))


def creature_health(creature: Creature, now: int) -> int:
    """0 while it is slain."""
    row = CREATURES[creature.kind]
    left: int = row["health_max"] - creature.wounds
    return left if now - creature.struck_at < (50 if left else row["respawn_ticks"]) else left + creature.wounds


class Land:
    def __init__(self, seed: int, areas_per_side: int) -> None:
        self._seed, self._tiles_per_side = (seed ^ seed >> 32) & MASK, AREA_TILES * areas_per_side

    def terrain(self, tile: Tile) -> Literal["grass", "road", "water", "boulder"]:
        x, y = tile.x, tile.y
        if min(x, y) < 0 or max(x, y) >= self._tiles_per_side:
            return "water"
        if 16 in (x % AREA_TILES, y % AREA_TILES):
            return "road"
        pond = _hash(self._seed ^ MASK, x >> 4, y >> 4)
        dx, dy = x % 16 - (pond >> 1 & 7) - 4, y % 16 - (pond >> 4 & 7) - 4
        if pond & 1 == 0 and dx * dx + dy * dy <= (pond >> 7 & 7) + 5:
            return "water"
        return "boulder" if _hash(self._seed, x, y) & 31 == 0 else "grass"

    def is_open(self, tile: Tile) -> bool:
        return self.terrain(tile) in ("grass", "road")

    def walk_end(self, start: Tile, goal: Tile, steps_max: int = LEG_TILES_MAX) -> Tile:
        """Where one move from `start` ends."""
        for steps in range(steps_max):
            if not self.is_open(_towards(start, goal, steps + 1)):
                return _towards(start, goal, steps)
        return _towards(start, goal, steps_max)

    def creature_position(self, creature: Creature, entity: int, now: int) -> Tile:
        time, den = (now + entity) & MASK, creature.den
        chance = _hash(self._seed, entity, time >> 4)
        dx, dy = (chance & 255) % 3 - 1, (chance >> 8 & 255) % 3 - 1
        return self.walk_end(den, Tile(den.x + 2 * dx, den.y + 2 * dy), min(time % 16, 15 - time % 16) // 2)

    def next_leg(self, start: Tile, goal: Tile) -> Tile | None:
        """The target of the next move on a shortest way to the goal, or to the nearest tile that can be reached."""
        before, queue = {start: start}, [start]
        for tile in queue:
            if tile == goal or distance(tile, start) >= SEARCH_TILES:
                break
            for step in (Tile(tile.x + dx, tile.y + dy) for dx, dy in STEPS):
                if step not in before and self.is_open(step):
                    before[step] = tile
                    queue.append(step)
        tile = min(queue, key=lambda tile: (tile.x - goal.x) ** 2 + (tile.y - goal.y) ** 2)
        while self.walk_end(start, tile) != tile:
            tile = before[tile]
        return None if tile == start else tile


def _towards(start: Tile, goal: Tile, steps: int) -> Tile:
    return Tile(min(max(goal.x, start.x - steps), start.x + steps), min(max(goal.y, start.y - steps), start.y + steps))


def _hash(seed: int, a: int, b: int) -> int:
    def stir(h: int) -> int:
        h = (h ^ h >> 16) * 0x7FEB352D & MASK
        h = (h ^ h >> 15) * 0x846CA68B & MASK
        return h ^ h >> 16

    return stir(stir(seed ^ a * 0x9E3779B1 & MASK) ^ b)
