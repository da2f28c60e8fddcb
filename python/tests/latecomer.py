"""Run by crates/hollowmere/tests/deployments/sizes.rs. Joins from the founding record alone."""

import asyncio
import sys

from hollowmere import World


async def main(url: str) -> None:
    async with World.open(url) as world:
        await world.header()
        client = await world.join("Latecomer")
        assert not world.gateways.liars
        print(
            f"joined as {client.citizen} among {len(world.founding.committee_at(client.tick.header.tick).cards)} seats"
        )


asyncio.run(asyncio.wait_for(main(sys.argv[1]), 170))
