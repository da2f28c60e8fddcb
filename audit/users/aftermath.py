"""Plots of losses after a hand-over or an amendment, and of links that are long."""

import asyncio
import re
from asyncio import sleep

from handovers import until_tick
from losses import expect_no_fork, new_receipt
from plots import begin_flood, plot, storms


async def leave_by_the_guide(stage, leaver):
    successor = await stage.hand_over(leaver, follow=0)
    await stage.step(leaver, "retire", must=True, seconds=200)
    await stage.step(leaver, "holders", must=True, seconds=90)
    await stage.see_off(leaver, successor)
    return successor


async def only_the_successor_knows(stage, harm):
    """If the guide's steps fail, the three are told of the successor's URL, so that the rest can be judged."""
    await stage.back_up(0, 1, 2)
    successor = await leave_by_the_guide(stage, 3)
    await sleep(25)
    _, before = await new_receipt(stage, "cli-ada")
    await stage.kill(0, 1, 2)
    for node in (0, 1, 2):
        harm(node)
        stage.reboot(node)
    stage.start(0, 1, 2)
    await sleep(20)
    epochs = [re.findall(r"epoch \d+", (await stage.command(node, "status"))[1]) for node in (0, 1, 2)]
    stage.expect("P26 P73 P75", epochs == [["epoch 1"]] * 3, f"20 s after their start, beside a successor that runs and knows their addresses, the three are in {epochs}")
    if not await stage.recover_with_help(f"a `{harm.__name__}` of all but the successor", patience=10):
        await stage.kill(0, 1, 2)
        stage.start(0, 1, 2, more=[f"--follow={stage.url(successor)}"])
        await stage.recover_with_help("the three were given the successor's URL", patience=20)
    await expect_no_fork(stage, before, "all that")
    await sleep(15)


@plot(witnesses=4, users=1, newcomers=1)
async def all_but_the_successor_wiped(stage, _):
    """A leaver has gone by the guide. Then the three founders who stay lose their disks, and their address lists do not name the successor."""
    await only_the_successor_knows(stage, stage.wipe)


@plot(witnesses=4, users=1, newcomers=1)
async def all_but_the_successor_restored(stage, _):
    """The same, but they return on copies from before the nomination."""
    await only_the_successor_knows(stage, stage.roll_back)


@plot(witnesses=4, users=1)
async def every_log_lost(stage, _):
    """Every witness loses its log folder, and nothing else. The follower runs on, and has every tick."""
    await sleep(20)
    await stage.kill(2, 3)
    await sleep(3)
    await stage.kill(0, 1)
    for node in stage.witnesses:
        stage.wipe(node, ["log"])
        stage.reboot(node)
    stage.start(*stage.witnesses)
    if not await stage.recover_with_help("every log was lost", patience=20):
        print((await stage.command(0, "status"))[1], flush=True)


@plot(witnesses=4, users=1, newcomers=1)
async def needed_successor_wiped(stage, _):
    """A dead witness's seat changes hands. The successor loses its disk just before its first tick, and another witness dies for good at that tick."""
    successor = await stage.hand_over(3, follow=0)
    await stage.kill(3)
    stage.nodes.remove(3)
    await until_tick(stage, (first := stage.first_ticks[successor]) - 1)
    await stage.kill(successor)
    async with asyncio.timeout(30):
        while not (await stage.get(0, f"/v1/ticks/{first - 1}")).get("state_hash"):
            await sleep(0.02)
    await stage.kill(2)
    stage.nodes.remove(2)
    stage.witnesses[3] = successor
    stage.wipe(successor)
    stage.reboot(successor)
    stage.start(successor)
    await stage.recover_with_help("the successor was wiped at its first tick, beside a dead witness", patience=25)
    stage.nodes.append(2)
    stage.start(2)
    await stage.recover("the dead one's return")
    await sleep(10)


@plot(witnesses=4, users=2, newcomers=1)
async def amendment_at_a_switch(stage, _):
    """New rules and a lower cap begin at a successor's first tick, amid outages. Then every state is lost, and after that two disks, one at a time."""
    await stage.back_up(0, stage.follower)
    successor = await stage.hand_over(3, follow=0)
    first = stage.first_ticks[successor] + stage.chance.choice([-1, 0, 0, 1])
    version = ["--rules-version=2"] * (stage.founding.get("rules_version", 1) == 1)
    for node in (0, 1, 3):
        code, words = await stage.command(node, "amend", *version, "--tick-work=30000", f"--first-tick={first}")
        stage.expect("P86", code == 0, f"node {node} votes for {version} from tick {first}: {words[-150:]}")
    await until_tick(stage, first - 1)
    for _ in range(3):
        await sleep(stage.chance.uniform(0.1, 2.5))
        await stage.kill(*stage.nodes)
        stage.start(*stage.nodes)
    await stage.recover("outages at the first tick")
    await stage.see_off(3, successor)
    await sleep(25)
    await stage.kill(*stage.nodes)
    for node in stage.nodes:
        stage.wipe(node, ["state"])
    stage.start(*stage.nodes)
    await stage.recover("every state was lost", patience=90)
    for node, harm in ((0, stage.roll_back), (successor, stage.wipe)):
        await stage.kill(node, stage.follower)
        for it in (node, stage.follower):
            harm(it)
            stage.reboot(it)
        stage.start(node, stage.follower)
        await stage.recover(f"a `{harm.__name__}` of node {node} and the follower")
    await sleep(15)
    for node in stage.witnesses:
        words = (await stage.command(node, "status"))[1]
        caps = [*map(int, re.findall(r"up to (\d+) units", words))]
        stage.expect("P86", caps and caps[0] <= 30000 and re.search(rf"rules +version {max(2, stage.founding['rules_version'])}", words), f"node {node}'s `status` has the new rules, and is within the new cap: {caps}")


@plot(witnesses=4, users=2)
async def nemesis4_far(stage, minutes):
    """The storms on 4 witnesses, whose round trips take 200 ms."""
    stage.delay_s = 0.1
    await storms(stage, minutes)


@plot(witnesses=4, users=1)
async def far_and_full(stage, _):
    """As much of P14 as one machine bears: 200 ms round trips and over 18,000 inputs a tick, but 4 witnesses and 10 MB."""
    stage.delay_s = 0.1
    first_tick = begin_flood(stage, stage.witnesses)
    await until_tick(stage, first_tick + 60)
    await stage.recover("the flood")
    await sleep(10)
