"""What `join`, `rejoin` and `watch` leave behind, and what they ask of a full world."""

import asyncio
import secrets
from dataclasses import replace
from typing import Any

import pytest
from aiohttp import web
from conftest import Dev
from test_cheats import closed_door, relay, witness_with
from test_witnesses import story

from hollowmere import CannotEnter, Key, Lapsed, World, layouts
from hollowmere.doors import Doors


async def put_in_line(request: web.Request) -> web.StreamResponse:
    player = web.WebSocketResponse()
    await player.prepare(request)
    async for _ in player:
        await player.send_bytes(layouts.Wait(0, None, 2000).encode())
    return player


@pytest.mark.parametrize("call", ["watch", "rejoin", "join", "a join that was sent"])
@story
async def test_a_call_that_is_cancelled_leaves_no_client_running(dev: Dev, call: str) -> None:
    real, is_stuck = dev.url.rstrip("/"), asyncio.Event()
    withheld = layouts.Submit.tag if call == "a join that was sent" else layouts.Hello.tag

    async def pass_up(frame: bytes) -> bool:
        if frame.startswith(withheld):
            is_stuck.set()
        return not frame.startswith(withheld)

    async with (
        witness_with(relay(real, pass_up, lambda _: False), real, names_others=False) as url,
        World.open(url) as world,
    ):
        entering = world.watch() if call == "watch" else world.rejoin(0, Key()) if call == "rejoin" else world.join("A")
        task = asyncio.create_task(entering)
        await is_stuck.wait()
        task.cancel()
        await asyncio.wait([task])
        assert {client.has_ended for client in world._clients} == {True}


@story
async def test_no_stream_is_opened_for_an_id_that_is_taken(dev: Dev, monkeypatch: pytest.MonkeyPatch) -> None:
    real, followed = dev.url.rstrip("/"), set[layouts.Follow]()

    async def pass_up(frame: bytes) -> bool:
        if frame.startswith(layouts.Hello.tag):
            followed.add(layouts.Hello.decode(frame).follow)
        return True

    async with World.open(real) as world:
        taken = (await world.join("Ada")).citizen
    async with (
        witness_with(relay(real, pass_up, lambda _: False), real, names_others=False) as url,
        World.open(url) as world,
    ):
        draws, choose = [taken] * 6, secrets.choice
        monkeypatch.setattr(secrets, "choice", lambda of: draws.pop() if draws and type(of[0]) is int else choose(of))
        await world.join("Bram")
        assert not draws and followed and layouts.FollowCitizen(taken) not in followed


@story
async def test_a_newcomer_whose_join_expires_keeps_the_place_for_which_it_has_waited(dev: Dev) -> None:
    real, is_full, senders = dev.url.rstrip("/"), True, dict[int, object]()

    async def lose_the_first_join(frame: bytes) -> bool:
        if not frame.startswith(layouts.Submit.tag):
            return True
        expiry = layouts.Submit.decode(frame).action.body.expiry
        senders.setdefault(expiry, world._clients[-1])
        return expiry != min(senders)

    async def stream(request: web.Request) -> web.StreamResponse:
        nonlocal is_full
        if not (is_full := is_full and not world.place_in_line):
            return await relay(real, lose_the_first_join, lambda _: False)(request)
        return await put_in_line(request)

    async with witness_with(stream, real, names_others=False) as url, World.open(url) as world:
        client = await world.join("Ada")
        assert len(senders) > 1 and set(senders.values()) == {client}


@story
async def test_rejoin_refuses_a_citizen_that_has_lapsed(dev: Dev, monkeypatch: pytest.MonkeyPatch) -> None:
    def long_idle(record: bytes) -> Any:
        entity, account = layouts.read_record(record)
        return entity, account and replace(account, acted_at=-(2**40))

    async with World.open(dev.url) as world:
        ada = await world.join("Ada")
        monkeypatch.setattr("hollowmere.world.read_record", long_idle)
        with pytest.raises(Lapsed):
            await world.rejoin(ada.citizen, ada.key or Key())


@story
async def test_one_doors_refusal_is_not_taken_for_that_of_a_door_that_was_not_reached(
    dev: Dev, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail(_: web.Request) -> web.Response:
        return web.Response(status=502)

    real = dev.url.rstrip("/")
    monkeypatch.setattr("hollowmere.world.EXPIRIES_MAX", 1)
    async with (
        witness_with(closed_door(real), real, names_others=False) as closed,
        witness_with(fail, real, names_others=False) as unreachable,
        World.open([closed, unreachable]) as world,
    ):
        with pytest.raises(CannotEnter, match="the join expired"):
            await world.join("Ada")


@story
async def test_a_newcomer_whose_id_is_taken_while_it_waits_keeps_its_place(dev: Dev) -> None:
    real, hellos = dev.url.rstrip("/"), dict[layouts.Follow, layouts.Hello]()
    is_full, is_in_line = True, asyncio.Event()

    async def note(frame: bytes) -> bool:
        if frame.startswith(layouts.Hello.tag):
            hello = layouts.Hello.decode(frame)
            hellos.setdefault(hello.follow, hello)
        return True

    async def stream(request: web.Request) -> web.StreamResponse:
        if not is_full:
            return await relay(real, note, lambda _: False)(request)
        if world.place_in_line:
            is_in_line.set()
        return await put_in_line(request)

    async with witness_with(stream, real, False) as url, World.open(url) as world, World.open(real) as other:
        joining = asyncio.create_task(world.join("Ada"))
        await is_in_line.wait()
        await other.join("Bram", drawn=world._clients[-1].citizen)
        is_full = False
        assert hellos[layouts.FollowCitizen((await joining).citizen)].resume


@story
async def test_followers_do_not_speak_for_the_witnesses() -> None:
    (doors := Doors()).handle_expiry(dict.fromkeys("abcd", "join_elsewhere"), list("abcd"))
    await doors.forget_followers(lambda url: asyncio.sleep(0, url == "a"))
    assert doors.verdict(7) == "join_elsewhere"
    await doors.forget_followers(lambda url: asyncio.sleep(0, url == "b"))
    assert doors.verdict(7) is None
