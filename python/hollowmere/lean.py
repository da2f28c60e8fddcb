"""Lean scenes (docs/reference/protocol.md, section 7). An expanded scene is verified like any other delta."""

from collections.abc import Sequence
from itertools import accumulate

from .borsh import check

ID_BITS = 24
ENTRY_HEAD = 5
ENTRIES_BYTES_MAX = 1 << 20
GUESS_ZERO, GUESS_OLD, GUESS_CHANGE = 0, 1, 2
MALFORMED = "a lean scene is malformed"
TOO_LONG = "a lean scene is too long"


class _Bits:
    """Reads numbers, highest bit first. The bits are a string of digits, which Python cuts faster than it shifts."""

    def __init__(self, data: bytes) -> None:
        self._digits, self._at = bin(int.from_bytes(b"\1" + data))[3:], 0

    @property
    def is_spent(self) -> bool:
        return len(self._digits) - self._at < 8

    def _cut(self, count: int) -> str:
        start, self._at = self._at, self._at + count
        check(self._at <= len(self._digits), MALFORMED)
        return self._digits[start : self._at]

    def take(self, count: int) -> int:
        return int(self._cut(count) or "0", 2)

    def _length(self) -> int:
        length = self.take(5)
        check(length <= ID_BITS, MALFORMED)
        return length

    def number(self) -> int:
        return self.take(self._length())

    def series(self, count: int) -> tuple[list[int], bool]:
        """The values, and whether they had high parts."""
        size, has_high = self._length(), bool(self.take(1))
        digits = self._cut(count * size)
        values = [int(digits[at : at + size], 2) for at in range(0, len(digits), size)] if size else [0] * count
        if has_high and count:
            values = [high << size | low for high, low in zip(self._unary(count), values, strict=True)]
            check(max(values) >> ID_BITS == 0, MALFORMED)
        return values, has_high

    def _unary(self, count: int) -> list[int]:
        # Only so much is copied, or many short series would each copy all that is left.
        span = 4 * count
        while len(runs := self._digits[self._at : self._at + span].split("1", count)) <= count:
            check(self._at + span < len(self._digits), MALFORMED)
            span *= 4
        highs = list(map(len, runs[:count]))
        self._at += sum(highs) + count
        return highs


def expand(held: Sequence[bytes], lean: bytes) -> bytes:
    """The delta that `lean` stands for. `held` are the entries of the scene that it applies to, in order."""
    bits, entries, room = _Bits(lean), list[bytes](), ENTRIES_BYTES_MAX
    while count := bits.number():
        table = _read_table(bits, held, count, room)
        entries += table
        room -= sum(map(len, table))
    check(bits.is_spent, MALFORMED)
    # A key's highest byte is its last.
    return b"".join(sorted(entries, key=lambda entry: entry[3::-1]))


def _read_table(bits: _Bits, held: Sequence[bytes], count: int, room: int) -> list[bytes]:
    check(count * ENTRY_HEAD <= room, TOO_LONG)
    part = None if bits.take(1) else bits.take(8)
    first = bits.number()
    names = list(accumulate([gap + 1 for gap in bits.series(count - 1)[0]], initial=first))
    check(names[-1] < (len(held) if part is None else 1 << ID_BITS), MALFORMED)
    rows = [held[name] for name in names] if part is None else [_key(name, part) for name in names]

    width = bits.take(5)
    stride = ENTRY_HEAD + width
    check(count * stride <= room, TOO_LONG)
    old = b"".join([row[:stride].ljust(stride, b"\0") for row in rows])
    new = bytearray(old)
    for column in range(1 + width):
        if bits.take(1):
            new[ENTRY_HEAD - 1 + column :: stride] = _read_column(bits, column, old, new, stride)

    lengths, cells = new[ENTRY_HEAD - 1 :: stride], bytes(new)
    check(count * ENTRY_HEAD + sum(lengths) <= room, TOO_LONG)
    check(min(lengths) >= width, MALFORMED)
    entries = [cells[at : at + stride] for at in range(0, len(cells), stride)]
    if max(lengths) > width:
        longer = [row for row, length in enumerate(lengths) if length > width]
        for row, tail in zip(longer, _read_tails(bits, [lengths[row] - width for row in longer]), strict=True):
            entries[row] += tail
    return entries


def _key(entity: int, part: int) -> bytes:
    return (part >> 7 << 31 | int(f"{entity:024b}"[::-1], 2) << 7 | part & 127).to_bytes(4, "little")


def _read_column(bits: _Bits, column: int, old: bytes, new: bytearray, stride: int) -> bytes:
    kind, source = bits.take(2), column
    if kind >= GUESS_CHANGE:
        source = bits.take(5)
        check(source < column, MALFORMED)
    before, after = old[ENTRY_HEAD - 1 + source :: stride], new[ENTRY_HEAD - 1 + source :: stride]
    base, (steps, has_high) = bits.take(8), bits.series(len(before))
    if kind == GUESS_ZERO and not any(steps):
        return bytes([base]) * len(steps)
    guesses: Sequence[int] = before if kind == GUESS_OLD else bytes(len(steps))
    if kind >= GUESS_CHANGE:
        guesses = list(map(int.__sub__, after, before) if kind == GUESS_CHANGE else map(int.__sub__, before, after))
    if has_high:
        steps = [step >> 1 ^ -(step & 1) for step in steps]
    return bytes([guess + base + step & 255 for guess, step in zip(guesses, steps, strict=True)])


def _read_tails(bits: _Bits, lengths: list[int]) -> list[bytes]:
    rows = list(zip(lengths, bits.series(len(lengths))[0], strict=True))
    alphabet = bytes(bits.take(8) for _ in range(bits.take(8))) or bytes(range(256))
    ranks, _ = bits.series(sum(length for length, repeat in rows if not repeat))
    check(max(ranks, default=0) < len(alphabet), MALFORMED)
    letters = bytes(ranks).translate(alphabet.ljust(256, b"\0"))
    spelled, tails, at = list[bytes](), list[bytes](), 0
    for length, repeat in rows:
        if not repeat:
            spelled.append(letters[at : at + length])
            at += length
        check(repeat <= len(spelled) and len(spelled[repeat - 1]) == length, MALFORMED)
        tails.append(spelled[repeat - 1])
    return tails
