"""Packed updates (docs/reference/protocol.md, section 7). An unpacked update is verified like any other."""

from .borsh import U8, U16, Lie, Reader, check
from .layouts import (
    EMPTY,
    Area,
    Certificate,
    Delta,
    EntityProof,
    Header,
    LeanDelta,
    LeanWhole,
    Packed,
    Proof,
    ReceiptsProof,
    Reply,
    SceneChange,
    Surroundings,
    Update,
    Whole,
)

SCENES_BYTES_MAX = 4 << 20
# Sights that are shorter are packed.
LENGTHS = 28
NEW_MASK, PLAIN_ENTRY, END_OF_DELTA, END_OF_WHOLE, LEAN_DELTA, LEAN_WHOLE = 32, 64, 65, 66, 67, 68


class Unpacker:
    """One for each connection. Pass every reply through it, in order."""

    def __init__(self) -> None:
        self._base: Update | None = None

    def unpack(self, reply: Reply) -> Reply:
        if isinstance(reply, Packed):
            reply = _unpack(self._base, Reader(reply.data))
        if isinstance(reply, Update):
            self._base = reply
        return reply


def _unpack(base: Update | None, reader: Reader) -> Update:
    if not base or not base.record or not base.surroundings:
        raise Lie("a packed update has no base")
    before = base.certificate.header
    check(before.tick + 1 < 2**64, "a number is too large")
    header = Header(before.world, before.tick + 1, before.epoch, before.state_hash, *map(reader.take, [32] * 4))
    certificate = Certificate(header, reader.read(bytes), reader.take(48))
    receipts = reader.read(ReceiptsProof | None)
    row = base.record.pages + base.record.record
    if length := reader.read(U16):
        check(length >= 32, "the bytes end too soon")
        row = b"".join(_read_changes(reader, [row[at : at + 1] or b"\0" for at in range(length)]))
    record = EntityProof(row[32:], row[:32], _read_proof(reader, base.record.proof))
    centre, proof = reader.read(Area), _read_proof(reader, base.surroundings.proof)
    return Update(
        certificate, receipts, record, Surroundings(centre, 0, _read_scenes(reader.take(reader.left)), [], proof)
    )


def _read_changes(reader: Reader, old: list[bytes]) -> list[bytes]:
    """A bit for each item, and then those that differ from the old ones."""
    mask = reader.take((len(old) + 7) // 8)
    return [reader.take(len(item)) if mask[at >> 3] >> (at & 7) & 1 else item for at, item in enumerate(old)]


def _read_proof(reader: Reader, old: Proof) -> Proof:
    length, hashes = reader.read(U8), iter(old.hashes)
    present = int.from_bytes(old.present[:length], "little")
    siblings = _read_changes(reader, [next(hashes, EMPTY) if present >> at & 1 else EMPTY for at in range(8 * length)])
    present = sum(1 << at for at, sibling in enumerate(siblings) if sibling != EMPTY)
    return Proof(present.to_bytes(length, "little"), [sibling for sibling in siblings if sibling != EMPTY])


def _read_scenes(data: bytes) -> list[SceneChange]:
    scenes, entries, room, at = list[SceneChange](), bytearray(), SCENES_BYTES_MAX, 0
    # For each length, the last entry and the columns of it that the next one replaces.
    models, masks = dict[int, bytearray](), dict[int, list[int]]()
    while at < len(data):
        item, at = data[at], at + 1
        if len(entries) > room or len(scenes) == 9:
            raise Lie("a packed update's scenes are too long")
        if (length := item & ~NEW_MASK) < LENGTHS:
            if length not in models:
                models[length], masks[length] = bytearray([0, 0, 0, 0, length, *bytes(length)]), _columns(-1, length)
            if item & NEW_MASK:
                start, at = at, at + (length + 12) // 8
                masks[length] = _columns(int.from_bytes(data[start:at], "little"), length)
            model, columns = models[length], masks[length]
            start, at = at, at + len(columns)
            for column, byte in zip(columns, data[start:at], strict=False):
                model[column] = byte
            entries += model
        elif item in (LEAN_DELTA, LEAN_WHOLE) and not entries:
            start, at = at + 4, at + 4 + int.from_bytes(data[at : at + 4], "little")
            scenes.append((LeanDelta if item == LEAN_DELTA else LeanWhole)(data[start:at]))
        elif item == PLAIN_ENTRY:
            start, at = at, at + 5 + int.from_bytes(data[at + 4 : at + 5])
            entries += data[start:at]
        else:
            check(item in (END_OF_DELTA, END_OF_WHOLE), "a packed scene has an unknown item")
            scenes.append((Delta if item == END_OF_DELTA else Whole)(bytes(entries)))
            room, entries = room - len(entries), bytearray()
    check(at == len(data) and not entries, "the bytes end too soon")
    return scenes


def _columns(mask: int, length: int) -> list[int]:
    return [column for column in range(5 + length) if mask >> column & 1 and column != 4]
