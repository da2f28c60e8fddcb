"""A bot on the shipped Python package, which writes down every call, result, tick and exception: bot.py FOLDER NAME WORLD URL..."""

import asyncio
import itertools
import json
import os
import random
import sys
import time
from pathlib import Path
from struct import pack

import game
import protocol
from hollowmere import Key, Unreachable, World

folder, name, world_id, *urls = sys.argv[1:]
folder, life = Path(folder), f"{name}.{os.getpid()}"
out = open(folder / "record" / f"{life}.jsonl", "a", buffering=1)
chance, numbers = random.Random(), itertools.count()


def now():
    return time.time() - float(os.environ.get("CLOCK_ERROR_S", 0))


def note(kind, **fields):
    out.write(json.dumps({"kind": kind, "at": now(), "user": name, "life": life, **fields}) + "\n")


def fate_fields(fate):
    return {"signed": fate.action.encode().hex(), "fate": fate.kind, "tick": fate.tick, "outcome": fate.outcome.hex()}


def vault_coins(page: bytes | None) -> int:
    r = protocol.Reader((page or bytes(2))[1:])
    return {r.uint(1): r.uint(8) for _ in range(r.uint(1))}.get(game.COIN, 0)


def named_fields(named: dict) -> dict:
    return {"bags": [(key, value and game.bag(value).get(game.COIN, 0)) for key, value in named.items() if isinstance(key, int)],
            "vaults": [(key[0], vault_coins(value)) for key, value in named.items() if isinstance(key, tuple)]} if "naming" in name else {}


async def name_others(client) -> None:
    named = []
    while "naming" in name:
        if (citizens := sorted(json.loads(path.read_text())["citizen"] for path in folder.glob("*.saved"))) != named:
            client.name([*citizens, *((it, 0) for it in citizens)])
            note("naming", citizens=(named := citizens))
        await asyncio.sleep(2)


async def act(client, fates, given=None):
    call = f"{life}.{next(numbers)}"
    verb = chance.choice([b"\x83" + pack("<I", len(call)) + call.encode()] * 2 + [pack("<BIBQ", tag, 0, 0, chance.randint(1, 3)) for tag in (0x89, 0x8A)])
    life_ticks = chance.choice([None, None, None, 96])
    if given:
        verb, life_ticks = given, None
    note("call", call=call, citizen=client.citizen, verb=verb.hex(), life_ticks=life_ticks)
    try:
        fates.append(fate := await client.act(verb, life_ticks))
        note("fate", call=call, **fate_fields(fate))
    except Exception as error:
        note("exception", call=call, error=repr(error))


async def show(client):
    record = None
    note("entered", citizen=client.citizen, tick=client.tick.number, hash=client.tick.header.state_hash.hex(), url=client.url)
    async for tick in client.ticks():
        note("tick", tick=tick.number, hash=tick.header.state_hash.hex(), citizen=client.citizen, url=client.url,
             receipts=[r.action.hex() for r in tick.receipts], history=tick.view is None, has_record=bool(tick.record),
             record=tick.record.hex() if tick.record and tick.record != record else None, **named_fields(tick.named))
        record = tick.record or record
    note("exception", error="the ticks ended")


async def look(world, client, fates):
    while True:
        await asyncio.sleep(chance.uniform(0.5, 1.5))
        what, asked, seen = chance.choice(["newest", "me", "me since", "fate"]), now(), client.tick.number
        try:
            if what == "newest":
                header = await world.header()
                note("look", what=what, asked=asked, seen=seen, tick=header.tick, hash=header.state_hash.hex())
            elif what.startswith("me"):
                since = seen if what == "me since" else 0
                note("look", what=what, asked=asked, seen=seen, citizen=client.citizen, record=(await world.record(client.citizen, since)).hex())
            elif fates:
                note("look", what=what, asked=asked, **fate_fields(await world.fate(chance.choice(fates[-30:]).action)))
        except Unreachable:
            note("look failed", what=what, asked=asked)
        except Exception as error:
            note("exception", error=f"{what}: {error!r}")
        if liars := dict(world.gateways.liars):
            note("lie", lie=repr(liars))


async def show_line(world):
    shown = None
    while True:
        if (place := world.place_in_line) and place != shown:
            note("in line", ahead=(shown := place).ahead)
        await asyncio.sleep(0.5)


async def enter(world):
    saved = folder / f"{name}.saved"
    known = json.loads(saved.read_text()) if saved.exists() else {}
    if known:
        return await world.rejoin(known["citizen"], Key(bytes.fromhex(known["secret"])))
    key = Key()
    client = await world.join(name, key)
    note("joined", citizen=client.citizen, key=key.public.hex(), tick=client.tick.number)
    saved.with_suffix(".new").write_text(json.dumps({"citizen": client.citizen, "secret": key.secret.hex()}))
    saved.with_suffix(".new").replace(saved)
    return client


async def next_in_step(client):
    """All bots that are in step give the same verb on every fourth tick."""
    while (tick := (await client.next()).number) % 4:
        pass
    return pack("<BIBQ", 0x8A if tick % 8 else 0x89, 0, 0, 1)


async def main():
    note("entering")
    async with World.open(urls, world_id) as world:
        line = asyncio.create_task(show_line(world))
        client = await enter(world)
        fates, waiting = [], set()
        tasks = [line, *map(asyncio.create_task, (show(client), look(world, client, fates), name_others(client)))]
        while not (folder / "stop").exists():
            for task in tasks:
                if task.done():
                    task.result()
            verb = await next_in_step(client) if "in-step" in name else None
            if len(waiting) < 40:
                waiting.add(task := asyncio.create_task(act(client, fates, verb)))
                task.add_done_callback(waiting.discard)
            await asyncio.sleep(0 if verb else chance.expovariate(2))
        await asyncio.gather(*waiting)
        note("done")
        for task in tasks:
            task.cancel()


try:
    asyncio.run(main())
except Exception as error:
    note("ended", error=repr(error))
    sys.exit(1)
