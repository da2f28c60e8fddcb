"""The little of docs/reference/rules.md that the audit plays and reads."""

from collections import Counter, namedtuple
from functools import cache
from struct import pack, unpack

from market import BUY, CANCELLED, TRADED
from protocol import Reader, require, sized

COIN, WOOD, HERB, HIDE = 0, 1, 4, 5
GIFT = {COIN: 30, WOOD: 6, HERB: 2}
TREE, HARE, BOAR = 0, 0, 1  # both creatures drop hides
REACH, ROAMING = 8, 2
WINDOW = 512
SPEECH_TICKS = 20


def join(name):
    return b"\xe0" + sized(name.encode())


def say(text):
    return b"\x83" + sized(text.encode())


def travel(x, y):
    return pack("<BBB", 0x22, x, y)


def any_verb(chance, areas_per_side):
    """Of these, only a deposit and a withdrawal change the coins in the bag."""
    tiles = 32 * areas_per_side
    verbs = {
        pack("<BHH", 1, chance.randrange(tiles), chance.randrange(tiles)): 20,  # move
        travel(chance.randrange(areas_per_side), chance.randrange(areas_per_side)): 1,
        say(f"word {chance.random()}"): 20,
        pack("<BIBQ", 0x89, 0, COIN, chance.randint(1, 5)): 30,  # deposit
        pack("<BIBQ", 0x8A, 0, COIN, chance.randint(1, 5)): 28,  # withdraw
        b"\xfe no verb": 1,
    }
    return chance.choices(list(verbs), verbs.values())[0]


def traders_verb(chance, trees, prey, orders):
    """The gift cannot be traded, so a trader must earn. Its limits are few, so that orders meet and levels are shared."""
    verbs = {
        pack("<BI", 0x04, chance.choice(trees)): 2,  # gather
        pack("<BI", 0x06, chance.choice(prey)): 6,  # attack
        pack("<BBBII", 0x27, chance.randrange(2), chance.choice([WOOD, WOOD, HIDE]), chance.randint(1, 3), chance.randint(1, 2)): 9,  # trade
        pack("<BI", 0x28, chance.choice([0, *orders])): 1 + len(orders) // 2,  # cancel
    }
    return chance.choices(list(verbs), verbs.values())[0]


def in_reach(fixtures, walk):
    """The ids of the trees, and of the hares and boars, that are always in reach of a walk's end."""
    def ids(sights, reach):
        return [key // 256 for key, sight in fixtures.items() if tuple(sight[:2]) in sights
                and all(abs(a - b) <= reach for a, b in zip(unpack("<HH", sight[2:6]), unpack("<HH", walk[1:5])))]
    return ids([(1, TREE)], REACH), ids([(2, HARE), (2, BOAR)], REACH - ROAMING)


def dear_verb(chance):
    """One is dear by its tag, one by its length, and one writes a page."""
    return chance.choice([b"\xfe no verb", b"\xfe no verb", b"\1" + bytes(255), say(f"{chance.random():.<100}")])


def area_of(record):
    """None for an entity that is nowhere."""
    return Reader(record).option(lambda r: r.take(2))


class Deal(namedtuple("Deal", "tag side good limit filled coins rest order")):
    """The outcome `traded`, whose rest is resting, or `cancelled`, whose rest is returned."""

    @staticmethod
    def read(outcome):
        return Deal(*unpack("<BBBIIQII", outcome)) if outcome[0] in (TRADED, CANCELLED) else None


def gains(outcome):
    """What an outcome put into the bag, by good. Only those of the audit's own verbs are known."""
    r, gained = Reader(outcome[1:]), Counter()
    if outcome[0] == 1:
        gained.update(GIFT)
    elif outcome[0] in (4, 6):
        if outcome[0] == 4:
            good, gained[good] = r.take(2)
        else:
            _kind, _dealt, gained[COIN], gained[HIDE] = unpack("<BBHB", r.take(5))
        if r.tag(2):
            _taken_and_health, remedy, coins_lost = r.take(2), r.option(lambda r: r.uint(1)), r.uint(8)
            gained.subtract({COIN: coins_lost} | ({remedy: 1} if remedy else {}))
    elif deal := Deal.read(outcome):
        staked = deal.rest if deal.tag == TRADED else -deal.filled - deal.rest  # into a pool, or out of one
        if deal.side == BUY:
            gained.update({deal.good: deal.filled, COIN: -deal.coins - deal.limit * staked})
        else:
            gained.update({deal.good: -deal.filled - staked, COIN: deal.coins})
    elif outcome[0] in (9, 10):
        _vault, good, amount, _holds = unpack("<xIBQQ", outcome)
        gained[good] = -amount if outcome[0] == 9 else amount
    return gained


def bag(record):
    return Citizen.read(record).bag if record else {}


def first_book(founding):
    """The id of the coins' book, if they had one."""
    return founding["world"]["citizen_slots"] + founding["world"]["entities"] - founding["world"]["citizens"]


def read_book(record):
    """Its last price, and its bids and its asks as (limit, what is open)."""
    if not record:
        return 0, [], []
    r = Reader(record[4:])
    require(r.uint(1) == 4, "a record that is no book")
    _good, last_price = r.uint(1), r.uint(4)
    return last_price, *(r.list(lambda r: unpack("<IQ8x", r.take(20))) for _ in range(2))


class Citizen(namedtuple("Citizen", "parts bag acted_at windows")):
    """A record. Each part is the tick in which it fades, if any, and a sight.
    Each key's window is its `highest`, and its `used` as one number."""

    @staticmethod
    @cache
    def read(record):
        r = Reader(record)
        _area = r.option(lambda r: r.take(2))
        parts = [(r.option(lambda r: r.uint(8)), r.take(r.uint(1))) for _ in range(r.uint(1))]
        body = Reader(r.take(r.uint(2)))
        _kind, _healed_at = body.tag(1), body.uint(4)
        goods = {body.uint(1): body.uint(8) for _ in range(body.uint(1))}
        _spent, acted_at, _has_earned = r.uint(1), r.uint(8), r.tag(2)
        keys = r.list(lambda r: (r.take(32), r.tag(2), r.option(lambda r: r.uint(8)), r.uint(8), r.uint(64)))
        return Citizen(parts, goods, acted_at, {key: (highest, used) for key, _, _, highest, used in keys})

    def is_by_the_rules(self, area):
        """The record states its own area and when its speech fades, so both are checked against the walk's end and the speech's tick."""
        (walk_fades, walk), (name_fades, name), *speech = self.parts
        return (walk_fades is name_fades is None and (walk[0], len(walk), name[0]) == (0, 11, 4)
                and area == bytes(tile // 32 for tile in unpack("<HH", walk[1:5]))
                and all(sight[0] == 5 and until == int.from_bytes(sight[1:5], "little") + SPEECH_TICKS for until, sight in speech))

    def sights(self, citizen, now):
        """Its entries in its area's scene, by part. A resting citizen has none, and speech fades."""
        look = max(0, now - (now - citizen) % 32)
        if not self.acted_at or look - self.acted_at >= 300:
            return {}
        return {part: sight for part, (until, sight) in enumerate(self.parts) if sight and (until is None or look < until)}


def window(numbers):
    """What a record holds of a key that has used these numbers, given as the bits of one number."""
    highest = max(numbers.bit_length() - 1, 0)
    lowest = max(highest - WINDOW + 1, 0)
    used = numbers >> lowest << lowest % WINDOW
    return highest, (used | used >> WINDOW) % 2**WINDOW
