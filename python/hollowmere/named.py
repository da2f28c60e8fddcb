"""The entities and pages that one connection names (docs/reference/protocol.md, "Named entities"). No I/O."""

import operator
from collections.abc import Iterable
from itertools import pairwise
from typing import NamedTuple

from .borsh import check
from .layouts import EMPTY, HashChanges, Header, Name, Named, Proof, digest, digest_or_empty
from .proofs import ID_DEPTH, entity_leaf, verify_leaves

NAMES_MAX, PAGE_NAMES_MAX = 64, 16
PAGES_MAX, PAGE_BYTES_MAX, RECORD_BYTES_MAX = 4096, 4096, 16384

# An entity's id, or that and the number of one of its pages.
NameKey = int | tuple[int, int]
# None stands for a vacant id, or a page that does not exist.
NamedValues = dict[NameKey, bytes | None]


def list_of(keys: Iterable[NameKey]) -> list[Name]:
    """In order, and each once."""
    names = sorted({_name_of(key) for key in keys}, key=_rank)
    if not _is_list(names):
        raise ValueError(
            f"a stream names at most {NAMES_MAX} things, of which {PAGE_NAMES_MAX} may be pages; "
            f"ids are below 2**24, and page numbers below {PAGES_MAX}"
        )
    return names


def _name_of(key: NameKey) -> Name:
    if isinstance(key, tuple | list):
        entity, page = key
        return Name(operator.index(entity), None if page is None else operator.index(page))
    return Name(operator.index(key), None)


class _Held(NamedTuple):
    record: bytes
    leaf: bytes
    page_hashes: list[bytes] | None

    def page_hash(self, number: int | None) -> bytes | None:
        hashes = self.page_hashes or []
        return hashes[number] if number is not None and number < len(hashes) else None


class Naming:
    def __init__(self) -> None:
        # From when on the monotonic clock the witness owes each name.
        self._due_ms: dict[Name, float] = {}
        # The names that a list has dropped, and until when that list may still be on its way.
        self._dropped: dict[Name, float] = {}
        self._names: list[Name] = []
        self._entities: dict[int, _Held] = {}
        self._pages: dict[bytes, bytes] = {}
        self._proof = Proof(b"", [])
        # Whether a reply has come since the last update.
        self._is_fresh = False

    def ask(self, names: list[Name], due_ms: float) -> None:
        """The connection is sent this list. The names that are new to it are due from `due_ms` at the latest."""
        self._dropped |= dict.fromkeys(self._due_ms.keys() - names, due_ms)
        self._due_ms = {name: self._due_ms.get(name, due_ms) for name in names}

    def handle_named(self, named: Named) -> None:
        """Checks all but the proof, which needs the header that follows."""
        names = self._names if named.names is None else named.names
        is_short = len(named.entities) <= NAMES_MAX and len(named.pages) <= PAGE_NAMES_MAX
        check(is_short and _is_list(names), "the list of names is malformed")
        known_entities = dict(self._entities)
        for change in named.entities:
            old = self._entities.get(change.id)
            hashes = _changed((old and old.page_hashes) or [], change.page_hashes) if change.page_hashes else None
            check(len(change.record) <= RECORD_BYTES_MAX, "a record is too long")
            if hashes is not None:
                check(digest_or_empty("pages", b"".join(hashes)) == change.pages, "the pages are not the entity's")
            known_entities[change.id] = _Held(change.record, entity_leaf(change.record, change.pages), hashes)
        check(all(len(page) <= PAGE_BYTES_MAX for page in named.pages), "a page is too long")
        known_pages = self._pages | {digest("page", page): page for page in named.pages}

        entities, pages = dict[int, _Held](), dict[bytes, bytes]()
        for name in names:
            check(name.entity in known_entities, "a named entity was left out")
            entity = entities[name.entity] = known_entities[name.entity]
            check(name.page is None or entity.page_hashes is not None, "a named page was left out")
            if page_hash := entity.page_hash(name.page):
                check(page_hash in known_pages, "a named page was left out")
                pages[page_hash] = known_pages[page_hash]
        self._proof = Proof(named.present, _changed(self._proof.hashes, named.siblings))
        self._names, self._entities, self._pages, self._is_fresh = names, entities, pages, True

    def verify(self, header: Header, monotonic_ms: float, may_be_from_history: bool = False) -> NamedValues | None:
        """What an update's header proves of the names that were asked for. None if one that is due is missing."""
        is_fresh, self._is_fresh = self._is_fresh, False
        if is_fresh:
            leaves = {entity: held.leaf for entity, held in self._entities.items()}
            verify_leaves(self._proof, ID_DEPTH, leaves, header.entities, "a named entity")
        elif may_be_from_history:
            return {}
        names = [name for name in self._names if is_fresh and name in self._due_ms]
        if any(self._due_ms[name] <= monotonic_ms for name in self._due_ms.keys() - names):
            return None
        # A witness that has proved a name must go on.
        self._dropped = {name: until_ms for name, until_ms in self._dropped.items() if monotonic_ms < until_ms}
        self._due_ms |= {name: monotonic_ms for name in names if name not in self._dropped}
        return dict(map(self._value, names))

    def _value(self, name: Name) -> tuple[NameKey, bytes | None]:
        entity = self._entities[name.entity]
        if name.page is None:
            return name.entity, entity.record or None
        page_hash = entity.page_hash(name.page)
        return (name.entity, name.page), self._pages[page_hash] if page_hash else None


def _rank(name: Name) -> tuple[int, int]:
    return name.entity, -1 if name.page is None else name.page


def _is_list(names: list[Name]) -> bool:
    return (
        len(names) <= NAMES_MAX
        and sum(name.page is not None for name in names) <= PAGE_NAMES_MAX
        and all(0 <= name.entity < 4**ID_DEPTH and 0 <= (name.page or 0) < PAGES_MAX for name in names)
        and all(_rank(one) < _rank(other) for one, other in pairwise(names))
    )


def _changed(old: list[bytes], changes: HashChanges) -> list[bytes]:
    fits = changes.count <= PAGES_MAX and all(it.place < changes.count for it in changes.changed)
    check(fits, "a list of hashes is too long")
    hashes = old[: changes.count] + [EMPTY] * (changes.count - len(old))
    for change in changes.changed:
        hashes[change.place] = change.hash
    return hashes
