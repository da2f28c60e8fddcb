"""The engine's bytes, under the names that docs/reference/protocol.md gives them."""

from typing import Annotated, Literal

from blake3 import blake3

from .borsh import U8, U16, U32, U64, Hash, Reader, Struct, check, codec, fixed, repeated, sized

EMPTY = bytes(32)


def digest(name: str, data: bytes) -> bytes:
    return blake3(data, key=f"hollowmere/{name}".encode().ljust(32, b"\0")).digest()


def digest_or_empty(name: str, data: bytes) -> bytes:
    return digest(name, data) if data else EMPTY


# Section 3: the founding record.


class Card(Struct):
    name: str
    ed25519: Hash
    bls: Annotated[bytes, fixed(96)]
    possession: Annotated[bytes, fixed(48)]


class WorldParams(Struct):
    seed: U64
    citizens: U32
    citizen_slots: U32
    entities: U32
    state_mb: U32
    areas_per_side: U32
    joins_per_tick: U32


class Roots(Struct):
    entities: Hash
    scenes: Hash


class FoundingRecord(Struct):
    name: str
    founded_at_ms: U64
    tick_ms: U32
    rules_version: U32
    quorum: U16
    tick_work: U32
    notice_ticks: U32
    witnesses: list[Card]
    leaders: list[U16]
    world: WorldParams
    game: str
    game_params: str
    first_state: Roots


# Sections 4 and 5: certificates and proofs.


class Header(Struct):
    world: Hash
    tick: U64
    epoch: U64
    previous: Hash
    inputs: Hash
    receipts: Hash
    entities: Hash
    scenes: Hash

    @property
    def state_hash(self) -> bytes:
        return digest("header", self.encode())


class Certificate(Struct):
    header: Header
    signers: bytes
    signature: Annotated[bytes, fixed(48)]


class SeatChange(Struct, tag=0xFF):
    epoch: U64
    first_tick: U64
    seat: U16
    card: Card
    tick_work: U32
    address: str
    url: str


class Arrival(Struct):
    card: Card
    address: str
    url: str


class AddSeats(Struct, tag=0):
    arrivals: list[Arrival]


class RemoveSeats(Struct, tag=1):
    seats: list[U16]


class AddSlots(Struct, tag=2):
    added: U32


class SizeChange(Struct, tag=0xFF):
    epoch: U64
    first_tick: U64
    seat: U16  # Always 0xFFFF, which tells this from a `SeatChange`.
    tick_work: U32
    resize: AddSeats | RemoveSeats | AddSlots


class Proof(Struct):
    present: bytes
    hashes: list[Hash]


class Receipt(Struct):
    action: Hash
    key: Hash
    sequence: U64
    outcome: bytes


class ReceiptsProof(Struct):
    receipts: list[Receipt]
    proof: Proof


class EntityProof(Struct):
    record: bytes
    pages: Hash
    proof: Proof


class PageProof(Struct):
    entity: EntityProof
    hashes: list[Hash]
    page: bytes


class Handover(Struct):
    certificate: Certificate
    entity: EntityProof


class Area(Struct):
    x: U8
    y: U8


class Size(Struct):
    count: U32
    length: U32

    def __add__(self, other: "Size") -> "Size":
        return Size(self.count + other.count, self.length + other.length)


class Node(Struct):
    hash: Hash
    size: Size


class Unseen(Struct):
    siblings: list[Node]
    rest: bytes


class SceneProof(Struct):
    thinning: U8
    scene: bytes
    unseen: Unseen | None
    proof: Proof


# Section 6: actions, records and accounts.


class ActionBody(Struct):
    world: Annotated[bytes, fixed(4)]
    citizen: U32
    key: Hash
    sequence: U64
    expiry: U64
    verb: bytes

    @property
    def id(self) -> bytes:
        return digest("action", self.encode())


class Action(Struct):
    body: ActionBody
    signature: Annotated[bytes, fixed(64)]


class TickReceipts(Struct):
    header: Header
    receipts: ReceiptsProof


class FateProof(Struct):
    certificate: Certificate
    ticks: list[TickReceipts]


class AccountKey(Struct):
    public: Hash
    owner: bool
    revoked_at: U64 | None
    highest: U64
    used: Annotated[bytes, fixed(64)]


class Account(Struct):
    spent: U8
    acted_at: U64
    has_earned: bool
    keys: list[AccountKey]

    def live_key(self, public: bytes) -> AccountKey | None:
        return next((key for key in self.keys if key.public == public and key.revoked_at is None), None)

    def has_used(self, public: bytes, sequence: int) -> bool:
        """A revoked key counts too, and so does a number that has fallen out of the key's window."""
        key = next((key for key in self.keys if key.public == public), None)
        if not key or sequence > key.highest:
            return False
        width = 8 * len(key.used)
        return key.highest - sequence >= width or bool(int.from_bytes(key.used, "little") >> sequence % width & 1)

    def safe_until(self, citizen_slots: int) -> int:
        """The last tick in which no newcomer can have taken this citizen's id, whatever it does from now on."""
        return 2**53 - 1 if self.has_earned else self.acted_at + lapse_ticks(citizen_slots)

    def is_still_of(self, public: bytes, safe_until: int) -> bool:
        """Whether this is still the citizen that had the key, and that was safe until that tick.

        The next holder of a lapsed id can add any public key. But its join is an action in a later tick, and it cannot
        use that key's numbers.
        """
        return self.acted_at <= safe_until or any(key.public == public and any(key.used) for key in self.keys)

    def may_be_squatted(self, public: bytes) -> bool:
        """Whether a stranger may have made this citizen and added the key, as a witness can with those of a join.

        Passing that join on then uses the key's number 0, so only a higher number shows that its holder plays here.
        """
        own = self.live_key(public)
        return bool(own and own.highest == 0 and any(key is not own and key.revoked_at is None for key in self.keys))


def lapse_ticks(citizen_slots: int) -> int:
    return max(4 * citizen_slots, 100)


class StoredSight(Struct):
    until: U64 | None
    sight: Annotated[bytes, sized(codec(U8))]


class Entity(Struct):
    """The part of a record that the game writes."""

    area: Area | None
    sights: Annotated[list[StoredSight], repeated(StoredSight, codec(U8))]
    body: Annotated[bytes, sized(codec(U16))]


def read_record(record: bytes) -> tuple[Entity | None, Account | None]:
    """A vacant id has neither an entity nor an account, and nor has a vote."""
    if record[:1] in (b"", b"\xff"):
        return None, None
    reader = Reader(record)
    entity, account = reader.read(Entity), reader.read(Account) if reader.left else None
    check(reader.left == 0, "bytes follow the account")
    return entity, account


class Join(Struct, tag=0xE0):
    name: str


class AddKey(Struct, tag=0x4C):
    key: Hash
    owner: bool


# Each verb of recovery begins as an `add_key` of 32 zero bytes, and has its tag where that has a `bool`.
RECOVERY_PREFIX = AddKey.tag + bytes(32)


class RevokeKey(Struct, tag=0x4D):
    key: Hash


class ReplaceKey(Struct, tag=0x4E):
    key: Hash


AccountVerb = Join | AddKey | RevokeKey | ReplaceKey
# fmt: off
AccountResult = Literal[
    "keys_changed", "malformed", "already_joined", "not_owner", "bad_key", "no_such_key", "too_many_keys",
    "last_owner", "rules_panicked", "over_budget", "broken_limit", "settlement_failed",
]
# fmt: on


class AccountOutcome(Struct, tag=0xFE):
    result: AccountResult


# Section 7: the stream.


class FollowTicks(Struct, tag=0): ...


class FollowArea(Struct, tag=1):
    area: Area


class FollowCitizen(Struct, tag=2):
    citizen: U32


Follow = FollowTicks | FollowArea | FollowCitizen


class Resume(Struct):
    after: U64
    centre: Area | None


class Hello(Struct, tag=0):
    version: U16
    world: Hash
    follow: Follow
    resume: Resume | None
    skip_from: U64


class Submit(Struct, tag=1):
    action: Action


class Recall(Struct, tag=2):
    first: U64
    through: U64


class Ping(Struct, tag=3):
    number: U64


class Knows(Struct, tag=4):
    committee: Hash


class Name(Struct):
    entity: U32
    page: U32 | None


class Names(Struct, tag=5):
    names: list[Name]


class RecordRequest(Struct, tag=6):
    pass


class LeanRequest(Struct, tag=7):
    pass


class FillerRequest(Struct, tag=8):
    pass


class Inquire(Struct, tag=9):
    citizen: U32


class Search(Struct, tag=10):
    citizen: U32
    first: U64
    through: U64
    every_tick: bool


class FullRequest(Struct, tag=11):
    after: U64


class Delta(Struct, tag=0):
    entries: bytes


class Whole(Struct, tag=1):
    entries: bytes


class LeanDelta(Struct, tag=2):
    data: bytes


class LeanWhole(Struct, tag=3):
    data: bytes


SceneChange = Delta | Whole | LeanDelta | LeanWhole


class Surroundings(Struct):
    centre: Area
    thinning: U8
    scenes: list[SceneChange]
    unseen: list[Unseen]
    proof: Proof


class Status(Struct, tag=0):
    newest: U64


class Update(Struct, tag=1):
    certificate: Certificate
    receipts: ReceiptsProof | None
    record: EntityProof | None
    surroundings: Surroundings | None


# fmt: off
Reason = Literal[
    "malformed", "oversized", "other_world", "forged", "expired", "number_used", "too_early", "unauthorised",
    "over_allowance", "duplicate", "busy", "not_ready", "join_elsewhere", "slot_taken",
]
# fmt: on


class Refusal(Struct, tag=2):
    action: Hash | None
    reason: Reason
    is_final: bool


class Goodbye(Struct, tag=3):
    reason: U8


class HandoverReply(Struct, tag=6):
    handover: Handover


class Pong(Struct, tag=5):
    number: U64


class Packed(Struct, tag=7):
    data: bytes


class Wait(Struct, tag=8):
    """A place in a full witness's line, by its word. `estimate_s` is None while the line has not moved."""

    ahead: U32
    estimate_s: U32 | None
    return_ms: U32


class Crowded(Struct, tag=9):
    pass


class HashChange(Struct):
    place: U16
    hash: Hash


class HashChanges(Struct):
    count: U16
    changed: list[HashChange]


class EntityChange(Struct):
    id: U32
    record: bytes
    pages: Hash
    page_hashes: HashChanges | None


class Named(Struct, tag=10):
    names: list[Name] | None
    entities: list[EntityChange]
    pages: list[bytes]
    present: bytes
    siblings: HashChanges


class Filler(Struct, tag=11):
    pass


class Recalled(Struct, tag=4):
    certificate: Certificate
    receipts: ReceiptsProof


class StandingReply(Struct, tag=12):
    certificate: Certificate
    record: EntityProof


class FoundTick(Struct):
    certificate: Certificate
    receipts: ReceiptsProof


class FoundReply(Struct, tag=13):
    ticks: list[FoundTick]


class Fullness(Struct, tag=14):
    tick: U64
    signers: bytes
    signature: Annotated[bytes, fixed(48)]


# fmt: off
Reply = (
    Status | Update | Refusal | Goodbye | Recalled | HandoverReply | Pong | Packed | Wait | Crowded | Named | Filler
    | StandingReply | FoundReply | Fullness
)
# fmt: on
