"""What one connection sends besides the player's own requests."""

import asyncio
from unittest.mock import Mock

import pytest
from test_vectors import VECTORS
from test_witnesses import story

from hollowmere import layouts, link
from hollowmere.founding import Founding
from hollowmere.verifier import Clock


@story
async def test_a_link_asks_for_lean_scenes_and_follows_eight_actions_with_fillers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(link, "open_stream", lambda *_: asyncio.Event().wait())
    own = link.Link(Mock(founding=Founding(VECTORS["founding"]["record"])), "", lambda _: None)
    action = layouts.Submit.decode(bytes.fromhex(VECTORS["messages"]["submit: the first action"])).action
    own.greet(layouts.FollowTicks(), None, Clock(), 0, [])
    # An older gateway's answer to the first request.
    assert own._read(layouts.Refusal(None, "malformed", True)) == "heard"
    own.submit(action)
    assert own._read(layouts.Filler()) == "heard"
    for _ in range(10):
        own.submit(action)
    own.task.cancel()
    tags = [own._outbox.get_nowait()[0] for _ in range(own._outbox.qsize())]
    assert tags == [7, 0, 1, *[1, 8] * 8, 1, 1]
