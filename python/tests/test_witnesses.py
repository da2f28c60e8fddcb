"""The client against real witnesses. These tests use only the engine's verbs, so they hold for any game."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from functools import wraps
from threading import Timer
from typing import Any

import aiohttp
import pytest
from aiohttp import web
from conftest import Dev

from hollowmere import CannotEnter, Client, Closed, Key, Tick, Unreachable, World, layouts
from hollowmere.borsh import decode
from hollowmere.layouts import AccountOutcome, Reply, Update, read_record
from hollowmere.packed import Unpacker

# It gets a receipt and changes nothing.
HARMLESS = layouts.RevokeKey(bytes(32)).encode()
NO_SUCH_KEY = AccountOutcome("no_such_key").encode()


def story(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """The limit only ends a test that hangs. It has a thread of its own, since a test may stop the loop's clock."""

    async def run(**fixtures: object) -> None:
        task = asyncio.create_task(test(**fixtures))
        (limit := Timer(240, task.get_loop().call_soon_threadsafe, [task.cancel, "the test hangs"])).start()
        try:
            await task
        finally:
            limit.cancel()

    return wraps(test)(lambda **fixtures: asyncio.run(run(**fixtures)))


class Cheat:
    """Stands before a witness, and passes everything on until it is told otherwise."""

    url = ""
    mode = "honest"

    def doctor(self, reply: Reply) -> bytes | None:
        if self.mode == "hides receipts" and isinstance(reply, Update) and reply.receipts:
            return replace(reply, receipts=replace(reply.receipts, receipts=[])).encode()
        if self.mode == "hides records" and isinstance(reply, Update):
            return replace(reply, record=None).encode()
        if self.mode in ("holds ticks back", "starves") and isinstance(reply, Update):
            return layouts.Status(reply.certificate.header.tick).encode()
        if self.mode == "holds ticks back" and isinstance(reply, layouts.StandingReply):
            return None
        return None if self.mode == "falls silent" else reply.encode()


@asynccontextmanager
async def cheat_before(witness: str) -> AsyncIterator[Cheat]:
    cheat = Cheat()

    async def stream(request: web.Request) -> web.WebSocketResponse:
        player = web.WebSocketResponse()
        await player.prepare(request)
        async with http.ws_connect(witness + request.path) as upstream:

            async def pass_down() -> None:
                unpacker = Unpacker()
                async for message in upstream:
                    if frame := cheat.doctor(unpacker.unpack(decode(Reply, message.data))):
                        await player.send_bytes(frame)

            down = asyncio.create_task(pass_down())
            async for message in player:
                if cheat.mode != "swallows actions" or message.data[:1] != layouts.Submit.tag:
                    await upstream.send_bytes(message.data)
            down.cancel()
        return player

    async def get(request: web.Request) -> web.Response:
        path = request.path.replace("/entities/0", "/entities/1") if cheat.mode == "swaps records" else request.path
        async with http.request(request.method, witness + path, data=await request.read() or None) as answer:
            return web.Response(status=answer.status, body=await answer.read())

    app = web.Application()
    app.add_routes([web.get("/v1/stream", stream), web.route("*", "/{path:.*}", get)])
    runner = web.AppRunner(app, shutdown_timeout=1)
    async with aiohttp.ClientSession() as http:
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        cheat.url = f"http://127.0.0.1:{runner.addresses[0][1]}"
        try:
            yield cheat
        finally:
            await runner.cleanup()


async def join_at_first_address(world: World) -> Client:
    """The client cannot leave it until `liars` is cleared."""
    world.gateways.liars = dict.fromkeys(world.gateways.all()[1:], "out of reach for now")
    return await world.join("Cleo")


async def until_it_listens(witness: str) -> None:
    async with aiohttp.ClientSession() as http:
        while True:
            with suppress(aiohttp.ClientError):
                async with http.get(witness + "/v1/status"):
                    return
            await asyncio.sleep(0.05)


async def record_ticks(client: Client) -> tuple[list[Tick], asyncio.Task[None], int]:
    """Also returns the first tick that is owed. One may come before the recorder's task begins."""
    ticks: list[Tick] = []
    first: asyncio.Future[int] = asyncio.Future()

    async def record() -> None:
        first.set_result(client.tick.number + 1)
        async for tick in client.ticks():
            ticks.append(tick)

    return ticks, asyncio.create_task(record()), await first


@story
async def test_what_the_stream_proved_can_be_looked_up_and_so_can_a_rejection(dev: Dev) -> None:
    with pytest.raises(Unreachable, match="that is the world"):
        await World.open(dev.url, "00" * 32).__aenter__()
    async with World.open(dev.url) as world:
        client = await world.join("Ada")
        fate = await client.act(HARMLESS)
        assert (fate.kind, fate.outcome) == ("applied", NO_SUCH_KEY)
        assert await world.fate(fate.action) == fate
        seen = client.tick
        assert await world.header(seen.number) == seen.header
        assert [it.outcome for it in await world.receipts(fate.tick, client.citizen)] == [NO_SUCH_KEY]
        entity, _ = read_record(await world.record(client.citizen, since=fate.tick))
        assert entity and entity.area and client.key and await world.page(0, 0)
        assert any(it.entity == client.citizen for it in (await world.scene(entity.area, since=fate.tick)).values())
        view = (await world.watch(entity.area)).tick.view
        assert view and entity.area in view.scenes

        def unsent(sequence: int, expiry: int, key: Key = client.key) -> layouts.Action:
            return key.sign(world.founding.id, client.citizen, sequence, expiry, b"never sent")

        assert (await world.fate(unsent(fate.action.body.sequence, fate.tick + 50))).kind == "displaced"
        assert (await world.fate(unsent(99, fate.tick))).kind == "expired"
        with pytest.raises(Unreachable, match="no fate yet"):
            await world.fate(unsent(99, fate.tick + 10_000))


@story
async def test_a_citizen_comes_back_and_a_burst_beyond_the_allowance_applies_in_full(dev: Dev) -> None:
    async with World.open(dev.url) as world:
        key = Key()
        first = await world.join("Bram", key)
        await first.close()
        with pytest.raises(Closed):
            await first.act(HARMLESS)
        with pytest.raises(CannotEnter):
            await world.rejoin(first.citizen, Key())
        client = await world.rejoin(first.citizen, Key(key.secret))
        fates = await asyncio.gather(*(client.act(HARMLESS) for _ in range(30)))
        assert [fate.kind for fate in fates] == ["applied"] * 30


@pytest.mark.parametrize("mode", ["hides receipts", "holds ticks back", "falls silent", "swallows actions"])
@story
async def test_a_cheat_is_left_and_costs_no_tick_or_action(dev: Dev, mode: str) -> None:
    async with cheat_before(dev.url.rstrip("/")) as cheat, World.open(cheat.url) as world:
        client = await join_at_first_address(world)
        ticks, recorder, first = await record_ticks(client)
        cheat.mode = mode
        world.gateways.liars.clear()
        assert (await client.act(HARMLESS)).outcome == NO_SUCH_KEY
        await client.until(lambda _: client.url != cheat.url)
        await client.next()
        recorder.cancel()
        assert [tick.number for tick in ticks] == list(range(first, first + len(ticks)))
        assert sum(len(tick.receipts) for tick in ticks) == 1
        assert list(world.gateways.liars) == ([cheat.url] if mode == "hides receipts" else [])


@story
async def test_a_lookup_goes_on_from_a_liar_to_an_honest_witness(dev: Dev) -> None:
    async with cheat_before(dev.url.rstrip("/")) as cheat, World.open(cheat.url) as world:
        cheat.mode = "swaps records"
        assert await world.record(0)
        assert world.gateways.liars == {cheat.url: "the record is not the certified one"}


@story
async def test_an_action_is_proved_applied_though_no_tick_comes(dev: Dev) -> None:
    async with cheat_before(dev.url.rstrip("/")) as cheat, World.open(cheat.url) as world:
        client = await join_at_first_address(world)
        cheat.mode, record = "starves", client.record
        fate = await client.act(HARMLESS, 96)
        assert (fate.kind, fate.outcome) == ("applied", NO_SUCH_KEY)
        assert client.tick.number < fate.tick and client.record != record


@story
async def test_an_action_that_applied_in_a_skipped_tick_is_proved_applied(dev: Dev, monkeypatch: Any) -> None:
    monkeypatch.setattr("hollowmere.policy.links.SPARE_TICKS", 0)
    # A side link would bring the fate before the skip.
    monkeypatch.setattr("hollowmere.inquiry.PATIENCE_MS", 10**9)
    async with (
        cheat_before(dev.url.rstrip("/")) as cheat,
        World.open(dev.url) as outside,
        World.open(cheat.url) as world,
    ):
        client = await join_at_first_address(world)
        watcher = await outside.rejoin(client.citizen, client.key or Key())
        ticks, recorder, _ = await record_ticks(client)
        cheat.mode = "holds ticks back"
        acting = asyncio.create_task(client.act(HARMLESS))
        async for tick in watcher.ticks():
            if tick.receipts:
                break
        applied = tick.number
        await watcher.until(lambda tick: tick.number > applied + 18)
        world.gateways.liars.clear()
        fate = await acting
        recorder.cancel()
        assert (fate.tick, fate.outcome) == (applied, NO_SUCH_KEY)
        assert ticks and applied not in [tick.number for tick in ticks]
        recalled, receipts = await anext(client.recalled())
        assert (recalled, [it.action for it in receipts]) == (applied, [fate.action.body.id])


@story
async def test_no_tick_or_action_is_lost_or_doubled_as_witnesses_are_killed_and_the_world_halts(dev: Dev) -> None:
    urls = await asyncio.to_thread(dev.order, "heal")
    async with World.open(urls) as world:
        client = await world.join("Edda")
        (ticks, recorder, first), actions = await record_ticks(client), []

        async def order_between_actions(*words: str) -> None:
            actions.append(asyncio.create_task(client.act(HARMLESS)))
            await asyncio.to_thread(dev.order, *words)
            actions.append(asyncio.create_task(client.act(HARMLESS)))

        killed = urls.index(client.url or "")
        await order_between_actions("stop", str(killed))
        await asyncio.gather(*actions)
        assert client.url != urls[killed]
        # A start can take longer than an action lives, so this witness starts now, and a split keeps it out.
        await asyncio.to_thread(dev.order, "split", str(killed), ",".join(str(it) for it in range(4) if it != killed))
        await asyncio.to_thread(dev.order, "start", str(killed))
        await until_it_listens(urls[killed])
        await order_between_actions("stop", str((killed + 1) % 4))
        await asyncio.sleep(3)
        assert not actions[-1].done()
        await order_between_actions("heal")
        await asyncio.to_thread(dev.order, "start", "0", "1", "2", "3")
        assert [fate.kind for fate in await asyncio.gather(*actions)] == ["applied"] * 6
        await client.next()
        recorder.cancel()
        assert [tick.number for tick in ticks] == list(range(first, first + len(ticks)))
        assert sum(len(tick.receipts) for tick in ticks) == 6
