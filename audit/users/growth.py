"""A committee that grows by the steps of docs/growing.md."""

import asyncio
import re

import world as audit
from handovers import until_tick
from plots import plot
from stage import Stage


async def grow(stage: Stage, count: int) -> int:
    """Up to the acceptance. Returns the larger committee's first tick."""
    group = [await stage.add_newcomer(0) for _ in range(count)]
    for node in group:
        await stage.step(node, "apply", must=True, ADDRESS=f"{stage.host(node)}:{audit.NOMINATED_PORT}")
    stage.start(*group)
    await stage.recover("the newcomers' start")
    _, hashes = await stage.step(0, "group-hash", must=True)
    await asyncio.gather(*(stage.step(node, "add", GROUP_HASH=re.findall("[0-9a-f]{64}", hashes)[-1]) for node in stage.witnesses))
    async with asyncio.timeout(60):
        while not (changes := await stage.get(0, "/v1/handovers")):
            await asyncio.sleep(0.5)
    stage.first_ticks |= dict.fromkeys(group, first := changes[0]["first_tick"])
    stage.witnesses += group
    return first


@plot(witnesses=4, users=1, newcomers=5)
async def growth(stage: Stage, _: float) -> None:
    """Four seats become nine. All are killed at the switch. Then a founder and the follower return on disks from before the vote, and a newcomer on none."""
    await stage.back_up(1, stage.follower)
    await until_tick(stage, await grow(stage, 5) + 0.05)
    await stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    await stage.recover_with_help("an outage at the switch")
    await asyncio.sleep(3)
    await stage.kill(*(harmed := [1, stage.follower, stage.newcomers[-1]]))
    stage.roll_back(1)
    stage.roll_back(stage.follower)
    stage.wipe(stage.newcomers[-1])
    stage.reboot(*harmed)
    stage.start(*harmed)
    await stage.recover_with_help("old and empty disks after the switch")
    await asyncio.sleep(5)
