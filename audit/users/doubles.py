"""Plots of one key that is used twice: by two witnesses, two programs or two tabs."""

import asyncio
import json
import shutil
import signal
import subprocess
import sys
from asyncio import sleep

from plots import host_page, plot
from stage import HERE, Bot, Shell


async def add_twin(stage, original):
    """On a machine of its own, with a copy of the original's folder and its own links to the others."""
    twin = stage.twin
    await stage.back_up(original)
    shutil.copytree(stage.home(original), stage.home(twin), ignore=shutil.ignore_patterns("data", "output.log"))
    (stage.home(twin) / "backup").rename(stage.home(twin) / "data")
    for other in stage.founders:
        for link in ((twin, other), (other, twin)):
            stage.links[link], stage.relayed[link] = asyncio.Event(), set()
    await stage.list_founders(twin)
    stage.set_links()
    stage.note("twin", node=twin, of=original)
    return twin


async def vouch_rashly(stage, node):
    """A process that has met its twin waits as `unsure`. Its operator wants it to vote all the same."""
    while True:
        await sleep(0.3)
        if await stage.phase(node) == "unsure":
            await stage.step(node, "vouch", seconds=2)


@plot(witnesses=4, users=2, newcomers=1)
async def twins(stage, _):
    """One key of four runs twice, on a copied disk: as a standby, and then on both sides of splits that change, while all are restarted and its operators vouch falsely."""
    stage.start(twin := await add_twin(stage, 0))
    phases, before = set(), (await stage.get(1, "/v1/status"))["newest"]
    await stage.kill(3)
    for _ in range(30):
        await sleep(0.5)
        phases |= {(node, await stage.phase(node)) for node in (0, twin)}
    after = (await stage.get(1, "/v1/status"))["newest"]
    stage.expect("P81", {(0, "twin"), (twin, "twin")} <= phases and (twin, "signing") not in phases, f"within 15 s the original and its standby said {sorted(phases, key=str)}")
    stage.expect("P81", after > before + 15, f"the one that was voting went on: with another witness down, from tick {before} to {after}")
    stage.start(3)
    for name, node in (("py-original", 0), ("ts-original", 0), ("py-twin", twin), ("ts-twin", twin)):
        await (user := Shell(stage, f"cli-{name}")).join()
        (stage.folder / f"{user.name}.json").rename(stage.folder / f"{name}.saved")
        stage.add(Bot(stage, name, [node, 1, 2, 3]))

    cut, ticks = stage.cut([twin]), {0: 0, twin: 0}
    for number in range(20):
        # Each twin has its own honest witness. The third hears only the twin whose turn it is, or else both.
        turn, waiting = (twin, 0) if number % 2 == 0 else (0, twin)
        alone, *others = stage.chance.sample([1, 2, 3], 3)
        cut, last = stage.cut([waiting, alone], reset=True), cut
        stage.mend(last)
        await stage.kill(*(down := stage.chance.choice([[], [turn], [turn, *others], [0, twin, 1, 2, 3]])))
        stage.start(*down)
        began = (await stage.get(others[0], "/v1/status")).get("newest") or stage.due()
        stage.tasks.append(operator := asyncio.create_task(vouch_rashly(stage, turn)))
        await sleep(stage.chance.uniform(7, 12))
        operator.cancel()
        ticks[turn] += max(0, ((await stage.get(others[0], "/v1/status")).get("newest") or 0) - began)
    stage.expect("", all(ticks.values()), f"the world gained {ticks[0]} ticks in the turns of the original, and {ticks[twin]} in those of the twin")
    await stage.kill(twin)
    stage.heal()
    await stage.recover("the twin was stopped")
    await sleep(10)


@plot(witnesses=4, users=0)
async def two_programs_one_key(stage, _):
    """Two bots, or two commands with copies of one file, give the same verb in the same tick. They are killed together, and meet halts."""
    stage.note("not judged", checks=["gets_through"])  # programs that share a key may displace each other's actions, if they are told so
    pairs = []
    for number, kinds in enumerate((("py", "py"), ("ts", "ts"), ("py", "ts"))):
        await (user := Shell(stage, f"cli-pair{number}")).join()
        for name in (f"{kind}-in-step{number}{side}" for kind, side in zip(kinds, "ab", strict=True)):
            shutil.copy(stage.folder / f"{user.name}.json", stage.folder / f"{name}.saved")
            stage.add(Bot(stage, name))
    await (ada := Shell(stage, "cli-ada")).join()
    shutil.copy(stage.folder / "cli-ada.json", stage.folder / "cli-copy.json")
    for number in range(12):
        if number % 4 == 1:
            for user in stage.users.values():
                user.signal("kill", signal.SIGKILL)
        if is_halted := number % 4 == 3:
            stage.pause(0, 1)
        pairs.append(asyncio.gather(*(user.command("act", "deposit", 1, "coin", kill_after=60) for user in (ada, Shell(stage, "cli-copy")))))
        await sleep(4)
        is_halted and stage.resume(0, 1)
        await pairs[-1]
    await sleep(2)
    confirmed = sum(code == 0 for pair in pairs for code, _, _ in pair.result())
    coins = (await ada.command("look", "me"))[1]["record"]["citizen"]["bag"].get("coin", 0)
    stage.expect("P7 P27", coins == 30 - confirmed, f"{confirmed} deposits of a coin were confirmed to two copies of a file, and the bag went from 30 to {coins}")


@plot(witnesses=4, users=0)
async def two_tabs(stage, _):
    """Two tabs of the page deposit a coin in the same tick, eight times."""
    browser = await asyncio.create_subprocess_exec("node", HERE / "tabs.mjs", await host_page(stage), cwd="web", stdout=subprocess.PIPE)
    rounds = [json.loads(line) async for line in browser.stdout]
    stage.expect("", await browser.wait() == 0 and len(rounds) == 8, f"the tabs played {len(rounds)} of 8 rounds")
    false = [it for it in rounds if it["before"] - it["after"] != it["fates"].count("certified")]
    stage.expect("P7 P8 P36", not false, f"in {len(false)} rounds the tabs confirmed another number of deposits than coins left the bag: {false[:2]}")


@plot(witnesses=4, users=0)
async def log_outs(stage, _):
    """One tab of the page logs out, or forgets the key, while another reloads or changes the key in a halt."""
    browser = await asyncio.create_subprocess_exec("node", HERE / "logouts.mjs", await host_page(stage), str(stage.chance.randrange(600)), cwd="web", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    async for line in browser.stdout:
        if not (order := (said := json.loads(line)).get("order")):
            stage.expect(**said)
            continue
        if order == "halt":
            await stage.kill(0, 1)
        else:
            stage.start(0, 1)
            await stage.recover("a halt")
        browser.stdin.write(b"\n")
    stage.expect("", await browser.wait() == 0, "the tabs played every round")


@plot(witnesses=4, users=0)
async def another_world(stage, _):
    """Both libraries are given the id of another world than the one at their addresses."""
    (aside := stage.folder / "aside/record").mkdir(parents=True)
    (aside.parent / "stop").touch()
    for name, program in (("py", [sys.executable, HERE / "bot.py"]), ("ts", ["node", Bot.script()])):
        process = await asyncio.create_subprocess_exec("timeout", "60", *program, aside.parent, name, "00" * 32, *map(stage.url, stage.nodes))
        code, events = await process.wait(), [json.loads(line) for path in aside.glob(f"{name}.*") for line in path.read_text().splitlines()]
        stage.expect("P34", code == 1 and not any(it.get("tick") for it in events), f"the {name} bot exits with {code}: {events[-1].get('error')}")


@plot(witnesses=4, users=2, newcomers=1)
async def twins_both_vote(stage, minutes):
    """A fresh copy of a voting witness is admitted where the original cannot be heard. Then both vote, through splits that change every few seconds."""
    twin, admitted = await add_twin(stage, 0), 0
    for _ in range(round(minutes * 1.5)):
        stage.cut([0, stage.chance.choice([1, 2, 3])], reset=True)
        await sleep(1)
        stage.pause(0)
        shutil.rmtree(stage.home(twin) / "data")
        shutil.copytree(stage.home(0) / "data", stage.home(twin) / "data")
        stage.resume(0)
        stage.start(twin)
        for _ in range(40):
            await sleep(0.3)
            if await stage.phase(twin) == "signing":
                admitted += 1
                break
        for _ in range(12):
            stage.heal()
            stage.cut(stage.chance.choice([[], *([it, *stage.chance.sample([1, 2, 3], count)] for it in (0, twin) for count in (1, 1, 2))]), reset=stage.chance.random() < 0.3)
            await sleep(stage.chance.uniform(0.2, 3))
        await stage.kill(twin, 0)
        stage.reboot(twin)
        stage.heal()
        stage.start(0)
        await stage.recover("the twin was stopped, and the original restarted")
    stage.expect("", admitted, f"the twin was admitted in {admitted} rounds")
