"""Decodes the shared history in some seats' archives, and holds every tick against its header.

Written from docs/reference/archive-format.md. The headers must lead from the founding record to the state hash that this prints.
"""

import json
from argparse import ArgumentParser
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from struct import pack

from fragments import restore
from protocol import (EMPTY, Certificate, H, Reader, Receipt, climb, decode, first_header, listed, receipts_leaf, require, sized,
                      world_id)

Pattern = tuple[int, int, int]
FRAME_HEAD_BYTES = 20


@dataclass(frozen=True)
class Tick:
    number: int
    state_hash: bytes
    action_count: int
    plain_bytes: int


def number(r: Reader) -> int:
    value = shift = 0
    while (byte := r.uint(1)) & 128:
        value, shift = value | (byte & 127) << shift, shift + 7
    return value | byte << shift


def signed(r: Reader) -> int:
    n = number(r)
    return -(n + 1) // 2 if n % 2 else n // 2


def pattern(r: Reader) -> Pattern:
    return number(r), r.uint(1), number(r)


def fill(r: Reader, length: int, first: int, zeros: int) -> bytes:
    return bytes(first if at == 0 else 0 if zeros >> at - 1 & 1 else r.uint(1) for at in range(length))


def unpack(data: bytes, first: int, last: int) -> Iterator[tuple[bytes, list[bytes], bytes]]:
    """For each tick: its encoded inputs, its encoded outcomes, and the root of its receipts."""
    r = Reader(data)
    require(r.take(8) == b"HMCANON1", "this is no pack")
    offsets = [r.uint(4) for _ in range(first, last + 2)]
    keys: dict[int, list[tuple[bytes, int]]] = defaultdict(list)
    citizen = 0
    for _ in range(number(r)):
        citizen += number(r)
        keys[citizen].append((r.take(32), number(r)))
    shapes = [(r.take(4), number(r), pattern(r), r.option(pattern)) for _ in range(number(r))]
    for tick, offset in zip(range(first, last + 1), offsets):
        require(r.at == offset, "an offset is wrong")
        actions, outcomes, receipts, citizen = [], [], defaultdict(list), 0
        for _ in range(number(r)):
            world, key_number, verb, outcome = shapes[number(r)]
            citizen = (citizen + number(r)) % 2**32
            key, first_sequence = keys[citizen][key_number]
            sequence, expiry, signature = (first_sequence + signed(r)) % 2**64, (tick + 50 + signed(r)) % 2**64, r.take(64)
            body = world + pack("<I32sQQ", citizen, key, sequence, expiry) + sized(fill(r, *verb))
            actions.append(body + signature)
            if outcome:
                receipts[citizen].append(Receipt(H("action", body), key, sequence, fill(r, *outcome)))
            outcomes.append(b"\1" + sized(receipts[citizen][-1].outcome) if outcome else b"\0")
        seed = r.option(lambda r: b"\1" + r.take(2 + 48)) or b"\0"
        root = climb({citizen: receipts_leaf(own) for citizen, own in receipts.items()}, 12, lambda _: EMPTY)
        yield listed(actions) + seed, outcomes, root
    require(r.at == offsets[-1] == len(data), "a pack has the wrong length")


def shared_ticks(founding: dict, archives: list[Path]) -> Iterator[Tick]:
    state_hash = first_header(founding).state_hash()
    for first, last, data, certificates in restore(archives, world_id(founding)):
        for certificate, (inputs, outcomes, receipts) in zip(certificates, unpack(data, first, last), strict=True):
            header = decode(Certificate.read, certificate).header
            require((header.previous, header.inputs, header.receipts) == (state_hash, H("inputs", inputs), receipts),
                    f"tick {header.tick} is not what its header says")
            state_hash = header.state_hash()
            yield Tick(header.tick, state_hash, len(outcomes), FRAME_HEAD_BYTES + len(certificate + inputs + listed(outcomes)))


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("founding", type=Path)
    parser.add_argument("archives", type=Path, nargs="+")
    args = parser.parse_args()
    ticks = list(shared_ticks(json.loads(args.founding.read_bytes()), args.archives))
    require(ticks, "these archives hold no shared history")
    print(f"Ticks 1 to {ticks[-1].number}, with {sum(it.action_count for it in ticks)} actions, lead to {ticks[-1].state_hash.hex()}.")


if __name__ == "__main__":
    main()
