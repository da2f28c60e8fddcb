"""What callers do with the library's callbacks, results and errors."""

import asyncio
import json
import pickle
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import asdict, replace
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from conftest import Dev
from test_game import VECTORS as RULES
from test_vectors import STREAM, VECTORS, after, feed
from test_witnesses import story

import hollowmere
from hollowmere import Closed, Fate, Founding, Key, Tick, Unreachable, World, game, to_json, transport
from hollowmere.game import Bot, Rejected, Tile
from hollowmere.troubles import trouble_at, without_passwords

EXPIRED = Fate(Key().sign(bytes(32), 1, 2**63, 7, b"verb"), "expired", 7)
PASSWORD = "made-up-word"


@pytest.fixture
def tick() -> Tick:
    tick = feed(after(Founding(VECTORS["founding"]["record"]), 0), STREAM["updates"][0])
    tick.named.update({7: None, (7, 1): b"page"})
    return tick


@pytest.fixture
def citizen() -> game.Citizen:
    records = (game.read(bytes.fromhex(case["bytes"])) for case in RULES["records"])
    return next(it for it in records if isinstance(it, game.Citizen) and it.bag)


def test_every_error_and_result_survives_a_way_between_processes(tick: Tick, citizen: game.Citizen) -> None:
    kinds = [it for it in vars(hollowmere).values() if isinstance(it, type) and issubclass(it, Exception)]
    for error in [Rejected(EXPIRED), game.Outdated("why"), *(kind("why") for kind in kinds)]:
        error.add_note("in a worker")
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
    results = [tick, citizen, EXPIRED, Founding(VECTORS["founding"]["record"]).committees]
    assert pickle.loads(pickle.dumps(results)) == results


def test_asdict_gives_json_with_every_value(tick: Tick, citizen: game.Citizen) -> None:
    saved_tick, saved_citizen = json.loads(json.dumps([asdict(tick), asdict(citizen)], default=bytes.hex))
    assert tick.view and saved_tick["named"] == {"7": None, "7,1": b"page".hex()}
    sizes = {f"{area.x},{area.y}": len(scene) for area, scene in tick.view.scenes.items()}
    assert {area: len(scene) for area, scene in saved_tick["view"]["scenes"].items()} == sizes
    assert saved_citizen["bag"] == dict(citizen.bag) and citizen.bag["salve"] == saved_citizen["bag"].get("salve", 0)


def test_to_json_names_variants_and_fields(tick: Tick) -> None:
    results = [game.Said(), game.Retracted(), Tile(1, 2), EXPIRED, tick]
    said, retracted, tile, fate, saved = json.loads(to_json(results))
    assert [said, retracted, tile] == [{"type": "Said"}, {"type": "Retracted"}, {"x": 1, "y": 2}]
    assert (fate["action"]["body"]["sequence"], saved["named"]["7,1"]) == (2**63, b"page".hex())
    assert tick.view
    area, scene = next(it for it in tick.view.scenes.items() if it[1])
    entries = saved["view"]["scenes"][f"{area.x},{area.y}"].values()
    assert [(it["entity"], it["sight"]) for it in entries] == [(it.entity, it.sight.hex()) for it in scene.values()]


@story
async def test_a_walk_goes_on_after_a_move_that_expired(monkeypatch: pytest.MonkeyPatch) -> None:
    client, goal = Mock(founding=Founding(VECTORS["founding"]["record"]), until=AsyncMock()), Tile(19, 16)
    client.act = AsyncMock(side_effect=[EXPIRED, replace(EXPIRED, kind="applied", outcome=game.Said().encode())])
    monkeypatch.setattr(Bot, "position", property(lambda _: goal if client.act.await_count == 2 else Tile(16, 16)))
    assert await Bot(client).walk_to(goal)


@story
async def test_a_walk_ends_once_its_key_is_revoked(dev: Dev) -> None:
    async with World.open(dev.url) as world:
        bot = Bot(await world.join("Ada"))
        here = bot.position
        goal = bot.land.next_leg(here, Tile(here.x + 3, here.y)) or bot.land.next_leg(here, Tile(here.x - 3, here.y))
        assert goal
        await bot.act(game.ReplaceKey(Key().public))
        with pytest.raises(Rejected):
            await asyncio.wait_for(bot.walk_to(goal), 120)


def test_to_json_writes_a_set_as_a_list() -> None:
    assert to_json({9, 4711, 7}) == "[7, 9, 4711]"


@story
async def test_an_async_callback_is_awaited_and_an_async_test_refused(dev: Dev) -> None:
    saved = list[int]()

    async def save(citizen: int) -> None:
        await asyncio.sleep(0)
        saved.append(citizen)

    async def never(_: object) -> bool:
        return False

    async with World.open(dev.url) as world:
        client = await world.join("Ada", on_draw=save)
        assert saved[-1:] == [client.citizen]
        with pytest.raises(TypeError, match="async"):
            await client.until(never)
        await client.until(lambda tick: tick.view)
        with pytest.raises(TypeError, match="async"):
            Bot(client).nearest(never)


@story
async def test_a_world_that_was_left_is_not_waited_for(dev: Dev) -> None:
    async with World.open(dev.url) as world:
        pass
    with pytest.raises(Closed):
        await world.watch()


@asynccontextmanager
async def silent_address() -> AsyncIterator[str]:
    held = list[asyncio.StreamWriter]()
    async with await asyncio.start_server(lambda _, writer: held.append(writer), "127.0.0.1", 0) as server:
        yield f"http://ada:{PASSWORD}@127.0.0.1:{server.sockets[0].getsockname()[1]}"
        for writer in held:
            writer.close()


@story
async def test_an_error_names_a_timeout_and_no_password(dev: Dev, monkeypatch: pytest.MonkeyPatch) -> None:
    async with silent_address() as silent, World.open(dev.url) as world:
        monkeypatch.setattr(transport, "TIMEOUT_S", 0.1)
        with pytest.raises(Unreachable, match=r"\*\*\*@127.0.0.1:\d+: it gave no answer in 0.1 s") as opening:
            async with World.open([silent, f"ada:{PASSWORD}@nowhere", f"http://ada:{PASSWORD}/@"]):
                pass
        monkeypatch.setattr(world.gateways, "all", lambda: [silent])
        with pytest.raises(Unreachable, match="no answer in") as asking:
            await world.header()
    assert PASSWORD not in f"{opening.value} {asking.value}"


@pytest.mark.parametrize(
    "text, shown",
    [
        ('http://ada:two "w@rds"@host:1/a', "http://***@host:1/a"),
        ('"ada:word@host" is no URL', '"***@host" is no URL'),
        ("http://one:1, http://ada:w/rd@two:1", "http://one:1, http://***@two:1"),
    ],
)
def test_no_part_of_a_password_is_shown(text: str, shown: str) -> None:
    assert without_passwords(text) == shown


def test_a_strangers_text_of_any_length_is_cut_short_and_no_password_with_it() -> None:
    assert len(trouble_at("http://one:1", "/a:@" + "://" * 30_000)) < 1_100
    assert without_passwords(f"http://ada:{'word' * 1_000}@host") == "http://***@host"


def serve(monkeypatch: pytest.MonkeyPatch, before_answering: Any) -> None:
    async def answer(_: object, url: str) -> Any:
        await before_answering(url)
        return {"founding": VECTORS["founding"]["record"], "handovers": []}.get(url.split("/")[-1], {"gateways": []})

    for module in ("discover", "gateways"):
        monkeypatch.setattr(f"hollowmere.{module}.get_json", answer)


@story
async def test_spares_that_never_answer_hold_up_no_start(monkeypatch: pytest.MonkeyPatch) -> None:
    asked = set[str]()

    async def hang_if_spare(url: str) -> None:
        if "spare" in url:
            asked.add(url)
            await asyncio.Event().wait()

    serve(monkeypatch, hang_if_spare)
    tasks = asyncio.all_tasks()
    async with World.open(["http://sound", "http://spare1", "http://spare2", "http://spare3"]):
        assert asked >= {f"http://spare{number}/v1/handovers" for number in (1, 2, 3)}
    assert asyncio.all_tasks() == tasks


@story
async def test_addresses_are_asked_side_by_side_and_trusted_in_order(monkeypatch: pytest.MonkeyPatch) -> None:
    is_last_asked = asyncio.Event()

    async def wait_for_the_last(url: str) -> None:
        if "last" in url:
            is_last_asked.set()
        await is_last_asked.wait()
        if "silent" in url:
            raise TimeoutError

    serve(monkeypatch, wait_for_the_last)
    async with World.open(["http://silent", "http://slow", "http://last"]) as world:
        assert world.gateways.all()[0] == "http://slow"
