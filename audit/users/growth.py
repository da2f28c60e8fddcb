"""A committee that grows and shrinks by the steps of docs/growing.md."""

import asyncio
import re

import game
import protocol
import world as audit
from handovers import return_on_bad_disks, until_tick
from nacl.signing import SigningKey
from plots import Nemesis, plot, storms_until
from stage import Stage


async def accepted_switch(stage: Stage, epoch: int = 1) -> int:
    async with asyncio.timeout(60):
        while not isinstance(changes := await stage.get(0, "/v1/handovers"), list) or len(changes) < epoch:
            await asyncio.sleep(0.5)
    return changes[epoch - 1]["first_tick"]


async def nominate_group(stage: Stage, group: list[int], running: list[int]) -> None:
    for node in group:
        await stage.step(node, "apply", must=True, ADDRESS=f"{stage.host(node)}:{audit.NOMINATED_PORT}")
    stage.start(*running)
    await stage.recover("the newcomers' start")
    _, hashes = await stage.step(0, "group-hash", must=True)
    await asyncio.gather(*(stage.step(node, "add", GROUP_HASH=re.findall("[0-9a-f]{64}", hashes)[-1]) for node in stage.witnesses))


async def grow(stage: Stage, count: int) -> int:
    """Up to the acceptance. Returns the larger committee's first tick."""
    group = [await stage.add_newcomer(0) for _ in range(count)]
    await nominate_group(stage, group, group)
    stage.first_ticks |= dict.fromkeys(group, first := await accepted_switch(stage))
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


async def remove(stage: Stage, leavers: list[int]) -> int:
    """Up to the acceptance. Returns the smaller committee's first tick."""
    await asyncio.gather(*(stage.step(node, "remove", LEAVERS=" ".join(f"w{it}" for it in leavers)) for node in stage.witnesses))
    stage.removed_at |= dict.fromkeys(leavers, first := await accepted_switch(stage))
    return first


async def see_all_off(stage: Stage, leavers: list[int]) -> None:
    phases = [await stage.phase(node) for node in leavers]
    stage.expect("P102", {*phases} == {"retired"}, f"at tick {stage.due()} the leavers {leavers} say {phases}, and the switch was at {stage.removed_at[leavers[0]]}")
    await stage.kill(*leavers, gently=True)
    for node in leavers:
        stage.nodes.remove(node)
        stage.witnesses.remove(node)


@plot(users=1)
async def removal(stage: Stage, _: float) -> None:
    """Seven seats become four, of which three are renumbered. All are killed at the switch. Then each of those returns on an old or empty disk."""
    await stage.back_up(4, stage.follower)
    first = await remove(stage, leavers := [1, 2, 3])
    await until_tick(stage, first - 8)
    await stage.back_up(5)
    await until_tick(stage, first + stage.chance.uniform(-1, 1))
    await stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    await stage.recover_with_help("an outage at the switch")
    await asyncio.sleep(3)
    await see_all_off(stage, leavers)
    await return_on_bad_disks(stage, [(4, stage.roll_back), (5, stage.roll_back), (6, stage.wipe)], absent=0)


@plot(users=1)
async def removal_in_storms(stage: Stage, _: float) -> None:
    """The storms, from the acceptance of a removal of two or three of seven seats until after its switch."""
    await stage.back_up(*stage.nodes)
    first, nemesis = await remove(stage, leavers := stage.chance.sample(range(1, 6), stage.chance.choice([2, 3]))), Nemesis(stage)
    stage.spare = 1
    if await storms_until(stage, nemesis, first):
        await see_all_off(stage, leavers)
        await nemesis.storm(20, gap=1, longest=15)
        await nemesis.recover("a storm after the leavers went")


@plot(witnesses=4, users=1, newcomers=2)
async def motions(stage: Stage, _: float) -> None:
    """A group with an absent member is nominated beside more slots for citizens, and all are killed at the switch. The member turns up afterwards."""
    present, absent = group = [await stage.add_newcomer(0) for _ in range(2)]
    stage.nodes.remove(absent)
    await nominate_group(stage, group, [present])
    await asyncio.sleep(10)
    stage.expect("P103", not await stage.get(0, "/v1/handovers"), "a group with an absent member is not accepted")
    await asyncio.gather(*(stage.step(node, "add-slots", SLOTS=str(stage.founding["world"]["citizen_slots"] + 1000)) for node in stage.witnesses))
    first = await accepted_switch(stage)

    async def join_the_last_slot() -> str | None:
        action = protocol.Action.sign(stage.id, 2**24 - 1025, SigningKey.generate(), 0, stage.due() + 8, game.join("late"))
        await asyncio.gather(*(stage.get(node, "/v1/peer/actions", data=protocol.listed([action.encode()])) for node in stage.witnesses))
        await asyncio.sleep(7)
        return (await stage.get(0, f"/v1/fate/{action.encode().hex()}")).get("fate")

    early = await join_the_last_slot()
    await until_tick(stage, first + stage.chance.uniform(-1, 1))
    await stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    await stage.recover_with_help("an outage at the switch")
    stage.expect("P104", (fates := (early, await join_the_last_slot())) == ("expired", "applied"), f"before and after the switch, joins in an added slot were {fates}")
    stage.nodes.append(absent)
    stage.start(absent)
    stage.first_ticks |= dict.fromkeys(group, second := await accepted_switch(stage, epoch=2))
    await until_tick(stage, second + 5)
    stage.expect("P103", await stage.recover_with_help("the group's switch"), "the group's nomination outlasted another change, and both newcomers sign")
