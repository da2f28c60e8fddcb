"""The game's bytes and functions, against vectors/rules.json and real witnesses."""

import asyncio
import json
import re
from collections import Counter
from dataclasses import is_dataclass
from itertools import product
from pathlib import Path
from typing import Any, get_args
from unittest.mock import Mock

import pytest
from conftest import Dev

from hollowmere import World, game
from hollowmere.borsh import decode, from_json
from hollowmere.game import Creature, Land, Resource, Tile
from hollowmere.layouts import Area
from hollowmere.scenes import Entry

VECTORS = json.loads((Path(__file__).parents[2] / "vectors/rules.json").read_text())
LAND = Land(int(VECTORS["params"]["seed"]), VECTORS["params"]["areas_per_side"])
NAMES_IN_JSON = {"Walker": "citizen", "OpenOffer": "offer"}


def as_json(value: Any) -> Any:
    """The fields as the vectors have them."""
    match value:
        case game.Failed(only) | game.AccountOutcome(only):
            return only
        case game.Party():
            return as_json(list(vars(value).values()))
        case game.Level(price, open_amount):
            return {"price": price, "open": open_amount, "pools": [value.older_pool, value.newer_pool]}
        case list():
            return [as_json(item) for item in value]
        case bytes():
            return value.hex()
        case Counter():
            return dict(value)
    return {name.rstrip("_"): as_json(it) for name, it in vars(value).items()} if is_dataclass(value) else value


def as_variant(value: Any) -> Any:
    name = NAMES_IN_JSON.get(kind := type(value).__name__, re.sub("(?<=.)(?=[A-Z])", "_", kind).lower())
    return {name: as_json(value)} if vars(value) else name


@pytest.mark.parametrize("name, layout", [("verbs", game.Verb), ("outcomes", game.Outcome), ("sights", game.Sight)])
def test_each_variant_has_the_same_bytes_and_meaning(name: str, layout: Any) -> None:
    seen = set()
    for case in VECTORS[name] + VECTORS.get(f"account_{name}", []):
        value = decode(layout, bytes.fromhex(case["bytes"]))
        assert (value.result if isinstance(value, game.AccountOutcome) else as_variant(value)) == case["value"]
        assert value.encode().hex() == case["bytes"]
        seen.add(type(value))
    assert seen == set(get_args(layout))


def test_records_and_pages_have_the_same_meaning() -> None:
    for case in VECTORS["records"]:
        ((kind, ours),) = as_variant(game.read(bytes.fromhex(case["bytes"]))).items()
        theirs = dict(case["value"][kind])
        if kind == "citizen":
            keys = [key["public"] for key in theirs.pop("account")["keys"]]
            assert [key["public"] for key in ours.pop("account")["keys"]] == keys
            del theirs["speech"], theirs["offer"]
            assert ours.pop("handle") is None
        assert ours == theirs
    for case in VECTORS["pages"]:
        page = decode(game.Page, bytes.fromhex(case["bytes"]))
        if "kind" not in case["value"]:
            assert as_variant(page) == case["value"]
            continue
        ours = as_json(page)
        ours["kind"] = {"vault": ours.pop("holds")} if "holds" in ours else type(page).__name__.lower()
        assert ours == case["value"]


def test_the_terrain_is_the_same() -> None:
    signs, rows = {"grass": ".", "road": "=", "water": "~", "boulder": "#"}, VECTORS["terrain_rows"]
    assert ["".join(signs[LAND.terrain(Tile(x, y))] for x in range(len(row))) for y, row in enumerate(rows)] == rows


def test_walks_roaming_healing_and_regrowth_are_the_same() -> None:
    for case in VECTORS["walks"]:
        start = Tile(**case["from"])
        end = LAND.walk_end(start, Tile(**case["goal"]))
        assert end == (Tile(**case["walk"]["to"]) if case["walk"] else start)
        for now, at in enumerate(case["walk"] and case["positions_from_tick_100"] or [], 100):
            assert game.walk_position(from_json(game.Walk, case["walk"]), now) == Tile(**at)
    for case in VECTORS["creatures"]:
        creature = Creature(**case["creature"] | {"den": Tile(**case["creature"]["den"])})
        for now, at in enumerate(case["positions_from_tick_100"], 100):
            assert LAND.creature_position(creature, case["id"], now) == Tile(**at)
        for now, health in enumerate(case["health_from_tick_100"], 100):
            assert game.creature_health(creature, now) == health
    for case in VECTORS["resources"]:
        for now, left in enumerate(case["stock_from_tick_100"], 100):
            assert game.stock(Resource(**case["resource"]), now) == left


def test_legs_lead_to_every_open_tile_and_to_the_shore_of_any_other() -> None:
    for goal in (Tile(*at) for at in product(range(0, 64, 11), range(1, 64, 9))):
        here, legs = Tile(16, 16), 0
        while leg := LAND.next_leg(here, goal):
            here, legs = LAND.walk_end(here, leg), legs + 1
            assert legs < 12
        assert game.distance(here, goal) <= (0 if LAND.is_open(goal) else 4)


def test_of_two_claims_of_one_quest_the_second_finds_no_target(dev: Dev) -> None:
    async def story() -> None:
        async with World.open(dev.url) as world:
            bot = game.Bot(await world.join("Ada"))
            await bot.act(game.Travel(Area(0, 0)))
            outcomes = await asyncio.gather(bot.act_as_seen(game.Claim()), bot.act_as_seen(game.Claim()))
            assert game.Rewarded("first_steps") in outcomes and game.Failed("no_such_target") in outcomes
            assert game.as_seen(game.Equip("club"), bot.me) == game.Swap("club", None)

    asyncio.run(asyncio.wait_for(story(), 240))


def test_a_bot_decodes_a_sight_once_while_it_stays_but_shares_no_offer() -> None:
    tree, offer = Resource("tree", Tile(1, 2), 3), game.OpenOffer(1, 2, game.Terms([], []))
    scene = {at: Entry(at, 0, sight.encode(), b"") for at, sight in enumerate((tree, offer))}
    client = Mock(founding=Mock(record=Mock(game="hollowmere", world=Mock(seed=1, areas_per_side=1))))
    client.tick.view.scenes = {Area(0, 0): scene}
    bot = game.Bot(client)
    first, second = bot.sights(), bot.sights()
    assert first == second == [(0, tree), (1, offer)]
    assert [one[1] is other[1] for one, other in zip(first, second, strict=True)] == [True, False]
    scene[0] = Entry(0, 0, Resource("tree", Tile(1, 2), 4).encode(), b"")
    assert [thing.sight for thing in bot.things()] == [Resource("tree", Tile(1, 2), 4)]
    assert len(bot._decoded) == 1
