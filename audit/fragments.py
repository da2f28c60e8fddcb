"""Restores packs from fragments. Written from docs/reference/fragment-format.md, by plain Lagrange interpolation."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, reduce
from pathlib import Path

from protocol import EMPTY, Certificate, H, Invalid, Reader, decode, read_proof, require, verify_proof

BASIS = [int(word, 16) for word in "0001 ACCA 3C0E 163E C582 ED2E 914C 4012 6C98 10D8 6A72 B900 FDB8 FB34 FF38 991E".split()]


def span(basis: list[int]) -> list[int]:
    """For each number, the XOR of the members of `basis` whose bits are set in it."""
    return reduce(lambda sums, member: sums + [it ^ member for it in sums], basis, [0])


ELEMENTS = span(BASIS)
SYMBOLS = {element: symbol for symbol, element in enumerate(ELEMENTS)}


def times(a: int, b: int) -> int:
    product = 0
    while b:
        product ^= a * (b & 1)
        a, b = a << 1 ^ 0x1002D * (a >> 15), b >> 1
    return product


@cache
def inverse(a: int) -> int:
    """The power 2^16 - 2."""
    power = 1
    for _ in range(15):
        a = times(a, a)
        power = times(power, a)
    return power


@cache
def weight_tables(k: int, numbers: tuple[int, ...], given: int, wanted: int) -> list[list[bytes]]:
    """What each half of a symbol of block `given` adds to each half of one of block `wanted`."""
    size = 1 << (k - 1).bit_length()
    points = {number: ELEMENTS[number if number < k else size + number - k] for number in numbers}
    weight = 1
    for other in [points[number] for number in numbers if number != given] + ELEMENTS[k:size]:
        weight = times(weight, times(ELEMENTS[wanted] ^ other, inverse(points[given] ^ other)))
    products = [span([SYMBOLS[times(weight, member)] for member in half]) for half in (BASIS[:8], BASIS[8:])]
    return [[bytes(symbol >> shift & 255 for symbol in half) for half in products] for shift in (0, 8)]


def interpolate(k: int, fragments: dict[int, bytes]) -> Iterator[bytes]:
    """Fragments 0 to k - 1, from any k. A fragment is its blocks, joined."""
    length = len(next(iter(fragments.values())))
    halves = {number: [b"".join(blocks[at:at + 32] for at in range(start, length, 64)) for start in (0, 32)] for number, blocks in fragments.items()}
    for wanted in range(k):
        if wanted in fragments:
            yield fragments[wanted]
            continue
        sums = [0, 0]
        for given in fragments:
            for into, tables in enumerate(weight_tables(k, tuple(fragments), given, wanted)):
                for half, table in zip(halves[given], tables):
                    sums[into] ^= int.from_bytes(half.translate(table), "little")
        low, high = (it.to_bytes(length // 2, "little") for it in sums)
        yield b"".join(low[at:at + 32] + high[at:at + 32] for at in range(0, length // 2, 32))


def ceiling(a: int, b: int) -> int:
    return -(-a // b)


def depth_of(leaf_count: int) -> int:
    return ceiling((leaf_count - 1).bit_length(), 2)


@dataclass(frozen=True)
class CodedPack:
    k: int
    first: int
    last: int
    length: int
    root: bytes

    @property
    def stripes(self) -> int:
        return ceiling(self.length, self.k * 65536)

    @property
    def block_bytes(self) -> int:
        return 64 * ceiling(self.length, 64 * self.k * self.stripes)

    def blocks_in(self, file: bytes, number: int) -> bytes:
        depths = depth_of(8 * self.k), depth_of(self.stripes)
        entry_bytes = self.block_bytes + 32 + sum(8 + ceiling(3 * depth, 8) + 96 * depth for depth in depths)
        require(len(file) == self.stripes * entry_bytes, "a fragment has the wrong length")
        blocks = []
        for stripe in range(self.stripes):
            r = Reader(file[stripe * entry_bytes:(stripe + 1) * entry_bytes])
            block, in_stripe, stripe_root, in_pack = r.take(self.block_bytes), read_proof(r), r.hash(), read_proof(r)
            require(not any(r.data[r.at:]), "an entry is not padded with zeros")
            verify_proof(in_stripe, depths[0], {number: H("block", block)}, stripe_root)
            verify_proof(in_pack, depths[1], {stripe: stripe_root}, self.root)
            blocks.append(block)
        return b"".join(blocks)

    def restore(self, folders: list[Path], tag: str) -> bytes:
        """Takes the highest numbers first, so that it tests the parity."""
        files = [(int(path.name.split("-")[1]), path) for folder in folders for path in folder.glob(f"{self.k}-*-{self.first:012}.{tag}.fragment")]
        fragments: dict[int, bytes] = {}
        for number, path in sorted(files, reverse=True):
            if len(fragments) < self.k:
                try:
                    fragments[number] = self.blocks_in(path.read_bytes(), number)
                except Invalid:
                    pass
        require(len(fragments) == self.k, f"the pack from tick {self.first} has {len(fragments)} sound fragments, and needs {self.k}")
        data, size = list(interpolate(self.k, fragments)), self.block_bytes
        return b"".join(blocks[at:at + size] for at in range(0, self.stripes * size, size) for blocks in data)[:self.length]


def unsealed(folders: list[Path], pattern: str) -> bytes:
    """The first sound file of that name."""
    for path in (path for folder in folders for path in sorted(folder.glob(pattern))):
        file = path.read_bytes()
        if file[:40] == b"HMSHARE1" + H("shared-file", file[40:]):
            return file[40:]
    raise Invalid(f"fragments/{folders[0].name} has no sound {pattern}")


def encoded_certificate(r: Reader) -> bytes:
    start = r.at
    Certificate.read(r)
    return r.data[start:r.at]


def restore(archives: list[Path], world_id: bytes) -> Iterator[tuple[int, int, bytes, list[bytes]]]:
    """Each pack of each chapter that has a manifest: its first and last tick, its bytes, and its encoded certificates, which are not verified."""
    tag, last_hashes = world_id.hex()[:8], {}
    for chapter in sorted({path.parent.name for archive in archives for path in archive.glob(f"fragments/*/*.{tag}.manifest")}):
        folders = [archive / "fragments" / chapter for archive in archives]
        manifest = unsealed(folders, f"*.{tag}.manifest")
        certificates = decode(lambda r: r.list(encoded_certificate), unsealed(folders, f"all.{tag}.certificates"))
        r = Reader(manifest)
        world, k, previous, state_hash = r.hash(), r.uint(1), r.hash(), r.hash()
        packs = r.list(lambda r: CodedPack(k, r.uint(8), r.uint(8), r.uint(4), r.hash()))
        require(world == world_id and r.at == len(manifest), "a manifest is malformed")
        require(previous == (EMPTY if int(chapter) == 1 else last_hashes.get((k, int(chapter) - 1), previous)), "the manifests form no chain")
        require(state_hash == decode(Certificate.read, certificates[-1]).header.state_hash(), "a manifest names another state")
        last_hashes[k, packs[-1].last] = H("manifest", manifest)
        for pack in packs:
            yield pack.first, pack.last, pack.restore(folders, tag), certificates[pack.first - int(chapter):pack.last + 1 - int(chapter)]
