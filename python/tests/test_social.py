"""Handles, friends, mute lists and letters, against vectors/social.json and real witnesses."""

import asyncio
import json
from pathlib import Path

import pytest
from conftest import Dev

from hollowmere import Key, World, game, letters, social

VECTORS = json.loads((Path(__file__).parents[2] / "vectors/social.json").read_text())


def test_handles_have_the_same_looks_and_places() -> None:
    sizes, directory = VECTORS["params"], VECTORS["directory"]
    assert social.directory_below_slots(sizes["citizen_slots"] + sizes["entities"] - sizes["citizens"], 0) == directory
    for case in VECTORS["handles"]:
        assert (handle := social.to_handle(case["typed"])) == case["handle"]
        if handle:
            assert (social.look_of(handle), social.place_of(directory, handle)[0]) == (case["look"], case["id"])


def test_a_letter_has_the_same_bytes_and_opens_only_whole_for_its_readers_and_at_its_address() -> None:
    case = VECTORS["letter"]
    world, scalar, secret, sealed, not_plain = (
        bytes.fromhex(case[name]) for name in ("world", "scalar", "secret", "sealed", "not_plain")
    )
    readers, seeds = ([bytes.fromhex(key) for key in case[name]] for name in ("readers", "seeds"))
    address = letters.Address(world, case["from"], case["to"])
    assert letters._seal_with(address, readers, case["text"], scalar, secret) == sealed
    assert [letters.unseal(address, seed, sealed) for seed in [*seeds, bytes(32)]] == [case["text"]] * 2 + [None]
    assert letters.unseal(letters.Address(world, 6, case["to"]), seeds[0], sealed) is None
    cut = [sealed[:length] for length in range(len(sealed))]
    for bad in [not_plain, b"\xff" + sealed[1:], sealed[:1] + bytes(32) + sealed[33:], *cut]:
        assert letters.unseal(address, seeds[0], bad) is None
    for text in ["", "\x9b", "é" * 92]:
        with pytest.raises(ValueError, match="1 to 182 bytes"):
            letters.seal(address, readers[:1], text)


def test_a_friend_is_found_visited_and_written_to_and_a_list_hides_all_but_friends(dev: Dev) -> None:
    async def story() -> None:
        async with World.open(dev.url) as world:
            keys, lookups = (Key(), Key()), game.social_of(world)
            ada, bram = [game.Bot(await world.join("Ada", key=key)) for key in keys]
            assert await ada.act(game.ClaimHandle("ada")) == game.Said()
            mimic = game.ClaimHandle("acla")
            assert "looks like" in str(game.refusal_of(mimic, await bram.act(mimic)))
            await bram.act(game.ClaimHandle("bram"))
            assert (bram.me.name, bram.me.handle) == ("Ada", "bram")
            first, second, nobody = [await lookups.find(handle) for handle in ("@Ada", "bram", "acla")]
            assert first and second and not nobody

            await asyncio.gather(
                bram.act(game.Letter(first.id, lookups.seal(second.id, first, "Hello"))),
                bram.act(game.Visit(first.id)),
                bram.act(game.Mute([7, second.id])),
                ada.act(game.Subscribe(second.id)),
                ada.act(game.Befriend(second.id)),
            )
            assert game.distance(ada.position, bram.position) == 1
            assert "ada" in [sight.handle for _, sight in bram.sights() if isinstance(sight, game.Name)]
            assert [(await lookups.letters(first, key))[0].text for key in keys] == ["Hello", None]
            assert [(it.handle, it.is_about(ada.now)) for it in await lookups.friends(first)] == [("bram", True)]
            assert await lookups.hidden(first) == {7}

    asyncio.run(asyncio.wait_for(story(), 240))
