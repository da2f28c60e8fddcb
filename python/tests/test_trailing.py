"""A stream that trails a full link: old ticks without surroundings, and with the record only on request."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest
from test_vectors import STREAM, VECTORS, raw
from test_witnesses import story

from hollowmere import layouts
from hollowmere.founding import Founding
from hollowmere.game import Bot, Failed, Say
from hollowmere.link import Link
from hollowmere.named import list_of
from hollowmere.verifier import Clock, Tick


@story
async def test_a_link_asks_once_for_the_record_and_takes_it_without_what_is_named(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    founding = Founding(VECTORS["founding"]["record"])
    update = replace(layouts.Update.decode(raw(STREAM["updates"][0]["frame"])), surroundings=None)
    old_at_s = founding.boundary_ms(update.certificate.header.tick + 7) / 1000
    monkeypatch.setattr("hollowmere.link.time", Mock(time=lambda: old_at_s, monotonic=lambda: 0))
    link = Link(Mock(founding=founding), "", Mock())
    link.task.cancel()

    def questions_after(*updates: layouts.Update) -> int:
        for it in updates:
            # The vectors have few ticks, so each time the stream begins anew.
            link.greet(layouts.FollowCitizen(STREAM["citizen"]), None, Clock(), 0, list_of([0]))
            link._read(layouts.Status(0))
            tick = link._read(it)
            assert isinstance(tick, Tick) and tick.record == (it.record and it.record.record)
        sent = [link._outbox.get_nowait() for _ in range(link._outbox.qsize())]
        return sent.count(b"\x06")

    bare = replace(update, record=None)
    assert [questions_after(bare, bare), questions_after(update), questions_after(bare)] == [1, 0, 1]


@story
async def test_a_bot_does_not_wait_for_a_view() -> None:
    trailing, outcome = Tick(Mock(), [], b"record", None), Failed("malformed")
    client = Mock(founding=Founding(VECTORS["founding"]["record"]))
    client.act = AsyncMock(return_value=Mock(kind="applied", outcome=outcome.encode()))
    client.until = lambda test: asyncio.sleep(0) if test(trailing) else pytest.fail("it waits")
    assert await Bot(client).act(Say("hello")) == outcome
