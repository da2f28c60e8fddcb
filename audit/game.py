"""The little of docs/rules.md that the audit plays and reads."""

from struct import pack

from protocol import Reader, sized

NEWCOMER_COINS = 30
COIN = 0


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


def area_of(record):
    r = Reader(record)
    _kind, _name = r.tag(1), r.bytes()
    return bytes([r.uint(2) // 32, r.uint(2) // 32])


def coins_gained(outcome):
    """What an outcome put into the bag."""
    if outcome[0] == 1:
        return NEWCOMER_COINS
    if outcome[0] in (9, 10):
        amount = int.from_bytes(outcome[6:14], "little")
        return -amount if outcome[0] == 9 else amount
    return 0


def coins_in_bag(record):
    if not record:
        return 0
    r = Reader(record)
    _kind, _name, _walk = r.tag(1), r.bytes(), r.take(10)
    _speech, _healed_at = r.option(lambda r: (r.uint(4), r.bytes())), r.uint(4)
    return r.uint(8)
