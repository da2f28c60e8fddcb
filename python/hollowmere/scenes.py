"""What is visible in an area, and the proof that nothing is left out (docs/protocol.md, section 5)."""

from dataclasses import dataclass, field
from typing import NamedTuple

from .borsh import Lie, Reader, check
from .layouts import EMPTY, Area, Header, Node, Proof, SceneProof, Size, Unseen, digest, digest_or_empty
from .proofs import verify_leaves

ID_BITS = 24
LEAF_BYTES_MAX = 4096
FIXTURE_PART = 128
BYTES_PER_TICK = 150_000
THINNING_TICKS = 200


class Doubt(Lie):
    """An update cannot be accepted, but an honest witness may have sent it."""


class Entry(NamedTuple):
    entity: int
    part: int
    sight: bytes
    raw: bytes


# A scene's entries, by their keys.
Scene = dict[int, Entry]


def apply(scene: Scene, delta: bytes) -> Scene:
    """A whole scene is a delta against the empty one."""
    scene, reader, last_key = scene.copy(), Reader(delta), -1
    while reader.left:
        head = reader.take(5)
        key, sight = int.from_bytes(head[:4], "little"), reader.take(head[4])
        check(key > last_key, "a scene's entries are out of order")
        old, last_key = scene.pop(key, None), key
        check(sight != (old.sight if old else b""), "a change changes nothing")
        if sight:
            entity = int(f"{key >> 7 & 0xFFFFFF:024b}"[::-1], 2)
            scene[key] = Entry(entity, (key >> 31) * FIXTURE_PART + key % 128, sight, head + sight)
    return scene


def is_shown(entry: Entry, viewer: int, thinning: int) -> bool:
    return entry.part >= FIXTURE_PART or (entry.entity ^ viewer) % 2**thinning == 0


def areas_around(centre: Area, areas_per_side: int) -> list[Area]:
    xs, ys = (range(max(0, at - 1), min(areas_per_side, at + 2)) for at in (centre.x, centre.y))
    return sorted((Area(x, y) for x in xs for y in ys), key=_leaf_index)


@dataclass(frozen=True)
class Meter:
    """The account by which a gateway may thin a crowd that changes too fast."""

    debt: int = 0
    until: dict[int, int] = field(default_factory=dict)

    def allows(self, tick: int, thinning: int, wider: Size) -> bool:
        was_too_fast = any(level >= thinning and tick < until for level, until in self.until.items())
        return thinning == 0 or _is_too_large(wider) or (wider.length > BYTES_PER_TICK and was_too_fast)

    def after(self, tick: int, thinning: int, wider: Size, delta_bytes: int) -> "Meter":
        debt, until = max(0, self.debt + delta_bytes - BYTES_PER_TICK), self.until.copy()
        if debt > 2 * BYTES_PER_TICK:
            debt, until[min(thinning + 1, ID_BITS)] = 2 * BYTES_PER_TICK, tick + THINNING_TICKS
        if _is_too_large(wider):
            until[thinning] = tick + THINNING_TICKS
        return Meter(debt, until)


def verify_scenes(
    header: Header,
    scenes: dict[Area, Scene],
    viewer: int,
    thinning: int,
    unseen: list[Unseen],
    proof: Proof,
    meter: Meter,
) -> Size:
    """Returns `wider`: the size of the citizens whom one step less of thinning would show."""
    check(thinning <= ID_BITS and len(unseen) == (len(scenes) if thinning else 0), "the thinning is malformed")
    leaves, shown, wider = {}, Size(0, 0), Size(0, 0)
    for (area, scene), hidden in zip(scenes.items(), unseen or [Unseen([], b"")] * len(scenes), strict=True):
        check(all(is_shown(entry, viewer, thinning) for entry in scene.values()), "one who is unseen is shown")
        rest, depth = apply({}, hidden.rest), len(hidden.siblings)
        check(depth <= thinning, "the way to the unseen is too long")
        for entry in rest.values():
            check(is_shown(entry, viewer, depth) and not is_shown(entry, viewer, thinning), "a neighbour is hidden")
        entries = [entry for _, entry in sorted((scene | rest).items())]
        citizens = [entry for entry in entries if entry.part < FIXTURE_PART]
        node = _trie(citizens, depth)
        for bit, sibling in reversed(list(enumerate(hidden.siblings))):
            node = _split(sibling, node) if viewer >> bit & 1 else _split(node, sibling)
        both = node.hash + _trie(entries[len(citizens) :], 0).hash
        leaves[_leaf_index(area)] = digest("scene", both) if any(both) else EMPTY
        shown += _size([entry for entry in citizens if is_shown(entry, viewer, thinning)])
        if thinning:
            wider += _size([entry for entry in citizens if is_shown(entry, viewer, thinning - 1)])
            wider += hidden.siblings[-1].size if depth == thinning else Size(0, 0)
    verify_leaves(proof, 8, leaves, header.scenes, "a scene")
    check(not _is_too_large(shown), "the crowd is too large to be shown")
    if not meter.allows(header.tick, thinning, wider):
        raise Doubt("the crowd is thinned further than the rule allows")
    return wider


def verify_scene(header: Header, area: Area, proof: SceneProof, viewer: int = 0) -> Scene:
    scene, unseen = apply({}, proof.scene), [proof.unseen] if proof.unseen else []
    verify_scenes(header, {area: scene}, viewer, proof.thinning, unseen, proof.proof, Meter())
    return scene


def _leaf_index(area: Area) -> int:
    return sum((area.x >> bit & 1) << 2 * bit | (area.y >> bit & 1) << 2 * bit + 1 for bit in range(8))


def _is_too_large(size: Size) -> bool:
    return size.count > 12_000 or size.length > 700_000


def _size(entries: list[Entry]) -> Size:
    return Size(sum(entry.part == 0 for entry in entries), sum(len(entry.raw) for entry in entries))


def _trie(entries: list[Entry], depth: int) -> Node:
    size = _size(entries)
    if size.length <= LEAF_BYTES_MAX or depth == ID_BITS:
        return Node(digest_or_empty("sights", b"".join(entry.raw for entry in entries)), size)
    left, right = ([entry for entry in entries if entry.entity >> depth & 1 == bit] for bit in (0, 1))
    return _split(_trie(left, depth + 1), _trie(right, depth + 1))


def _split(left: Node, right: Node) -> Node:
    size = left.size + right.size
    check(max(size.count, size.length) < 2**32, "a count is false")
    return Node(digest("split", left.encode() + right.encode()), size)
