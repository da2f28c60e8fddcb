"""The bytes, hashes and proofs of docs/reference/protocol.md and docs/reference/history.md. Whatever is wrong raises `Invalid`."""

from collections import namedtuple
from functools import cache, lru_cache
from struct import pack, unpack

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

EMPTY = bytes(32)
LIFE_TICKS = 100
IDS_MAX = 2**24 - 1024
LAST_ID, FULL_PAGE = 2**24 - 1, 50
SKIP_TICKS, NEVER_SKIP = 16, 2**64 - 1
FIRST_VOTER, AMENDMENT = 2**24 - 257, 2**24 - 1  # the entities of docs/reference/amendments.md
FIRST_PLEDGER = 2**24 - 1024  # docs/reference/fragment-format.md
FIRST_NOMINATOR, HANDOVER = 2**24 - 514, 2**24 - 258  # the entities of docs/reference/succession.md
HANDOVER_TICKS = 200
REFUSALS = ("malformed oversized other_world forged expired number_used too_early "
            "unauthorised over_allowance duplicate busy not_ready join_elsewhere slot_taken").split()
FINAL_REFUSALS = REFUSALS[:6]
HTTP_STATUS = dict(zip(REFUSALS, (400, 413, 409, 403, 409, 409, 409, 403, 429, 409, 503, 503, 429, 409), strict=True),
                   not_found=404, unknown_parameter=400, too_many_requests=429, no_history=503)
GOODBYES = "version other_world bad_hello oversized not_ready busy no_history too_fast forged malformed".split()


class Invalid(Exception):
    pass


def require(condition, complaint):
    if not condition:
        raise Invalid(complaint)


def H(name, data):
    return blake3(data, key=f"hollowmere/{name}".encode().ljust(32, b"\0")).digest()


def sized(data):
    return pack("<I", len(data)) + data


def listed(items):
    return pack("<I", len(items)) + b"".join(items)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        require(self.at <= len(self.data), "bytes are missing")
        return self.data[self.at - count:self.at]

    def uint(self, size):
        return int.from_bytes(self.take(size), "little")

    def tag(self, variants):
        tag = self.uint(1)
        require(tag < variants, "an unknown tag")
        return tag

    def bytes(self):
        return self.take(self.uint(4))

    def hash(self):
        return self.take(32)

    def list(self, read):
        return [read(self) for _ in range(self.uint(4))]

    def option(self, read):
        return read(self) if self.tag(2) else None


def decode(read, data):
    reader = Reader(data)
    value = read(reader)
    require(reader.at == len(data), "trailing bytes")
    return value


def world_id(founding):
    world = founding["world"]
    return H("world", b"".join([
        sized(founding["name"].encode()),
        pack("<QIIHII", *(founding[k] for k in ("founded_at_ms", "tick_ms", "rules_version", "quorum", "tick_work", "notice_ticks"))),
        listed([card_bytes(card) for card in founding["witnesses"]]),
        listed([pack("<H", leader) for leader in founding["leaders"]]),
        pack("<Q", int(world["seed"])),
        pack("<6I", *(world[k] for k in ("citizens", "citizen_slots", "entities", "state_mb", "areas_per_side", "joins_per_tick"))),
        sized(founding["game"].encode()) + sized(founding["game_params"].encode()),
        bytes.fromhex(founding["first_state"]["entities"] + founding["first_state"]["scenes"]),
    ]))


def boundary(founding, tick):
    """In seconds of Unix time."""
    return (founding["founded_at_ms"] + tick * founding["tick_ms"]) / 1000


# Certificates. signatures.py verifies them.

class Header(namedtuple("Header", "world tick epoch previous inputs receipts entities scenes")):
    @staticmethod
    def read(r):
        return Header(r.hash(), r.uint(8), r.uint(8), r.hash(), r.hash(), r.hash(), r.hash(), r.hash())

    def state_hash(self):
        return H("header", self.world + pack("<QQ", self.tick, self.epoch) + b"".join(self[3:]))


def first_header(founding):
    roots = (bytes.fromhex(founding["first_state"][tree]) for tree in ("entities", "scenes"))
    return Header(world_id(founding), 0, 0, EMPTY, H("inputs", listed([]) + b"\0"), EMPTY, *roots)


class Certificate(namedtuple("Certificate", "header signers signature")):
    @staticmethod
    def read(r):
        return Certificate(Header.read(r), r.bytes(), r.take(48))

    @staticmethod
    def from_json(json):
        header = {name: value if name in ("tick", "epoch") else bytes.fromhex(value) for name, value in json["header"].items()}
        return Certificate(Header(**header), bytes.fromhex(json["signers"]), bytes.fromhex(json["signature"]))


# Trees

def read_proof(r):
    return r.bytes(), tuple(r.list(Reader.hash))


def climb(leaves, depth, sibling):
    """The root above `leaves`, a map from index to hash. `sibling(is_between)` gives each missing child in turn."""
    for _ in range(depth):
        parents, first, last = {}, min(leaves, default=0), max(leaves, default=0)
        for parent in sorted({index // 4 for index in leaves}):
            children = b"".join([leaves.get(child) or sibling(first < child < last) for child in range(4 * parent, 4 * parent + 4)])
            parents[parent] = EMPTY if children == EMPTY * 4 else H("node", children)
        leaves = parents
    return leaves.get(0, EMPTY)


def verify_proof(proof, depth, leaves, root, is_range=False):
    """A range has nothing between its leaves."""
    verify_leaves(proof, depth, tuple(leaves.items()), root, is_range)


@cache  # selftest.py reads one record many times
def verify_leaves(proof, depth, leaves, root, is_range):
    present, hashes = proof
    bits, hashes, siblings = int.from_bytes(present, "little"), list(reversed(hashes)), 0

    def sibling(is_between):
        nonlocal siblings
        siblings += 1
        if not bits >> (siblings - 1) & 1:
            return EMPTY
        require(not (is_range and is_between), "a proof passes over a part of its range")
        require(hashes, "a proof runs out of hashes")
        require(hashes[-1] != EMPTY, "a proof lists an empty sibling")
        return hashes.pop()

    require(climb(dict(leaves), depth, sibling) == root, "a proof leads to another root")
    require(not hashes and len(present) == (siblings + 7) // 8, "a proof has the wrong length")
    require(not bits >> siblings, "a proof has a spare bit set")


class Receipt(namedtuple("Receipt", "action key sequence outcome")):
    @staticmethod
    def read(r):
        return Receipt(r.hash(), r.take(32), r.uint(8), r.bytes())


def receipts_leaf(receipts):
    encoded = [r.action + r.key + pack("<Q", r.sequence) + sized(r.outcome) for r in receipts]
    return H("receipts", listed(encoded)) if receipts else EMPTY


class ReceiptsProof(namedtuple("ReceiptsProof", "receipts proof")):
    @staticmethod
    def read(r):
        return ReceiptsProof(r.list(Receipt.read), read_proof(r))

    def verify(self, citizen, header):
        verify_proof(self.proof, 12, {citizen: receipts_leaf(self.receipts)}, header.receipts)
        return self.receipts


class EntityProof(namedtuple("EntityProof", "record pages proof")):
    @staticmethod
    def read(r):
        return EntityProof(r.bytes(), r.hash(), read_proof(r))

    def verify(self, entity, header):
        leaf = H("entity", self.pages + self.record) if self.record or self.pages != EMPTY else EMPTY
        verify_proof(self.proof, 12, {entity: leaf}, header.entities)
        return self.record


def card_bytes(card):
    return sized(card["name"].encode()) + bytes.fromhex(card["ed25519"] + card["bls"] + card["possession"])


def read_card(r: "Reader") -> dict[str, str]:
    """As in the founding record's JSON."""
    return {"name": r.bytes().decode(errors="replace"), "ed25519": r.take(32).hex(), "bls": r.take(96).hex(), "possession": r.take(48).hex()}


# One of the last three is not None.
SizeChange = namedtuple("SizeChange", "epoch first_tick tick_work added removed slots", defaults=(None, None, None))


class SeatChange(namedtuple("SeatChange", "epoch first_tick seat card tick_work address url")):
    @staticmethod
    def read(r):
        """Gives a `SizeChange` if the record is one."""
        require(r.uint(1) == 0xff, "a hand-over that changes no seat")
        epoch, first_tick, seat = r.uint(8), r.uint(8), r.uint(2)
        if seat != 0xffff:
            return SeatChange(epoch, first_tick, seat, read_card(r), r.uint(4), r.bytes(), r.bytes())
        change, kind, count = SizeChange(epoch, first_tick, r.uint(4)), r.uint(1), r.uint(4)
        require(kind <= 2, "a hand-over of an unknown kind")
        if kind == 0:
            return change._replace(added=[(read_card(r), r.bytes(), r.bytes())[0] for _ in range(count)])
        return change._replace(removed=[r.uint(2) for _ in range(count)]) if kind == 1 else change._replace(slots=count)


class Handover(namedtuple("Handover", "certificate entity")):
    @staticmethod
    def read(r):
        return Handover(Certificate.read(r), EntityProof.read(r))

    def verify(self):
        """The certificate is the caller's to verify."""
        return decode(SeatChange.read, self.entity.verify(HANDOVER, self.certificate.header))


class PageProof(namedtuple("PageProof", "entity hashes page")):
    @staticmethod
    def read(r):
        return PageProof(EntityProof.read(r), r.list(Reader.hash), r.bytes())

    def verify(self, entity, number, header):
        self.entity.verify(entity, header)
        require(H("pages", b"".join(self.hashes)) == self.entity.pages, "the pages' hashes are not the entity's")
        require(self.hashes[number:number + 1] == [H("page", self.page)], "a page has another hash")


# Scenes

def reversed_id(bits):
    return int(f"{bits:024b}"[::-1], 2)


@cache
def wire_key(key):
    return (key & 128) << 24 | reversed_id(key >> 8) << 7 | key & 127


@cache
def plain_key(data):
    key = int.from_bytes(data, "little")
    return reversed_id(key >> 7 & 0xffffff) << 8 | key >> 24 & 128 | key & 127


@lru_cache(4096)
def scene_entries(data):
    """By id * 256 + part. Most of the judging is spent here, so there is no `Reader`."""
    at, entries = 0, {}
    while at + 5 <= len(data):
        end = at + 5 + data[at + 4]
        entries[plain_key(data[at:at + 4])], at = data[at + 5:end], end
    require(at == len(data), "bytes are missing")
    return entries


def joined(entries):
    return b"".join(pack("<IB", wire_key(key), len(entries[key])) + entries[key] for key in sorted(entries, key=wire_key))


def is_shown(key, viewer, thinning):
    return key & 128 or (key >> 8 ^ viewer) % 2 ** thinning == 0


@cache
def apply_delta(scene, delta, viewer, thinning):
    changes = scene_entries(delta)
    require(joined(changes) == delta and all(is_shown(key, viewer, thinning) for key in changes), "a delta is out of shape")
    entries = scene_entries(scene)
    require(all(sight != entries.get(key, b"") for key, sight in changes.items()), "a change changes nothing")
    return joined({key: sight for key, sight in (entries | changes).items() if sight and is_shown(key, viewer, thinning)})


def size(entries):
    return sum(key % 256 == 0 for key in entries), sum(5 + len(sight) for sight in entries.values())


def total(sizes):
    return tuple(map(sum, zip(*sizes)))


def split(left, right):
    return H("split", pack("<32sII32sII", left[0], *left[1], right[0], *right[1])), total([left[1], right[1]])


def trie(entries, depth):
    """The node's hash, and its size: its count of citizens and its bytes."""
    if depth < 24 and size(entries)[1] > 4096:
        return split(*(trie({key: sight for key, sight in entries.items() if key >> 8 + depth & 1 == side}, depth + 1) for side in (0, 1)))
    return H("sights", joined(entries)) if entries else EMPTY, size(entries)


def read_unseen(r):
    return tuple(r.list(lambda r: (r.take(32), (r.uint(4), r.uint(4))))), r.bytes()


@cache
def complete(scene, viewer, thinning, siblings, rest):
    """The whole scene's hash, the size of what is shown, and of what would be with one bit less of thinning."""
    entries, rest, reached = scene_entries(scene), scene_entries(apply_delta(b"", rest, viewer, 0)), len(siblings)
    require(reached <= thinning <= 24, "too many siblings, or too much thinning")
    require(all(is_shown(key, viewer, reached) and not is_shown(key, viewer, thinning) for key in rest), "a citizen is passed off as unseen")
    citizens = {key: sight for key, sight in (entries | rest).items() if sight and not key & 128}
    shown, wider = (size({key: sight for key, sight in citizens.items() if is_shown(key, viewer, bits)}) for bits in (thinning, max(thinning - 1, 0)))
    node = trie(citizens, reached)
    for depth, sibling in reversed(list(enumerate(siblings))):
        node = split(sibling, node) if viewer >> depth & 1 else split(node, sibling)
        wider = total([wider, sibling[1]]) if depth == thinning - 1 else wider
    roots = node[0] + trie({key: sight for key, sight in entries.items() if key & 128}, 0)[0]
    return H("scene", roots) if any(roots) else EMPTY, shown, wider


def is_too_large(count, length):
    return count > 12_000 or length > 700_000


def verify_scenes(scenes, viewer, thinning, unseen, proof, header):
    require(len(unseen) == (len(scenes) if thinning else 0), "the unseen are not accounted for")
    unseen = unseen or [((), b"")] * len(scenes)
    hashes, shown, wider = zip(*(complete(scene, viewer, thinning, *others) for scene, others in zip(scenes.values(), unseen)))
    # No story comes near the rate of changes that allows more thinning than this.
    require(not is_too_large(*total(shown)) and (thinning == 0 or is_too_large(*total(wider))), "a crowd is not thinned by the rule")
    verify_proof(proof, 8, dict(zip(scenes, hashes)), header.scenes)


def area_index(x, y):
    return sum((x >> k & 1) << 2 * k | (y >> k & 1) << 2 * k + 1 for k in range(8))


@cache
def areas_around(centre, areas_per_side):
    """Their leaf indices, rising."""
    xs, ys = ([v for v in (c - 1, c, c + 1) if 0 <= v < areas_per_side] for c in centre)
    return sorted(area_index(x, y) for x in xs for y in ys)


class SceneProof(namedtuple("SceneProof", "thinning scene unseen proof")):
    @staticmethod
    def read(r):
        return SceneProof(r.uint(1), r.bytes(), r.option(read_unseen), read_proof(r))

    def verify(self, x, y, header):
        scenes = {area_index(x, y): apply_delta(b"", self.scene, 0, self.thinning)}
        verify_scenes(scenes, 0, self.thinning, [self.unseen] if self.unseen else [], self.proof, header)


class Surroundings(namedtuple("Surroundings", "centre thinning scenes unseen proof")):
    @staticmethod
    def read(r):
        return Surroundings(r.take(2), r.uint(1), r.list(lambda r: (r.tag(2), r.bytes())), r.list(read_unseen), read_proof(r))

    def verify(self, held, areas_per_side, header, viewer=0):
        """Returns the scenes to hold from now on, by leaf index."""
        areas, scenes = areas_around(self.centre, areas_per_side), {}
        require(areas and len(areas) == len(self.scenes), "the wrong number of scenes")
        for area, (is_whole, data) in zip(areas, self.scenes):
            require(is_whole or area in held, "a delta for an area that is not held")
            scenes[area] = apply_delta(b"" if is_whole else held[area], data, viewer, self.thinning)
        verify_scenes(scenes, viewer, self.thinning, self.unseen, self.proof, header)
        return scenes


# Actions

class Action(namedtuple("Action", "world citizen key sequence expiry verb signature")):
    @staticmethod
    def read(r, signature_length=64):
        return Action(r.take(4), r.uint(4), r.take(32), r.uint(8), r.uint(8), r.bytes(), r.take(signature_length))

    @staticmethod
    def sign(world, citizen, signing_key, sequence, expiry, verb):
        action = Action(world[:4], citizen, bytes(signing_key.verify_key), sequence, expiry, verb, b"")
        return action._replace(signature=signing_key.sign(b"\x31hollowmere/action" + world + action.body()).signature)

    def is_signed(self, world):
        try:
            return bool(VerifyKey(self.key).verify(b"\x31hollowmere/action" + world + self.body(), self.signature))
        except BadSignatureError:
            return False

    def body(self):
        return self.world + pack("<I32sQQ", self.citizen, self.key, self.sequence, self.expiry) + sized(self.verb)

    def encode(self):
        return self.body() + self.signature

    def json(self):
        return {name: value.hex() if isinstance(value, bytes) else value for name, value in self._asdict().items()}

    def id(self):
        return H("action", self.body())

    def work(self):
        return max(1 + (self.verb[0] >> 5 if self.verb else 0), -(-len(self.encode()) // 160))

    def number(self):
        return self.citizen, self.key, self.sequence

    def life(self):
        return range(min(max(self.expiry - LIFE_TICKS, 1), self.expiry), self.expiry + 1)

    def fate_in(self, tick, receipts):
        """The table of section 6, for one tick of the action's life."""
        rivals = [r for r in receipts if (r.key, r.sequence) == (self.key, self.sequence)]
        if any(r.action == self.id() for r in rivals):
            return "applied"
        if rivals and self.citizen < IDS_MAX:
            return "displaced"
        return "expired" if tick == self.expiry else None


class ActionsProof(namedtuple("ActionsProof", "through actions proof")):
    @staticmethod
    def read(r):
        return ActionsProof(r.uint(4), r.list(lambda r: (Action.read(r, signature_length=0), r.bytes())), read_proof(r))

    def verify(self, first, last, header):
        """Returns the receipts by citizen."""
        require(self.through == last or self.through < last and len(self.actions) >= FULL_PAGE, "a page ends early or late")
        ids, receipts = [first, *(action.citizen for action, _ in self.actions), self.through], {}
        require(ids == sorted(ids), "a page's citizens are out of order or out of its range")
        for action, outcome in self.actions:
            receipts.setdefault(action.citizen, []).append(Receipt(action.id(), action.key, action.sequence, outcome))
        verify_proof(self.proof, 12, {citizen: receipts_leaf(receipts.get(citizen, [])) for citizen in ids}, header.receipts, is_range=True)
        return receipts


class FateProof(namedtuple("FateProof", "certificate ticks")):
    @staticmethod
    def read(r):
        return FateProof(Certificate.read(r), r.list(lambda r: (Header.read(r), ReceiptsProof.read(r))))

    def verify(self, action):
        """Returns the fate and its tick. The certificate is the caller's to verify."""
        headers = [header for header, _ in self.ticks]
        require(headers and headers[-1] == self.certificate.header, "a fate's last header is not the certified one")
        require(all(a.state_hash() == b.previous for a, b in zip(headers, headers[1:])), "a fate's headers are no chain")
        for header, proof in self.ticks:
            receipts = proof.verify(action.citizen, header)
            if header.tick in action.life() and (fate := action.fate_in(header.tick, receipts)):
                require(fate != "expired" or headers[0].tick <= action.life()[0], "an expiry's proof begins too late")
                return fate, header.tick
        raise Invalid("a fate's proof proves none")


# The stream

Status = namedtuple("Status", "newest")
Update = namedtuple("Update", "certificate receipts record surroundings")
Refusal = namedtuple("Refusal", "action reason is_final")
Goodbye = namedtuple("Goodbye", "reason")
Recalled = namedtuple("Recalled", "certificate receipts")


def hello(world, citizen=None, after=None, centre=None, area=None, skip_from=NEVER_SKIP):
    follow = b"\1" + area if area else b"\0" if citizen is None else pack("<BI", 2, citizen)
    resume = b"\0" if after is None else pack("<BQ", 1, after) + (b"\1" + centre if centre else b"\0")
    return pack("<BH", 0, 1) + world + follow + resume + pack("<Q", skip_from)


def submit(action):
    return b"\1" + action.encode()


def recall(first, last):
    return pack("<BQQ", 2, first, last)


def read_reply(r):
    match r.tag(7):
        case 0:
            return Status(r.uint(8))
        case 1:
            return Update(Certificate.read(r), r.option(ReceiptsProof.read), r.option(EntityProof.read), r.option(Surroundings.read))
        case 2:
            return Refusal(r.option(Reader.hash), REFUSALS[r.tag(len(REFUSALS))], r.tag(2))
        case 3:
            return Goodbye(GOODBYES[r.tag(len(GOODBYES))])
        case 4:
            return Recalled(Certificate.read(r), ReceiptsProof.read(r))
        case 5:
            raise Invalid("a pong, though the audit sends no ping")
        case 6:
            return Handover.read(r)


# History

def history_request(first):
    return pack("<QHH?", first, 256, 0, False)


def read_history_answer(r):
    """Returns the encoded records. An audit's ticks are too small to come in pieces."""
    _newest, pieces = r.uint(8), r.uint(2)
    require(pieces <= 1, "a record in pieces")
    return r.list(Reader.bytes)


Seed = namedtuple("Seed", "leader signature")


@cache
def verify_tick_body(header, body):
    """Of a `TickRecord` without its certificate, returns the actions, each citizen's receipts, and the seed."""
    inputs, seed, outcomes = decode(lambda r: (r.list(Action.read), r.option(lambda r: r.take(2 + 48)), r.list(lambda r: r.option(Reader.bytes))), body)
    require(H("inputs", listed([action.encode() for action in inputs]) + (b"\1" + seed if seed else b"\0")) == header.inputs, "the inputs have another hash")
    require(all(a[:-1] < b[:-1] for a, b in zip(inputs, inputs[1:])), "the inputs are not distinct and sorted")
    require(len(inputs) == len(outcomes), "not one outcome for each input")
    receipts = {}
    for action, outcome in zip(inputs, outcomes):
        if outcome is not None:
            receipts.setdefault(action.citizen, []).append(Receipt(action.id(), action.key, action.sequence, outcome))
    leaves = {citizen: receipts_leaf(its) for citizen, its in receipts.items()}
    require(climb(leaves, 12, lambda _: EMPTY) == header.receipts, "the outcomes give another root of receipts")
    return inputs, receipts, seed and Seed(*unpack("<H48s", seed))


def forget():
    for function in (verify_leaves, apply_delta, complete, verify_tick_body):
        function.cache_clear()
