"""Plots of players who interrupt their commands, of witnesses that cheat them, and of strangers at the public port."""

import asyncio
import json
import os
import re
import signal
import time
from asyncio import sleep
from contextlib import suppress
from pathlib import Path

import game
import protocol
from aiohttp import WSMsgType, web
from nacl.signing import SigningKey
from plots import NEED_AN_HONEST_ADDRESS, begin_flood, plot
from protocol import Action, Reader
from stage import ADMIN_PORT, PUBLIC_PORT, UNREACHABLE, Bot, Shell

PROXY_PORT = 21610


async def citizens(stage, count):
    users = [Shell(stage, f"cli-{number}") for number in range(count)]
    await asyncio.gather(*(user.join() for user in users))
    return users


async def interrupted_in_a_halt(stage, users, words, again):
    """Each user's command meets a halt, at another moment, and ends by Ctrl-C. Then each calls `again`, and the halt ends. Returns both results of each."""
    async def play(number, user):
        await sleep(0.15 * number)
        return await user.command(*words, kill_after=6, by=signal.SIGINT), await again(user)
    results = asyncio.gather(*(play(*it) for it in enumerate(users)))
    await sleep(0.6)
    stage.pause(0, 1)
    await sleep(16)
    stage.resume(0, 1)
    await stage.recover("a halt")
    return await results


@plot(witnesses=4, users=0)
async def replace_key_again(stage, _):
    """`replace-key` is interrupted in a halt and given again. The player removes a file if it is said to be in the way."""
    async def again(user):
        _, _, words = await user.command("act", "replace-key", kill_after=80)
        if in_the_way := re.search(r"(\S+): File exists", words):
            (stage.folder / in_the_way[1]).unlink()
            await user.command("act", "replace-key", kill_after=80)
    await interrupted_in_a_halt(stage, users := await citizens(stage, 8), ("act", "replace-key"), again)
    for user in users:
        code, _, words = await user.command("act", "say", "CALL", kill_after=30)
        stage.expect("P25 P33", code == 0, f"{user.name} acts with its file: exit {code}, {words}")


@plot(witnesses=4, users=0)
async def act_again(stage, _):
    """A deposit is interrupted in a halt and given again. Then five equal ones are given at once."""
    async def coins(user):
        await sleep(2)
        return (await user.command("look", "me"))[1]["record"]["citizen"]["bag"]["coin"]

    async def judge(user, first, second):
        left, (code, _, words) = await coins(user), second
        if first[0] == 0:  # confirmed before the halt
            allowed = [26] if code == 0 else [28] if "safe to try again" in words else [26, 28]
        else:
            allowed = [26, 28] if code == 0 else [30] if "safe to try again" in words else [26, 28, 30]
        stage.expect("P27 P28", left in allowed, f"{user.name}'s two deposits of 2 coins: exits {first[0]} and {code}, {words[-90:]!r}, and {left} of 30 are left")
        codes = [it[0] for it in await asyncio.gather(*(user.command("act", "deposit", 1, "coin") for _ in range(5)))]
        stage.expect("P7 P27", (now := await coins(user)) == left - codes.count(0), f"five deposits of a coin at once exit with {codes}, and the bag went from {left} to {now}")

    users, words = await citizens(stage, 8), ("act", "deposit", 2, "coin")
    results = await interrupted_in_a_halt(stage, users, words, lambda user: user.command(*words, kill_after=80))
    stage.expect("", any(first[0] for first, _ in results), "the halt caught a first deposit")
    await asyncio.gather(*(judge(user, *result) for user, result in zip(users, results)))


@plot(witnesses=4, users=0)
async def join_in_a_halt(stage, _):
    """Newcomers join in the first 10 s of a halt of 50 s."""
    await sleep(5)
    await stage.kill(2, 3)
    joins = []
    for number in range(5):
        for kind in ("py", "ts"):
            stage.add(Bot(stage, f"{kind}{number}"))
        joins.append(asyncio.create_task(Shell(stage, f"cli{number}").join()))
        await sleep(2)
    await sleep(40)
    stage.start(2, 3)
    await stage.recover("a halt")
    await asyncio.gather(*joins)
    await sleep(30)
    errors = [line for path in stage.folder.glob("record/*.jsonl") for line in path.read_text().splitlines() if "your network" in line]
    stage.expect("P50", not errors, f"{len(errors)} joins ended by blaming the newcomer's network: {errors[:1]}")


@plot(witnesses=4, users=0)
async def join_at_a_follower(stage, _):
    """No fault. Newcomers know only the follower, which was set up as the guide says."""
    for name in ("py", "ts"):
        stage.add(Bot(stage, name, [stage.follower]))
    code, _, words = await Shell(stage, "cli", [stage.follower]).join(kill_after=40)
    stage.expect("P32 P83", code == 0, f"`join` at the follower: exit {code}, {words[-200:]}")
    await sleep(30)
    stage.expect("P50 P83", len(joined := [path.stem for path in stage.folder.glob("*.saved")]) == 2, f"of the two libraries, these joined: {joined}")


class Proxy:
    """Stands for a witness that cheats. It names no address but its own, and otherwise passes everything on."""

    def __init__(self, stage):
        self.stage, self.url = stage, stage.url(0, PROXY_PORT)

    async def serve(self):
        await (runner := web.ServerRunner(web.Server(self.handle), shutdown_timeout=0)).setup()
        await web.TCPSite(runner, self.stage.host(0), PROXY_PORT).start()
        return self

    async def fetch(self, request):
        async with self.stage.session.request(request.method, self.stage.url(0) + request.path, data=await request.read(), headers={"Content-Type": "application/json"}) as response:
            return response.status, await response.read()

    async def upwards(self, data, up, connection):
        await up.send_bytes(data)

    async def downwards(self, data, down, connection):
        await down.send_bytes(data)

    async def handle(self, request):
        if request.path != "/v1/stream":
            status, body = await self.fetch(request)
            body = json.dumps(json.loads(body) | {"gateways": [self.url]}).encode() if request.path == "/v1/status" else body
            return web.Response(status=status, body=body, content_type="application/json")

        async def carry(source, target, how):
            with suppress(*UNREACHABLE):
                async for message in source:
                    if message.type == WSMsgType.BINARY:
                        await how(message.data, target, connection)
            await target.close()
        await (down := web.WebSocketResponse()).prepare(request)
        async with self.stage.session.ws_connect(self.stage.url(0) + "/v1/stream") as up:
            connection = {}
            await asyncio.gather(carry(down, up, self.upwards), carry(up, down, self.downwards))
        return down


class FrontRunner(Proxy):
    """Takes the first id that each name draws, adds the newcomer's key, and passes the join on. A real witness does that
    in one tick. This one has no lane, so it holds those ticks back and then sends them as from history."""

    def __init__(self, stage):
        super().__init__(stage)
        self.names, self.thefts = set(), {}

    async def perform(self, action):
        while (answer := await self.stage.get(1, f"/v1/fate/{action.encode().hex()}")).get("fate", "pending") == "pending":
            await self.stage.get(1, "/v1/actions", json=action.json())
            await sleep(0.2)
        return answer["tick"]

    async def steal(self, join):
        key = SigningKey(os.urandom(32))
        for number, verb in enumerate((join.verb, b"\x4c" + join.key + b"\1")):
            tick = await self.perform(Action.sign(self.stage.id, join.citizen, key, number, self.stage.due() + 20, verb))
        await self.stage.get(1, "/v1/actions", json=join.json())
        return tick

    async def upwards(self, data, up, connection):
        if data[0] == 0 and data[35] == 2:
            connection["citizen"] = int.from_bytes(data[36:40], "little")
        if data[0] == 1 and (action := protocol.decode(Action.read, data[1:])).verb[0] == game.join("")[0]:
            if action.verb not in self.names:
                self.names.add(action.verb)
                self.thefts[action.citizen] = asyncio.create_task(self.steal(action))
            if action.citizen in self.thefts and not self.thefts[action.citizen].done():
                return
        await up.send_bytes(data)

    async def downwards(self, data, down, connection):
        if data[0] != 1 or not (theft := self.thefts.get(connection.get("citizen"))):
            return await down.send_bytes(data)
        tick = protocol.Certificate.read(reader := Reader(data[1:])).header.tick
        reader.option(protocol.ReceiptsProof.read)
        if tick > await theft:
            return await down.send_bytes(data)
        await sleep(protocol.boundary(self.stage.founding, tick + 7) - time.time())
        await down.send_bytes(data[:1 + reader.at] + b"\0\0")
        if tick == theft.result():
            await down.close()


@plot(witnesses=4, users=0)
async def front_run_joins(stage, _):
    """The only witness that the newcomers know joins their ids first, and keeps an owner's key."""
    stage.note("not judged", checks=NEED_AN_HONEST_ADDRESS)
    stage.liars = [(thief := await FrontRunner(stage).serve()).url]
    for name in ("py", "ts"):
        stage.add(Bot(stage, name))
    code, _, _ = await Shell(stage, "cli").join(kill_after=60)
    await sleep(30)
    stage.expect("", len(thief.thefts) == 3 and all(it.done() for it in thief.thefts.values()), f"the plot took {len(thief.thefts)} of three ids")
    for name in ("py.saved", "ts.saved", *(["cli.json"] if code == 0 else [])):
        citizen = json.loads(file.read_text())["citizen"] if (file := stage.folder / name).exists() else None
        stage.expect("P32" if "cli" in name else "P50", citizen not in thief.thefts, f"{name} has the citizen {citizen}, and the witness owns {list(thief.thefts)}")


class Hoarder(Proxy):
    """Gives the first answer to each lookup for ever."""
    answers = {}

    async def fetch(self, request):
        if request.method == "GET" and self.answers.get(request.path, [None])[0] == 200:
            return self.answers[request.path]
        self.answers[request.path] = await super().fetch(request)
        return self.answers[request.path]


@plot(witnesses=4, users=0)
async def old_answers(stage, _):
    """One of the addresses that the users know answers lookups with what was true long ago."""
    good = [stage.url(node) for node in (1, 2, 3)]
    stage.liars = first = [(await Hoarder(stage).serve()).url, *good]
    for name in ("py0", "py1", "py2", "ts0", "ts1", "ts2"):
        stage.add(bot := Bot(stage, name))
        bot.urls = lambda: first
    await (ada := Shell(stage, "cli-ada")).join(at=first)
    for _ in range(8):
        for what in ("me", "tick"):
            await ada.command("look", what, at=first)
        await sleep(3)
        await ada.command("act", "deposit", 1, "coin", at=good)


def frame(payload):
    return bytes([0x82, 0x80 | len(payload), 0, 0, 0, 0]) + payload


@plot(witnesses=4, users=0)
async def pinned_memory(stage, _):
    """From one address, 900 streams each recall a full tick, and then always have a frame waiting."""
    def memory_mb():
        return int(Path(f"/proc/{stage.processes[0].pid}/status").read_text().split("VmRSS:")[1].split()[0]) // 1000

    async def drain(reader):
        with suppress(OSError):
            while await reader.read(1 << 16):
                pass

    async def stream(tick=None):
        reader, writer = await asyncio.open_connection(stage.host(0), PUBLIC_PORT, local_addr=("127.253.0.1", 0))
        writers.append(writer)
        writer.write(b"GET /v1/stream HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n")
        await reader.readuntil(b"\r\n\r\n")
        if tick:
            writer.write(frame(protocol.hello(stage.id, 900_000, skip_from=0)) + frame(protocol.recall(tick, tick)) + frame(b"\3recalled"))
            await reader.readuntil(b"\5recalled")
            await sleep(0.002)
        writer.write(b"\x8a\x80\0\0\0\0" * (20_000 if tick else 60_000))  # pongs, which count as messages and get no answer
        stage.tasks.append(asyncio.create_task(drain(reader)))

    first_tick, writers, count = begin_flood(stage, stage.witnesses), [], 0
    await sleep(0.6 * (first_tick + 70 - stage.due()))
    most = before = memory_mb()
    with suppress(TimeoutError):
        async with asyncio.timeout(150):
            for count in range(-70, 900):  # the first use up the address's messages
                with suppress(OSError, asyncio.IncompleteReadError):
                    await stream(first_tick + 2 + count % 46 if count >= 0 else None)
                most = max(most, memory_mb())
    stage.expect("P68", most - before < 2 * 256, f"with `memory_mb` at 256, {count + 1} streams took the witness from {before} to {most} MB")
    for writer in writers:
        writer.transport.abort()
    await stage.recover("the streams")


@plot(witnesses=4, users=1)
async def held_questions(stage, _):
    """At every witness, 72 networks each keep one question open, for a certificate that is far ahead."""
    ask = b"POST /v1/peer/certificate HTTP/1.1\r\nHost: x\r\nContent-Length: 8\r\n\r\n" + b"\xff" * 8

    async def hold(node, network):
        while True:
            reader, writer = await asyncio.open_connection(stage.host(node), PUBLIC_PORT, local_addr=(f"127.254.{network}.1", 0))
            try:
                writer.write(ask)
                while True:
                    writer.write(ask)
                    await reader.readuntil(b"HTTP/1.1 ")
                    await sleep(0.02)
            except (OSError, asyncio.IncompleteReadError):
                await sleep(0.1)
            finally:
                writer.close()
    holders = [asyncio.create_task(hold(node, network)) for node in stage.witnesses for network in range(72)]
    await sleep(30)
    tick = (await stage.get(stage.follower, "/ready", ADMIN_PORT))["tick"]
    stage.expect("P67 P83", tick >= stage.due() - 5, f"after 30 s the follower is at tick {tick}, and {stage.due()} is due")
    for holder in holders:
        holder.cancel()
    await stage.recover("the questions")
