"""Plots of nodes that are asked the moment after they were left behind, and of a follower that loses its disk or is lied to."""

import asyncio
import json
import os
import time
from asyncio import sleep
from collections import Counter
from contextlib import suppress

import game
from aiohttp import web
from attacks import PROXY_PORT
from nacl.signing import SigningKey
from plots import plot
from protocol import Action, decode
from stage import FOLLOWED_PORT, UNREACHABLE, Bot, Shell


async def confirmed_at(stage, node, action):
    """Returns the tick in which it applied, as soon as that node says so."""
    for _ in range(2000):
        if (answer := await stage.get(node, f"/v1/fate/{action.encode().hex()}")).get("fate", "pending") != "pending":
            return answer["tick"] if answer["fate"] == "applied" else None
        await sleep(0.01)


async def stale_routes(stage, node, action, tick):
    """The routes at which the node speaks of the present as it was before that tick. A refusal is no answer."""
    paths = (f"/v1/fate/{action.encode().hex()}", "/v1/ticks/newest", f"/v1/entities/{action.citizen}", "/v1/status")
    fate, newest, entity, status = await asyncio.gather(*(stage.get(node, path) for path in paths))
    is_stale = {"fate": fate.get("fate") == "pending", "newest": "header" in newest and newest["header"]["tick"] < tick,
                "entity": "certificate" in entity and entity["certificate"]["header"]["tick"] < tick, "status": status.get("ready") and status["newest"] < tick}
    return [route for route in is_stale if is_stale[route]]


@plot(witnesses=4, users=1)
async def asked_at_once(stage, _):
    """One node confirms a join, and another is asked for it at once: one that was cut off or paused a moment ago, or that has no fault."""
    faults, tried, stale, looks = ("cut off", "deaf", "paused", "left alone"), Counter(), Counter(), []
    for number in range(60):
        fault, node = faults[number % 4], stage.nodes[number // 4 % 5]
        door = stage.chance.choice([it for it in stage.witnesses if it != node])
        slot = stage.chance.randrange(stage.founding["world"]["citizen_slots"] // 4)  # a common one, which any door takes
        action = Action.sign(stage.id, slot, SigningKey(os.urandom(32)), 0, stage.due() + 20, game.join(f"Fresh{number}"))
        await sleep(stage.chance.uniform(0, 0.6))
        if fault == "cut off":
            stage.cut([node])
        elif fault == "deaf":
            stage.cut([it for it in stage.nodes if it != node], one_way=True)
        elif fault == "paused":
            stage.pause(node)
        await stage.get(door, "/v1/actions", json=action.json())
        tick, began = await confirmed_at(stage, door, action), time.time()
        questions = asyncio.create_task(stale_routes(stage, node, action, tick or 0))
        look = asyncio.create_task(Shell(stage, f"cli-fresh{number}").command("look", "entity", action.citizen, "--world", stage.id.hex(), at=[stage.url(node)], kill_after=20))
        if fault == "paused":
            await sleep(0.05)
            stage.resume(node)
        if tick:
            tried[fault] += 1
            stale.update((fault, route) for route in await questions)
        await sleep(began + 0.5 - time.time())
        stage.heal()
        looks += [(fault, tick, answer["tick"]) for answer in [(await look)[1]] if tick and answer and answer["tick"] < tick]
        await stage.recover(f"node {node} was {fault}")
        await sleep(1)
    for fault in faults:
        routes = {route: count for (it, route), count in stale.items() if it == fault}
        stage.expect("", tried[fault] >= 10, f"{tried[fault]} of 15 joins were confirmed while a node was {fault}")
        stage.expect({"paused": "P19 P57 P60", "left alone": "P10 P60"}.get(fault, "P20 P60"), not routes, f"asked after {tried[fault]} confirmations, a node that was {fault} gave an older present at {routes or 'no route'}")
    stage.expect("P19 P20 P30", not looks, f"`look entity`, from a new home, printed a tick before the confirmed join {len(looks)} times: {looks[:4]}")


@plot(witnesses=4, users=2)
async def foresight(stage, _):
    """A player asks every node in advance for a tick's inputs, and acts at every door the moment that it has the seed. That must be too late for the tick."""
    async def seed_of(node, tick):
        answer = await stage.get(node, "/v1/peer/inputs", data=tick.to_bytes(8, "little"))
        return answer and isinstance(answer, bytes) and decode(lambda r: (r.list(Action.read), r.option(lambda r: r.take(50))), answer)[1]

    delays = Counter()
    for number in range(40):
        tick, slot = stage.due() + 2, stage.chance.randrange(stage.founding["world"]["citizen_slots"] // 4)
        action = Action.sign(stage.id, slot, SigningKey(os.urandom(32)), 0, tick + 15, game.join(f"Seer{number}"))
        for question in asyncio.as_completed([seed_of(node, tick) for node in stage.nodes]):
            if await question:
                await asyncio.gather(*(stage.get(door, "/v1/actions", json=action.json()) for door in stage.witnesses))
                if applied := await confirmed_at(stage, 0, action):
                    delays[applied - tick] += 1
                break
    stage.expect("", delays.total() >= 20, f"{delays.total()} of 40 rounds had a seed, and an action that applied")
    stage.expect("P39", min(delays) > 0, f"actions that were sent with a tick's seed in hand applied so many ticks after it: {dict(delays)}")


@plot(witnesses=4, users=1)
async def follower_loses_its_disk(stage, _):
    """The follower has one source, and users of its own. It returns on old or empty folders: alone, with its source, cut off with it, and in a halt."""
    follower, good = stage.follower, [stage.url(node) for node in stage.witnesses]
    stage.sources = [stage.url(0, FOLLOWED_PORT)]
    for name in ("py-near", "ts-near"):
        await (user := Shell(stage, f"cli-{name}")).join(at=good)
        (stage.folder / f"{user.name}.json").rename(stage.folder / f"{name}.saved")
        stage.add(Bot(stage, name, [follower]))
    for case in ("alone", "with its source", "cut off with its source", "in a halt"):
        for harm in (stage.wipe, stage.roll_back):
            await stage.back_up(0, follower)
            await sleep(5)
            harmed = [follower, *([0] if "source" in case else [])]
            await stage.kill(*(down := harmed + ([2, 3] if case == "in a halt" else [])))
            for node in harmed:
                harm(node, stage.chance.choice([("log", "state", "archive")] * 3 + [("log",), ("state",)]))
            stage.reboot(*harmed)
            stage.cut(harmed if "cut off" in case else [])
            stage.start(*harmed)
            await sleep(stage.chance.uniform(0.2, 2))
            await stage.kill(follower)
            stage.start(follower)
            await sleep(6)
            stage.heal()
            stage.start(*(node for node in down if node not in harmed))
            await stage.recover(f"the follower's `{harm.__name__}`, {case}")


@plot(witnesses=4, users=1)
async def false_snapshots(stage, _):
    """The follower is wiped, and its sources change or repeat what they give it: first all of them for 20 s, and then one for good."""
    lying, answers = set(), {}

    async def handle(request):
        node, status, data = next(it for it in stage.witnesses if request.host.startswith(stage.host(it) + ":")), 503, bytearray()
        with suppress(*UNREACHABLE, RuntimeError):  # the session closes before the follower stops
            async with stage.session.request(request.method, stage.url(node) + request.path, data=await request.read()) as response:
                status, data = response.status, bytearray(await response.read())
        if status == 200 and data and request.path.startswith("/v1/peer/"):
            answers.setdefault(request.path, []).append(bytes(data))
            if node in lying and stage.chance.random() < (0.3 if len(lying) > 1 else 1):
                stage.note("told a lie", how=request.path)
                data[stage.chance.randrange(len(data))] ^= 1 << stage.chance.randrange(8)
                data = stage.chance.choice([data, data, stage.chance.choice(answers[request.path])])
        return web.Response(status=status, body=bytes(data))

    await (runner := web.ServerRunner(web.Server(handle), shutdown_timeout=0)).setup()
    for node in stage.witnesses:
        await web.TCPSite(runner, stage.host(node), PROXY_PORT).start()
    stage.sources = [stage.url(node, PROXY_PORT) for node in stage.witnesses]
    for liar in stage.witnesses[:3]:
        await stage.kill(stage.follower)
        stage.wipe(stage.follower)
        lying.update(stage.witnesses)
        stage.start(stage.follower)
        await sleep(20)
        lying.intersection_update([liar])
        is_well = await stage.recover("all sources but one had stopped lying")
        await sleep(5)
        entity = await stage.get(stage.follower, "/v1/entities/0")
        (stage.folder / "entity.json").write_text(json.dumps(entity))
        code, words = await stage.command(0, "verify", "../entity.json")
        stage.expect("P17", is_well and code == 0, f"after false answers the follower follows, and proves an entity: exit {code}, {words.strip()[-100:]}")
    lying.clear()
