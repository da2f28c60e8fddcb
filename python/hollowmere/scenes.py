"""What is visible in an area, and the proof that nothing is left out (docs/reference/protocol.md, section 5)."""

from bisect import bisect_left
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

from .borsh import Lie, check
from .layouts import EMPTY, Area, Header, Node, Proof, SceneProof, Size, Unseen, digest, digest_or_empty
from .proofs import verify_leaves

ID_BITS = 24
LEAF_BYTES_MAX = 4096
FIXTURE_PART = 128
BYTES_PER_TICK = 150_000
THINNING_TICKS = 200
_REVERSED_BITS = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))


class Doubt(Lie):
    """An update cannot be accepted, but an honest witness may have sent it."""


class Entry(NamedTuple):
    entity: int
    part: int
    sight: bytes
    raw: bytes


class _Trie(NamedTuple):
    node: Node
    # A leaf has its entries' keys, and a split its children.
    keys: list[int]
    children: tuple["_Trie", "_Trie"] | None


_NO_TRIE = _Trie(Node(EMPTY, Size(0, 0)), [], None)


class Scene(dict[int, Entry]):
    """A scene's entries, by their keys. It keeps their tries, so that a delta rehashes only the leaves it touches."""

    # Of the citizens' trie, which is the thinning.
    depth = 0
    citizens = fixtures = _NO_TRIE


def apply(old: Scene, delta: bytes, viewer: int = 0) -> Scene:
    """A whole scene is a delta against the empty one."""
    if not delta:
        return old
    scene, changes = Scene(old), _read_entries(delta)
    for key, entry in changes.items():
        before = scene.pop(key, None)
        check(entry.sight != (before.sight if before else b""), "a change changes nothing")
        check(not old.depth or is_shown(entry, viewer, old.depth), "one who is unseen is shown")
        if entry.sight:
            scene[key] = entry
    keys, scene.depth = list(changes), old.depth
    first_fixture = bisect_left(keys, 1 << 31)
    scene.citizens = _changed(old.citizens, scene.depth, keys[:first_fixture], scene)
    scene.fixtures = _changed(old.fixtures, 0, keys[first_fixture:], scene)
    return scene


def thinned(old: Scene, viewer: int, thinning: int) -> Scene:
    """What is left of a scene when its crowd is thinned further."""
    if thinning == old.depth:
        return old
    check(thinning <= ID_BITS, "the thinning is malformed")
    scene = Scene((key, entry) for key, entry in old.items() if is_shown(entry, viewer, thinning))
    scene.depth, scene.citizens, scene.fixtures = thinning, _citizens(scene, thinning), old.fixtures
    return scene


def _read_entries(data: bytes) -> dict[int, Entry]:
    entries, at, last_key = {}, 0, -1
    while at + 5 <= len(data):
        start, at = at, at + 5 + data[at + 4]
        raw = data[start:at]
        key = int.from_bytes(raw[:4], "little")
        check(key > last_key, "a scene's entries are out of order")
        entity = int.from_bytes(raw[:4].translate(_REVERSED_BITS)) >> 1 & 0xFFFFFF
        entries[last_key := key] = Entry(entity, (key >> 31) * FIXTURE_PART + key % 128, raw[5:], raw)
    check(at == len(data), "the bytes end too soon")
    return entries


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
        rest, depth, node = _read_entries(hidden.rest), len(hidden.siblings), scene.citizens.node
        check(depth <= thinning, "the way to the unseen is too long")
        for entry in rest.values():
            check(is_shown(entry, viewer, depth) and not is_shown(entry, viewer, thinning), "a neighbour is hidden")
        shown += node.size
        if depth < thinning:
            node = _citizens(scene | rest, depth).node
            citizens = [entry for entry in (scene | rest).values() if entry.part < FIXTURE_PART]
            wider += _size([entry for entry in citizens if is_shown(entry, viewer, thinning - 1)])
        elif thinning:
            wider += node.size + hidden.siblings[-1].size
        for bit, sibling in reversed(list(enumerate(hidden.siblings))):
            node = _split(sibling, node) if viewer >> bit & 1 else _split(node, sibling)
        both = node.hash + scene.fixtures.node.hash
        leaves[_leaf_index(area)] = digest("scene", both) if any(both) else EMPTY
    verify_leaves(proof, 8, leaves, header.scenes, "a scene")
    check(not _is_too_large(shown), "the crowd is too large to be shown")
    if not meter.allows(header.tick, thinning, wider):
        raise Doubt("the crowd is thinned further than the rule allows")
    return wider


def verify_scene(header: Header, area: Area, proof: SceneProof, viewer: int = 0) -> Scene:
    scene = apply(thinned(Scene(), viewer, proof.thinning), proof.scene, viewer)
    unseen = [proof.unseen] if proof.unseen else []
    verify_scenes(header, {area: scene}, viewer, proof.thinning, unseen, proof.proof, Meter())
    return scene


def _leaf_index(area: Area) -> int:
    # Binary digits that are read in base 4 move to every other bit.
    return int(f"{area.x:b}", 4) | int(f"{area.y:b}", 4) << 1


def _is_too_large(size: Size) -> bool:
    return size.count > 12_000 or size.length > 700_000


def _size(entries: list[Entry]) -> Size:
    return Size(list(map(attrgetter("part"), entries)).count(0), sum(map(len, map(attrgetter("raw"), entries))))


def _citizens(entries: dict[int, Entry], depth: int) -> _Trie:
    return _changed(_NO_TRIE, depth, sorted(key for key in entries if key < 1 << 31), entries)


def _changed(old: _Trie, depth: int, changed: list[int], scene: dict[int, Entry]) -> _Trie:
    """`changed` are the rising keys under this node that `scene` has added, replaced or removed."""
    if not changed:
        return old
    if not old.children:
        keys = sorted(filter(scene.__contains__, {*old.keys, *changed}))
        return _trie(keys, list(map(scene.__getitem__, keys)), depth)
    middle = _middle(changed, depth)
    left = _changed(old.children[0], depth + 1, changed[:middle], scene)
    right = _changed(old.children[1], depth + 1, changed[middle:], scene)
    if left.node.size.length + right.node.size.length > LEAF_BYTES_MAX:
        return _Trie(_split(left.node, right.node), [], (left, right))
    return _changed(_NO_TRIE, depth, left.keys + right.keys, scene)


def _trie(keys: list[int], entries: list[Entry], depth: int) -> _Trie:
    size = _size(entries)
    if size.length <= LEAF_BYTES_MAX or depth == ID_BITS:
        return _Trie(Node(digest_or_empty("sights", b"".join(map(attrgetter("raw"), entries))), size), keys, None)
    middle = _middle(keys, depth)
    left, right = _trie(keys[:middle], entries[:middle], depth + 1), _trie(keys[middle:], entries[middle:], depth + 1)
    return _Trie(_split(left.node, right.node), [], (left, right))


def _middle(keys: list[int], depth: int) -> int:
    """Where the keys of a node's right child begin."""
    return bisect_left(keys, 1, key=lambda key: key >> 30 - depth & 1)


def _split(left: Node, right: Node) -> Node:
    size = left.size + right.size
    check(max(size.count, size.length) < 2**32, "a count is false")
    return Node(digest("split", left.encode() + right.encode()), size)
