"""A hot key that its cold key replaces, by the steps of docs/keys.md."""

import asyncio
import re
import shutil

import world as audit
from handovers import until_tick
from plots import plot
from stage import Stage


async def adopt_cold_key(stage: Stage, node: int) -> str:
    _, words = await stage.step(node, "cold-new", must=True)
    cold_key = re.findall(r"cold-\w{20,}", words)[0]
    await stage.step(node, "cold-adopt", must=True, COLD_KEY=cold_key)
    await stage.kill(node)
    stage.start(node)
    await stage.recover("a restart with a cold key")
    await asyncio.sleep(10)
    return cold_key


@plot(witnesses=4, users=1, newcomers=1)
async def cold_rotation(stage: Stage, _: float) -> None:
    """A witness adopts a cold key and dies for good. That key alone seats a new one. All are killed at the acceptance and at the switch, and then the new key is needed."""
    cold_key = await adopt_cold_key(stage, leaver := 3)
    await stage.kill(leaver)
    stage.nodes.remove(leaver)

    await stage.step(successor := await stage.add_newcomer(0), "cold-adopt", must=True, COLD_KEY=cold_key)
    stage.start(successor)
    await stage.recover("the new key's start")
    shutil.move(stage.home(leaver) / "cold.key", stage.home(successor))
    for name in ("rotate", "cold-sign", "cold-submit"):
        await stage.step(successor, name, must=True, OLD_NAME=f"w{leaver}", ADDRESS=f"{stage.host(successor)}:{audit.NOMINATED_PORT}")
    async with asyncio.timeout(60):
        while not (changes := await stage.get(0, "/v1/handovers")):
            await asyncio.sleep(0.5)
    stage.first_ticks[successor], stage.leavers[successor], stage.witnesses[leaver] = changes[0]["first_tick"], leaver, successor

    for tick in (stage.due(), stage.first_ticks[successor] + 0.05):
        await until_tick(stage, tick)
        await stage.kill(*stage.nodes)
        stage.start(*stage.nodes)
        await stage.recover_with_help(f"an outage at tick {tick:.0f}")
    await stage.kill(1)
    killed_at = stage.due()
    await asyncio.sleep(6)
    newest = (await stage.get(0, "/v1/status")).get("newest") or 0
    stage.expect("P110", newest > killed_at + 2, f"with the new key needed for a quorum, the world went from tick {killed_at} to {newest}")
    stage.start(1)
    await stage.recover_with_help("a restart")
