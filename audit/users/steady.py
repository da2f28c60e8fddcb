"""A steady load of speech from 400 citizens, until the run or its runner ends. Each batch goes to two nodes: steady.py FOLDER ACTIONS_PER_S URL..."""

import asyncio
import itertools
import json
import os
import random
import sys
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import aiohttp
import game
import protocol
from nacl.signing import SigningKey
from stage import UNREACHABLE

NETWORKS, CITIZENS, JOIN_ROUNDS = 20, 20, 2


async def post(session: aiohttp.ClientSession, url: str, batch: bytes) -> None:
    with suppress(*UNREACHABLE):
        async with session.post(url + "/v1/peer/actions", data=batch, timeout=aiohttp.ClientTimeout(1)) as answer:
            await answer.read()


async def main(folder: Path, actions_per_s: int, urls: list[str]) -> None:
    founding, runner, posts = json.loads((folder / "w0/founding.json").read_text()), os.getppid(), set()
    world, key = protocol.world_id(founding), SigningKey.generate()
    async with AsyncExitStack() as stack:
        sessions = [await stack.enter_async_context(aiohttp.ClientSession(connector=aiohttp.TCPConnector(local_addr=(f"127.251.{100 + it}.1", 0)))) for it in range(NETWORKS)]
        numbers = itertools.count(1)
        for step in itertools.takewhile(lambda _: os.getppid() == runner and not (folder / "stop").exists(), itertools.count()):
            network, expiry = step % NETWORKS, int((time.time() - protocol.boundary(founding, 0)) / 0.6) + 20
            citizens = range(first := 210_000 + network * CITIZENS, first + CITIZENS)
            if step < JOIN_ROUNDS * NETWORKS:
                actions = [(it, 0, expiry, game.join("flood")) for it in citizens]
            else:
                actions = [(it, next(numbers), expiry, game.say("flood")) for it in random.choices(citizens, k=actions_per_s // 10)]
            batch = protocol.listed([protocol.Action.sign(world, citizen, key, *rest).encode() for citizen, *rest in actions])
            for url in random.sample(urls, 2):
                posts.add(task := asyncio.create_task(post(sessions[network], url, batch)))
                task.add_done_callback(posts.discard)
            await asyncio.sleep(0.1 - time.time() % 0.1)


asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]))
