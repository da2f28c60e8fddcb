"""What the Python client says of a bug in the rules of Marches, and of a join that they refuse."""

import asyncio
import sys

import pytest

from hollowmere import JoinRefused, World


async def main(url: str) -> None:
    async with World.open(url) as world:
        fate = await (await world.join("Cy")).act(b"\x1f")
        assert fate.engine_outcome == "rules_panicked", fate
        with pytest.raises(JoinRefused):
            await world.join("Raider")


asyncio.run(main(sys.argv[1]))
