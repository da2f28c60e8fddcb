"""Faults in a world that has no place left, or no room in its ticks."""

import asyncio
import json
import time
from asyncio import sleep
from contextlib import suppress

import aiohttp
import protocol
from plots import begin_flood, plot
from stage import UNREACHABLE, Bot, Shell, Stage, Watch

PLACES = 64  # one network may keep a quarter of them, and all the shipped clients come from one


async def hold_a_place(stage: Stage, node: int, network: int) -> None:
    """Asks again whenever it is turned away or loses its place."""
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(local_addr=(f"127.251.{network}.1", 0))) as session:
        while True:
            with suppress(*UNREACHABLE):
                async with session.ws_connect(stage.url(node) + "/v1/stream") as socket:
                    await socket.send_bytes(protocol.hello(stage.id))
                    async for _ in socket:
                        pass
            await sleep(2)


def notes_of(stage: Stage, name: str, kind: str) -> list[dict]:
    lines = (line for path in stage.folder.glob(f"record/{name}.*.jsonl") for line in path.read_text().split("\n")[:-1])
    return [event for event in map(json.loads, lines) if event["kind"] == kind]


async def expect_full(stage: Stage, when: str) -> None:
    for _ in range(40):
        counts = [(await stage.get(node, "/v1/status")).get("players", 0) for node in stage.nodes]
        if min(counts) >= PLACES:
            break
        await sleep(0.5)
    stage.expect("P92", min(counts) >= PLACES and max(counts) <= -(-PLACES * 4 // 3), f"{when}, gateways of {PLACES} places serve {counts}")


@plot(witnesses=4, users=0)
async def full_gateways(stage: Stage, _: float) -> None:
    """Every place is taken. The witness with the most bots is killed, paused, cut off and wiped, and all restart. Then newcomers stand in line."""
    async def restart(*nodes: int) -> None:
        stage.start(*nodes, more=[f"--players={PLACES}"])
        await stage.recover("a restart")

    await stage.kill(*stage.nodes, gently=True)
    await restart(*stage.nodes)
    inside = ["py0", "py1", "py2", "ts0", "ts1", "ts-every"]
    for user in [*(Bot(stage, name) for name in inside), Watch(stage, "watch")]:
        stage.add(user)
    await (back := Shell(stage, "cli-back")).join()
    while not all(notes_of(stage, name, "entered") for name in inside):
        await sleep(1)
    crowd = [[asyncio.create_task(hold_a_place(stage, node, network)) for node in stage.nodes] for network in range(PLACES)]
    stage.tasks += sum(crowd, [])
    await expect_full(stage, "at first")
    await sleep(15)

    for fault in stage.chance.sample(["kill", "pause", "cut", "wipe", "kill of all"], 5):
        urls = [notes_of(stage, name, "tick")[-1]["url"] for name in inside]
        node = max(stage.witnesses, key=lambda it: urls.count(stage.url(it)))
        if fault in ("pause", "cut"):
            stage.pause(node) if fault == "pause" else stage.cut([node])
            await sleep(18)
            stage.resume(node) if fault == "pause" else stage.heal()
            await stage.recover(f"a {fault}")
        else:
            await stage.kill(*(nodes := stage.nodes if fault == "kill of all" else [node]))
            if fault == "wipe":
                stage.wipe(node)
            await sleep(2 if fault == "kill of all" else 18)
            await restart(*nodes)
        await expect_full(stage, f"after a {fault}")
        await sleep(8)
        ticks = {name: notes_of(stage, name, "tick")[-1]["tick"] for name in inside}
        stage.expect("P93", min(ticks.values()) >= stage.due() - 4, f"after a {fault}, at tick {stage.due()}, those inside show {ticks}")

    late = ["py-late", "ts-late"]
    for name in late:
        stage.add(Bot(stage, name))
    commands = asyncio.gather(Shell(stage, "cli-late").join(kill_after=60), back.command("act", "say", "CALL", kill_after=60))
    await sleep(12)
    for name in late:
        places = [it["ahead"] for it in notes_of(stage, name, "in line")]
        stage.expect("P92", places and not notes_of(stage, name, "entered"), f"{name} waits, and was shown the places {places}")
    freed = time.time()
    for task in sum(crowd[:24], []):
        task.cancel()
    for code, _, words in await commands:
        stage.expect("P92", code == 0 and "in line" in words, f"a command has ended {time.time() - freed:.1f} s after places came free: exit {code}, {words[:160]!r}")
    await sleep(freed + 20 - time.time())
    for name in late:
        waits = [round(it["at"] - freed, 1) for it in notes_of(stage, name, "entered")]
        stage.expect("P92", waits, f"{name} got in {waits} s after places came free")


@plot(witnesses=4, users=2, tick_work=52000)
async def faults_in_a_flood(stage: Stage, _: float) -> None:
    """While 5,200 citizens send twice the cap, one witness is paused, one cut off, and one wiped with the follower. Then all restart."""
    first_tick = begin_flood(stage, stage.witnesses)
    paused, cut_off, wiped = stage.chance.sample(stage.witnesses, 3)
    await sleep(0.6 * (first_tick + 5 - stage.due()))
    stage.pause(paused)
    await sleep(4)
    stage.resume(paused)
    await sleep(3)
    stage.cut([cut_off], reset=True)
    await sleep(4)
    stage.heal()
    await sleep(3)
    await stage.kill(wiped, stage.follower)
    for node in (wiped, stage.follower):
        stage.wipe(node)
    stage.start(wiped, stage.follower)
    await sleep(9)
    await stage.kill(*stage.nodes)
    stage.start(*stage.nodes)
    await stage.recover_with_help("faults in a flood", patience=60)
    await sleep(20)
