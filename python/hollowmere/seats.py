"""What a hand-over does to the seats and to the citizens' slots (docs/reference/protocol.md, "Hand-overs")."""

from .borsh import check
from .layouts import AddSeats, AddSlots, Arrival, Card, FoundingRecord, RemoveSeats, SeatChange, SizeChange

# The game's ids end here, and the slots that were added lie just below.
IDS_MAX = 2**24 - 1024

Change = SeatChange | SizeChange


def decode_change(record: bytes) -> Change:
    return SizeChange.decode(record) if record[17:19] == b"\xff\xff" else SeatChange.decode(record)


def added_slots_max(record: FoundingRecord) -> int:
    world = record.world
    return max(IDS_MAX - (world.citizen_slots + world.entities - world.citizens), 0) // 2


def arrivals(change: Change | None) -> list[Arrival]:
    match change:
        case SeatChange():
            return [Arrival(change.card, change.address, change.url)]
        case SizeChange(resize=AddSeats(added)):
            return added
    return []


def cards_after(cards: list[Card], change: Change) -> list[Card]:
    after = cards + [arrival.card for arrival in arrivals(change)]
    check(len({card.ed25519 for card in after}) == len(after), "the newcomer has a seat already")
    match change:
        case SeatChange():
            check(change.seat < len(cards), "the hand-over names no seat")
            return [change.card if seat == change.seat else card for seat, card in enumerate(cards)]
        case SizeChange(resize=AddSlots()):
            return cards
        case SizeChange(resize=RemoveSeats(seats)):
            check(seats == [seat for seat in range(len(cards)) if seat in seats], "the hand-over names no seat")
            count = len(cards) - len(seats)
            # The holders of the highest seats move into the gaps.
            movers = (card for seat, card in enumerate(cards) if seat >= count and seat not in seats)
            after = [next(movers) if seat in seats else card for seat, card in enumerate(cards[:count])]
    check(len(after) != len(cards) and 4 <= len(after) <= 256, "the number of seats is out of range")
    return after


def added_slots_after(added: int, change: Change, record: FoundingRecord) -> int:
    match change:
        case SizeChange(resize=AddSlots(total)):
            check(added < total <= added_slots_max(record), "the number of slots is out of range")
            return total
    return added
