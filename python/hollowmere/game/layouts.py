"""The game's bytes (docs/reference/rules.md). Each verb, outcome and sight is a class, for `match`."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Annotated, Literal

from ..borsh import I8, U8, U16, U32, U64, Codec, Lie, Struct, codec, decode, repeated
from ..layouts import Account, AccountOutcome, AccountVerb, Area, read_record
from ..social import Box, Handles, Lists
from .tables import CreatureKind, Good, Quest, Recipe, ResourceKind

Side = Literal["buy", "sell"]
Slot = Literal["tool", "weapon", "armour"]
# fmt: off
Failure = Literal[
    "malformed", "bad_text", "blocked", "no_such_target", "out_of_reach", "exhausted", "unskilled", "not_enough",
    "already_slain", "winded", "bad_amount", "wrong_good", "no_such_order", "no_such_vault", "plot_taken",
    "has_other_plot", "too_many_orders", "bound", "no_such_offer", "too_much_said",
]
# fmt: on


class Tile(Struct):
    x: U16
    y: U16


class Walk(Struct):
    to: Tile
    from_dx: I8
    from_dy: I8
    started: U32


class Lot(Struct):
    good: Good
    amount: U64


_lots = repeated(Lot, codec(U8))


class _Amounts(Counter[Good]):
    """`dataclasses.asdict` makes a dictionary anew from its pairs, and a plain `Counter` would count those."""

    def __init__(self, amounts: Mapping[Good, int] | Iterable[tuple[Good, int]] = ()) -> None:
        super().__init__(dict(amounts))

    def __repr__(self) -> str:
        return repr(Counter(self))


# A good of which there is none counts as 0.
Goods = Annotated[
    Counter[Good],
    Codec(
        lambda reader: _Amounts((lot.good, lot.amount) for lot in _lots.read(reader)),
        lambda goods: _lots.write([Lot(*held) for held in goods.items()]),
    ),
]


class Terms(Struct):
    gives: list[Lot]
    wants: list[Lot]


class _Limit(Struct):
    side: Side
    good: Good
    price: U32


class _Stash(Struct):
    vault: U32
    good: Good
    amount: U64


# Verbs.


class Move(Struct, tag=0x01):
    to: Tile


class Travel(Struct, tag=0x22):
    area: Area


class Say(Struct, tag=0x83):
    text: str


class Gather(Struct, tag=0x04):
    resource: U32


class Craft(Struct, tag=0x05):
    recipe: Recipe
    times: U16 = 1


class Attack(Struct, tag=0x06):
    creature: U32


class Trade(_Limit, tag=0x27):
    amount: U32


class Cancel(Struct, tag=0x28):
    order: U32


class Deposit(_Stash, tag=0x89): ...


class Withdraw(_Stash, tag=0x8A): ...


class Build(Struct, tag=0x8B):
    plot: U32
    material: Good


class Equip(Struct, tag=0x10):
    good: Good


class Mend(Struct, tag=0x11):
    slot: Slot


class Claim(Struct, tag=0x12): ...


class Offer(Struct, tag=0x33):
    to: U32
    terms: Terms


class Accept(Struct, tag=0x34):
    from_: U32
    terms: Terms


class Retract(Struct, tag=0x15): ...


class Finish(Struct, tag=0x16):
    quest: Quest


class Swap(Struct, tag=0x17):
    good: Good
    worn: Good | None


class ClaimHandle(Struct, tag=0xF8):
    handle: str


class Befriend(Struct, tag=0xF9):
    citizen: U32
    is_on: bool = True


class Mute(Struct, tag=0xFA):
    citizens: list[U32]
    is_on: bool = True


class Subscribe(Struct, tag=0xFB):
    citizen: U32
    is_on: bool = True


class Letter(Struct, tag=0xFC):
    to: U32
    sealed: bytes


class Visit(Struct, tag=0x3D):
    citizen: U32


# fmt: off
Verb = (
    Move | Travel | Say | Gather | Craft | Attack | Trade | Cancel | Deposit | Withdraw | Build | Equip | Mend | Claim
    | Offer | Accept | Retract | Finish | Swap | ClaimHandle | Befriend | Mute | Subscribe | Letter | Visit
    | AccountVerb
)
# fmt: on

# Outcomes.


class Harm(Struct):
    taken: U8
    health: U8
    remedy: Good | None
    coins_lost: U64


class Failed(Struct, tag=0):
    failure: Failure


class Joined(Struct, tag=1):
    at: Tile
    inherited: bool


class Moved(Walk, tag=2): ...


class Said(Struct, tag=3): ...


class Gathered(Struct, tag=4):
    good: Good
    amount: U8
    harm: Harm | None


class Crafted(Struct, tag=5):
    recipe: Recipe
    times: U16


class Fought(Struct, tag=6):
    kind: CreatureKind
    dealt: U8
    coins_won: U16
    drops: U8
    harm: Harm | None


class Traded(_Limit, tag=7):
    filled: U32
    coins: U64
    resting: U32
    order: U32


class Cancelled(_Limit, tag=8):
    filled: U32
    coins: U64
    returned: U32
    order: U32


class Deposited(_Stash, tag=9):
    holds: U64


class Withdrew(_Stash, tag=10):
    holds: U64


class Built(Struct, tag=11):
    plot: U32
    material: Good
    claimed: bool
    size: U32


class Equipped(Struct, tag=12):
    good: Good


class Mended(Struct, tag=13):
    slot: Slot
    coins: U32


class Rewarded(Struct, tag=14):
    quest: Quest


class Offered(Struct, tag=15):
    to: U32
    until: U32


class Accepted(Struct, tag=16):
    from_: U32
    terms: Terms


class Retracted(Struct, tag=17): ...


# fmt: off
Outcome = (
    Failed | Joined | Moved | Said | Gathered | Crafted | Fought | Traded | Cancelled | Deposited | Withdrew | Built
    | Equipped | Mended | Rewarded | Offered | Accepted | Retracted | AccountOutcome
)
# fmt: on

# Sights.


class Walker(Walk, tag=0):
    """Where a citizen is. Its name, speech and offer are sights of their own, under the same id."""


class Resource(Struct, tag=1):
    kind: ResourceKind
    tile: Tile
    full_at: U32


class Foe(Struct):
    citizen: U32
    at: U32


class Party(Struct):
    first: Foe | None
    second: Foe | None
    third: Foe | None


class Creature(Struct, tag=2):
    kind: CreatureKind
    den: Tile
    wounds: U16
    struck_at: U32
    party: Party | None


class Plot(Struct, tag=3):
    tile: Tile
    owner: U32 | None
    size: U32
    held_until: U32


class Look(Struct):
    tool: Good | None
    weapon: Good | None
    armour: Good | None


class Name(Struct, tag=4):
    text: str
    look: Look

    @property
    def name(self) -> str:
        return self.text.partition("\t@")[0]

    @property
    def handle(self) -> str | None:
        """Unique, unlike the name. No join can put a tab into a name."""
        return self.text.partition("\t@")[2] or None


class Speech(Struct, tag=5):
    at: U32
    text: str


class OpenOffer(Struct, tag=6):
    to: U32
    until: U32
    terms: Terms


Sight = Walker | Resource | Creature | Plot | Name | Speech | OpenOffer

# Records and pages.


class Experience(Struct):
    woodcraft: U32
    mining: U32
    herbalism: U32
    crafting: U32
    combat: U32


class Worn(Struct):
    good: Good
    uses: U16


class Gear(Struct):
    tool: Worn | None
    weapon: Worn | None
    armour: Worn | None


class Career(Struct):
    rested_at: U32
    strokes: U8
    xp: Experience
    gear: Gear
    quest: U8
    progress: U16


class Order(Struct):
    number: U32
    side: Side
    good: Good
    price: U32
    amount: U32
    pool: U32


class Dealings(Struct):
    bound: Goods
    packed_house: U32
    next_order: U32
    orders: list[Order]


class Belongings(Struct, tag=0):
    healed_at: U32
    bag: Goods
    plot: U32 | None
    vaults: U32
    career: Career
    dealings: Dealings


class Citizen(Belongings):
    name: str
    walk: Walk
    account: Account
    handle: str | None = None


class Level(Struct):
    price: U32
    open: U64
    older_pool: U32
    newer_pool: U32


class Book(Struct, tag=4):
    good: Good
    last_price: U32
    bids: list[Level]
    asks: list[Level]


class Pool(_Limit, tag=5):
    amount: U64
    filled: U64
    coins: U64


class Spare(Struct, tag=6):
    next: U32


Record = Citizen | Resource | Creature | Plot | Book | Pool | Spare | Handles


def read(record: bytes) -> Record | None:
    """Decodes what `World.record` or a tick proved. None if the id is vacant."""
    entity, account = read_record(record)
    if not entity:
        return None
    value: Record = (
        decode(Belongings | Book | Pool | Spare | Handles, entity.body)
        if entity.body
        else decode(Resource | Creature | Plot, entity.sights[0].sight)
    )
    if not isinstance(value, Belongings):
        return value
    if not account or len(entity.sights) < 2:
        raise Lie("a citizen's record lacks a part")
    walk, name = Walker.decode(entity.sights[0].sight), Name.decode(entity.sights[1].sight)
    return Citizen(**vars(value), name=name.name, walk=walk, account=account, handle=name.handle)


class Vault(Struct, tag=0):
    holds: Goods
    written: U32
    scroll: bytes


class Journal(Struct, tag=1):
    written: U32
    scroll: bytes


class House(Struct, tag=2):
    written: U32
    scroll: bytes


Page = Vault | Journal | House | Lists | Box
