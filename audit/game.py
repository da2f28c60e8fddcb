"""The little of docs/rules.md that the audit plays and reads."""

from collections import namedtuple
from functools import cache
from struct import pack, unpack

from protocol import Reader, sized

NEWCOMER_COINS = 30
COIN = 0
WINDOW = 512
SPEECH_TICKS = 20


def join(name):
    return b"\xe0" + sized(name.encode())


def say(text):
    return b"\x83" + sized(text.encode())


def any_verb(chance, areas_per_side):
    """Of these, only a deposit and a withdrawal change the coins in the bag."""
    tiles = 32 * areas_per_side
    verbs = {
        pack("<BHH", 1, chance.randrange(tiles), chance.randrange(tiles)): 20,  # move
        pack("<BBB", 0x22, chance.randrange(areas_per_side), chance.randrange(areas_per_side)): 1,  # travel
        say(f"word {chance.random()}"): 20,
        pack("<BIBQ", 0x89, 0, COIN, chance.randint(1, 5)): 30,  # deposit
        pack("<BIBQ", 0x8A, 0, COIN, chance.randint(1, 5)): 28,  # withdraw
        b"\xfe no verb": 1,
    }
    return chance.choices(list(verbs), verbs.values())[0]


def dear_verb(chance):
    """One is dear by its tag, one by its length, and one writes a page."""
    return chance.choice([b"\xfe no verb", b"\xfe no verb", b"\1" + bytes(255), say(f"{chance.random():.<100}")])


def area_of(record):
    """None for an entity that is nowhere."""
    return Reader(record).option(lambda r: r.take(2))


def coins_gained(outcome):
    """What an outcome put into the bag."""
    if outcome[0] == 1:
        return NEWCOMER_COINS
    if outcome[0] in (9, 10):
        amount = int.from_bytes(outcome[6:14], "little")
        return -amount if outcome[0] == 9 else amount
    return 0


def coins_in_bag(record):
    return Citizen.read(record).coins if record else 0


class Citizen(namedtuple("Citizen", "parts coins acted_at windows")):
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
        coins = dict((body.uint(1), body.uint(8)) for _ in range(body.uint(1))).get(COIN, 0)
        _spent, acted_at, _has_earned = r.uint(1), r.uint(8), r.tag(2)
        keys = r.list(lambda r: (r.take(32), r.tag(2), r.option(lambda r: r.uint(8)), r.uint(8), r.uint(64)))
        return Citizen(parts, coins, acted_at, {key: (highest, used) for key, _, _, highest, used in keys})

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
