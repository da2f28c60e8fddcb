"""Founds a guild, sends a caravan and takes the fort at home by sealed bid: `python marches.py [URL]`."""

import asyncio
import secrets
import sys
from typing import Annotated

from blake3 import blake3

from hollowmere import Area, Client, Tick, World, read_record
from hollowmere.borsh import U32, U64, Hash, Struct, decode, fixed

HOME, REVEAL_TICKS = Area(1, 1), 10
Salt = Annotated[bytes, fixed(16)]


class Work(Struct, tag=0x01): ...


class Found(Struct, tag=0x22):
    name: str


class Send(Struct, tag=0x65):
    to: Area
    gold: U32


class Seal(Struct, tag=0x26):
    hash: Hash


class Sealed(Struct):
    citizen: U32
    gold: U32
    salt: Salt


class Reveal(Struct, tag=0x27):
    at: Area
    gold: U32
    salt: Salt


class Done(Struct, tag=0): ...


class Made(Struct, tag=1):
    id: U32


class Refused(Struct, tag=2):
    why: str


class Fort(Struct, tag=2):
    holder: U32 | None
    siege_ends: U64 | None
    best_bid: U32
    best_guild: U32 | None
    seals: list[Hash]


async def act(me: Client, verb: Struct) -> Done | Made | Refused:
    """An action that never applied is safe to send again."""
    while (fate := await me.act(verb.encode())).kind != "applied":
        pass
    return Refused(fate.engine_outcome) if fate.engine_outcome else decode(Done | Made | Refused, fate.outcome)


async def make(me: Client, verb: Struct) -> int:
    outcome = await act(me, verb)
    return outcome.id if isinstance(outcome, Made) else sys.exit(f"{verb}: {outcome}")


async def main(url: str = "http://127.0.0.1:7700") -> None:
    async with World.open(url) as world:
        me, shape = await world.join("Python"), world.founding.record.world
        fort_id = shape.citizen_slots + 2 + HOME.y * shape.areas_per_side + HOME.x

        def fort(tick: Tick) -> Fort | None:
            entity, _ = read_record(tick.named.get(fort_id) or b"")
            return Fort.decode(entity.body) if entity else None

        guild, caravan = await asyncio.gather(make(me, Found("Pythons")), make(me, Send(Area(2, 1), 5)))
        me.name([fort_id, caravan])
        while not ((last := fort(me.tick)) and last.holder == guild):
            await asyncio.gather(*(act(me, Work()) for _ in range(8)))
            salt = secrets.token_bytes(16)
            await act(me, Seal(blake3(Sealed(me.citizen, 9, salt).encode()).digest()))
            await me.until(lambda tick: (it := fort(tick)) and tick.number + REVEAL_TICKS >= (it.siege_ends or 0))
            print("Revealing the bid:", await act(me, Reveal(HOME, 9, salt)))
            await me.until(lambda tick: (it := fort(tick)) and it.siege_ends is None)
        await me.until(lambda tick: tick.named.get(caravan, b"") is None)
        print("The fort is ours, and the caravan has arrived.")


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
