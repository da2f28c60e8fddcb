"""A caller's slip is the caller's error, and never a witness's lie."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import pytest
from conftest import Dev
from test_witnesses import HARMLESS, story

from hollowmere import Key, Unreachable, World, gateways, transport
from hollowmere.layouts import Area


def lookups(world: World) -> list[Callable[[Any], Awaitable[object]]]:
    return [
        world.header,
        world.record,
        lambda it: world.record(0, it),
        lambda it: world.page(it, 0),
        lambda it: world.page(0, it),
        lambda it: world.scene(Area(it, 0)),
        lambda it: world.scene(Area(0, it)),
        lambda it: world.receipts(it, 0),
        lambda it: world.receipts(1, it),
    ]


@story
async def test_what_is_no_whole_number_is_refused_and_makes_no_liar(dev: Dev) -> None:
    async with World.open(dev.url) as world:
        calls = lookups(world)
        calls += [lambda it: world.rejoin(it, Key()), lambda it: world.watch(Area(it, 0))]
        for call in calls:
            for wrong, error in [("1", TypeError), (1.0, TypeError), (-1, ValueError), (2**64, ValueError)]:
                with pytest.raises(error):
                    await call(wrong)
        client = await world.watch()
        names: list[Any] = ["12", ("1", 2), 1.0]
        for name in names:
            with pytest.raises(TypeError):
                client.name([name])
        assert not world.gateways.liars


@story
async def test_no_whole_number_makes_a_liar(dev: Dev) -> None:
    async with World.open(dev.url) as world:
        for call in lookups(world):
            for number in (0, True, 255, 4096, 2**24 - 1, 2**32 - 1, 2**64 - 1):
                with suppress(ValueError, Unreachable):
                    await call(number)
        assert not world.gateways.liars


@pytest.mark.parametrize("world_id", ["", " ", "abcd"])
@story
async def test_a_world_s_id_that_is_none_does_not_turn_the_check_off(dev: Dev, world_id: str) -> None:
    with pytest.raises(ValueError, match="64 hex digits"):
        async with World.open(dev.url, world_id):
            pass


@story
async def test_many_lookups_of_fates_take_turns(dev: Dev, monkeypatch: pytest.MonkeyPatch) -> None:
    running, most = 0, 0

    async def counted(*arguments: Any) -> Any:
        nonlocal running, most
        running, most = running + 1, max(most, running + 1)
        try:
            return await transport.get_json(*arguments)
        finally:
            running -= 1

    async with World.open(dev.url) as world:
        fate = await (await world.join("Ada")).act(HARMLESS)
        monkeypatch.setattr(gateways, "get_json", counted)
        assert await asyncio.gather(*(world.fate(fate.action) for _ in range(20))) == [fate] * 20
        assert most == 4
