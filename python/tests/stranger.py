"""Run by crates/hollowmere/tests/operators/succession.rs, once every founder is gone."""

import asyncio
import sys

from hollowmere import World


async def main(world_id: str, url: str) -> None:
    # A lookup has to ask for the hand-overs, and a stream brings them by itself.
    async with World.open(url, world_id) as world:
        assert (await world.header()).epoch == 4
    async with World.open(url, world_id) as world:
        assert (await world.join("Latecomer")).tick.header.epoch == 4
        # A second connection says which committee it knows.
        assert (await world.watch()).tick.header.epoch == 4 and not world.gateways.liars


asyncio.run(asyncio.wait_for(main(*sys.argv[1:]), 180))
