import asyncio
import sys

from hollowmere import World


async def main(address: str) -> None:
    async with World.open(address) as world:
        tick = await (await world.watch()).next()
        print(f"Tick {tick.number} is certified.")


asyncio.run(main(sys.argv[1]))
