"""Entities and pages that a stream names: the vectors, real witnesses, and one that cheats."""

import asyncio
import json
from collections.abc import Callable
from dataclasses import replace
from typing import Any
from unittest.mock import Mock

import pytest
from conftest import ROOT, Dev
from test_cheats import relay, witness_with
from test_witnesses import story

from hollowmere import Area, Lie, World, read_record
from hollowmere.game import Bot, Say
from hollowmere.layouts import Named, Names
from hollowmere.named import NamedValues, Naming, list_of

VECTORS = json.loads((ROOT / "vectors/named.json").read_text())


def values_in(reply: Any) -> NamedValues:
    return {
        entity if page is None else (entity, page): None if data is None else bytes.fromhex(data)
        for entity, page, data in reply["values"]
    }


def receive(naming: Naming, reply: Any, now_ms: float = 0) -> NamedValues | None:
    naming.handle_named(Named.decode(bytes.fromhex(reply["frame"])))
    return naming.verify(Mock(entities=bytes.fromhex(reply["root"])), now_ms)


def test_the_vectors_replies_give_their_values() -> None:
    naming = Naming()
    for reply in VECTORS["replies"]:
        names = list_of(reversed(values_in(reply)))
        assert Names(names).encode().hex() == reply["request"]
        naming.ask(names, 0)
        assert receive(naming, reply) == values_in(reply)


@pytest.mark.parametrize("lie", VECTORS["lies_after_the_first_reply"], ids=lambda lie: lie["name"])
def test_a_lie_of_the_vectors(lie: Any) -> None:
    receive(naming := Naming(), VECTORS["replies"][0])
    with pytest.raises(Lie):
        receive(naming, lie)


def test_a_new_name_may_be_missing_only_until_it_is_due() -> None:
    naming, first = Naming(), VECTORS["replies"][0]
    naming.ask(list_of([*values_in(first), 99]), 5000)
    assert receive(naming, first, 4999) == values_in(first)
    assert receive(naming, first, 5000) is None


@pytest.mark.parametrize("cheat", [lambda _: b"", lambda it: replace(it, entities=[], pages=[]).encode()])
@story
async def test_a_witness_that_withholds_or_hides_a_change_is_left_and_the_next_shows_it_in_its_own_tick(
    dev: Dev, cheat: Callable[[Named], bytes]
) -> None:
    honest, is_cheating = await asyncio.to_thread(dev.order, "heal"), False

    def doctor(frame: bytes) -> bytes:
        named = Named.decode(frame) if is_cheating and frame[:1] == Named.tag else None
        return cheat(named) if named and named.entities else frame

    stream = relay(honest[0], lambda _: asyncio.sleep(0, True), lambda _: False, doctor)
    async with witness_with(stream, honest[0]) as liar, World.open(honest) as own, World.open(liar) as world:
        ada, watcher = await own.join("Ada"), await world.watch(Area(0, 0))
        with pytest.raises(ValueError, match="at most 64"):
            watcher.name(range(65))
        journal = (ada.citizen, 1)
        watcher.name([ada.citizen, journal, 9_000_000])
        first = await watcher.until(lambda tick: tick.named.get(ada.citizen))
        assert first.named == {ada.citizen: ada.record, journal: None, 9_000_000: None}

        is_cheating, saying = True, asyncio.create_task(Bot(ada).act(Say("far away")))
        tick = await anext(tick async for tick in watcher.ticks() if tick.named.get(journal))
        await saying
        _, account = read_record(ada.record)
        assert account and tick.number == account.acted_at
        assert b"far away" in (tick.named[journal] or b"") and watcher.url != liar
