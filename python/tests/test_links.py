"""Which witness a client listens to, on a pretend clock and with pretend links."""

import asyncio
import math
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import replace
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from test_witnesses import story

from hollowmere import Client, Closed, Fate, Key, client, layouts, recovery, stream
from hollowmere.link import Link
from hollowmere.policy import Input
from hollowmere.scenes import Doubt
from hollowmere.verifier import Found, Standing, Tick

TICK_S, STEP_S = 0.6, 0.1
NOWHERE = layouts.Entity(None, [], b"").encode()


def tick(number: int) -> Tick:
    return Tick(Mock(tick=number, previous=0, state_hash=0), [], None, None)


class Town:
    """Four witnesses. Each is dead, or has all ticks but the last `behind`, and none after `stuck_at`."""

    def __init__(
        self, monkeypatch: pytest.MonkeyPatch, slow_s: float = 0, down_s: float = 0, is_full: bool = False
    ) -> None:
        self.now, self.is_halted, self.newest = 600.0, False, 0
        self.urls = [f"http://w{number}" for number in range(4)]
        self.dead: set[str] = set()
        # These say which tick they have, and send none.
        self.starved: set[str] = set()
        self.behind = dict.fromkeys(self.urls, 0)
        self.stuck_at = dict.fromkeys(self.urls, math.inf)
        self.links: list[tuple[Mock, Callable[..., None]]] = []
        self.full = set(self.urls if is_full else [])
        for module in (client, stream):
            monkeypatch.setattr(module, "time", Mock(monotonic=lambda: self.now))
        # The loop's clock stands still, so that no timer of the client fires because the machine is slow.
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: 0.0)
        monkeypatch.setattr(stream, "random", Mock(random=lambda: 0.5))
        monkeypatch.setattr(stream, "Link", self._connect)
        founding = Mock(newest_tick=0, record=Mock(tick_ms=600, witnesses=self.urls, world=Mock(citizen_slots=100)))
        founding.age_s = lambda number: self.now - slow_s - number * TICK_S
        founding.tick_now = lambda: int((self.now - slow_s) / TICK_S)
        self.present = Mock(reached=(0, 0.0), confirm=AsyncMock())
        self.learn_from = AsyncMock()
        gateways = Mock(founding=founding, all=lambda: self.urls, present=self.present, learn_from=self.learn_from)
        self.client = Client(gateways, layouts.FollowTicks(), None)
        self.dead = set(self.urls)
        self.run(down_s)
        self.dead = set()
        self.run(3)

    def _connect(self, _: Any, url: str, handle: Callable[..., None]) -> Mock:
        link = Mock(url=url, brought=None)
        link.greet = lambda _, last, *__: setattr(link, "brought", last.number if last else self.newest - 1)
        link.task, link.has_withheld = asyncio.get_running_loop().create_future(), False
        self.links.append((link, handle))
        return link

    def run(self, duration_s: float) -> None:
        for _ in range(round(duration_s / STEP_S)):
            self.now += STEP_S
            self.newest = self.newest if self.is_halted else int((self.now - 0.4) / TICK_S)
            self.client._stream.steer()
            for link, handle in [it for it in self.links if not it[0].task.done()]:
                if link.url in self.dead:
                    link.task.cancel()
                    handle("lost")
                    continue
                if link.brought is None:
                    handle("opened")
                if link.brought is None and link.inquire.called:
                    continue
                if link.brought is None or link.url in self.full:
                    handle("pong" if link.brought is None else layouts.Wait(7, 30, 4000))
                    continue
                claimed = int(min(self.newest - self.behind[link.url], self.stuck_at[link.url]))
                handle(layouts.Status(claimed))
                while link.brought < claimed and link.url not in self.starved:
                    link.brought += 1
                    handle(tick(link.brought))

    def halt(self, duration_s: float) -> None:
        """All but the first witness are down meanwhile."""
        self.dead, self.is_halted = set(self.urls[1:]), True
        self.run(duration_s)
        self.dead, self.is_halted = set(), False


@story
async def test_the_end_of_a_halt_lets_a_player_leave_the_witness_at_which_it_waited(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = Town(monkeypatch)
    town.halt(16)
    town.behind["http://w0"] = 4
    town.run(5)
    assert town.client.url != "http://w0"


@story
async def test_after_a_halt_a_witness_is_left_at_which_a_player_gains_only_slowly(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = Town(monkeypatch)
    town.stuck_at["http://w0"] = town.newest
    town.halt(16)
    for _ in range(10):
        town.stuck_at["http://w0"] += 1
        town.run(0.3)
    assert town.client.url != "http://w0"


@story
async def test_a_login_that_was_turned_away_leaves_the_whole_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch, down_s=3)
    own = town.urls.index(str(town.client.url))
    town.stuck_at[town.urls[own]] = town.newest
    town.dead = {town.urls[(own + 1) % 4]}
    town.run(4.5)
    assert town.client.tick.number == town.newest


@story
async def test_a_spent_budget_keeps_nobody_with_a_witness_that_is_cut_off(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    for _ in range(4):
        town.dead = {str(town.client.url)}
        town.run(2.5)
    own, town.dead = town.urls.index(str(town.client.url)), set()
    # As a witness and its follower are.
    town.stuck_at[town.urls[own]] = town.stuck_at[town.urls[(own + 1) % 4]] = town.newest
    town.run(8)
    assert town.client.tick.number == town.newest


@pytest.mark.parametrize("halt_s", [17, 23, 29])
@story
async def test_whoever_waits_out_a_halt_at_a_witness_that_stays_cut_off_is_back_with_the_world(
    monkeypatch: pytest.MonkeyPatch, halt_s: float
) -> None:
    town = Town(monkeypatch)
    town.stuck_at["http://w0"] = town.newest
    town.halt(halt_s)
    town.run(3)
    assert town.client.tick.number == town.newest


@story
async def test_a_slow_clock_keeps_nobody_with_a_witness_that_is_cut_off(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch, slow_s=60)
    town.stuck_at["http://w0"] = town.newest
    town.run(4.5)
    assert town.client.url == "http://w1"


@story
async def test_a_link_that_lags_makes_no_client_skip_that_the_other_has_kept_close(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = Town(monkeypatch)
    last, town.is_halted = town.newest, True
    town.run(12)
    (_, handle_own), (second, handle) = (it for it in town.links if not it[0].task.done())
    for second.brought in range(last + 1, last + 9):
        handle(tick(second.brought))
    with pytest.raises(Doubt):
        handle_own(tick(last + 20))
    assert town.client.tick.number == last + 8


@pytest.mark.parametrize(("wall_s", "monotonic_s", "is_refused"), [(0.5, 0.5, True), (10, 10, False), (10, 0, False)])
@story
async def test_a_skip_is_refused_if_it_proves_that_the_first_tick_was_old(
    monkeypatch: pytest.MonkeyPatch, wall_s: float, monotonic_s: float, is_refused: bool
) -> None:
    clocks = Mock(time=Mock(side_effect=[0, wall_s]), monotonic=Mock(side_effect=[0, monotonic_s]))
    monkeypatch.setattr("hollowmere.link.time", clocks)
    own = Link(Mock(founding=Mock(record=Mock(tick_ms=600))), "http://w0", Mock())
    own.task.cancel()
    verifier = Mock(last=None, verify=Mock(side_effect=[tick(10), tick(28)]))
    verifier.last = own._verify(verifier, Mock())
    with pytest.raises(Doubt) if is_refused else nullcontext():
        assert own._verify(verifier, Mock()).number == 28


@story
async def test_an_action_that_is_called_far_behind_is_signed_with_its_life_before_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = Town(monkeypatch)
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    town.stuck_at = dict.fromkeys(town.urls, town.newest)
    town.run(90)
    town.stuck_at = {url: last + 1 for url, last in town.stuck_at.items()}
    town.run(0.5)
    action, called_in = asyncio.create_task(town.client.act(b"hello")), town.client.founding.tick_now()
    await asyncio.sleep(0)
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    for _ in range(10):
        await asyncio.sleep(0)
    assert [it.action.body.expiry for it in town.client._waiting] == [called_in + 20]
    action.cancel()


@story
async def test_callers_that_give_up_sooner_do_not_put_off_the_signing_for_ever(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    town.stuck_at = dict.fromkeys(town.urls, town.newest)
    town.run(90)
    town.stuck_at = {url: last + 1 for url, last in town.stuck_at.items()}
    town.run(0.5)
    signed = []
    for _ in range(3):
        action = asyncio.create_task(town.client.act(b"hello"))
        for _ in range(10):
            await asyncio.sleep(0)
        signed.append(len(town.client._waiting))
        action.cancel()
        await asyncio.gather(action, return_exceptions=True)
        town.run(4)
    assert signed == [0, 0, 1]


async def spin() -> None:
    for _ in range(10):
        await asyncio.sleep(0)


def far_behind(monkeypatch: pytest.MonkeyPatch) -> Town:
    town = Town(monkeypatch)
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    town.stuck_at = dict.fromkeys(town.urls, town.newest)
    town.run(90)
    town.stuck_at = {url: last + 1 for url, last in town.stuck_at.items()}
    town.run(0.5)
    return town


async def wait_in_vain_to_catch_up(town: Town, monkeypatch: pytest.MonkeyPatch) -> None:
    town.run(6.5)
    # The wait for catching up ends by the loop's clock.
    loop = asyncio.get_running_loop()
    monkeypatch.setattr(loop, "time", lambda before=loop.time: before() + 6.5)
    await spin()


@pytest.mark.parametrize(("behind_s", "count"), [(0, 1), (6, 0)])
@story
async def test_an_action_that_was_signed_too_far_behind_is_signed_anew_while_it_has_life(
    monkeypatch: pytest.MonkeyPatch, behind_s: float, count: int
) -> None:
    town = far_behind(monkeypatch)
    action, called_in = asyncio.create_task(town.client.act(b"hello")), town.client.founding.tick_now()
    await spin()
    await wait_in_vain_to_catch_up(town, monkeypatch)
    assert [it.action.body.expiry < called_in for it in town.client._waiting] == [True]
    town.run(behind_s)
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    await spin()
    assert [it.action.body.expiry for it in town.client._waiting] == [called_in + 20] * count
    assert action.done() == (count == 0)
    action.cancel()


@story
async def test_an_action_is_not_signed_anew_with_under_three_ticks_left(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    town.run(0.3)
    # The clock is ahead at the call, and is then set right.
    with monkeypatch.context() as ahead:
        ahead.setattr(town.client, "_present", lambda: town.newest + 50)
        action = asyncio.create_task(town.client.act(b"hello", 96))
        await spin()
    [first] = town.client._waiting
    while not first.fate:
        town.run(0.1)
    await spin()
    assert action.done()


@story
async def test_a_change_of_keys_is_signed_anew_but_never_after_a_later_one(monkeypatch: pytest.MonkeyPatch) -> None:
    town = far_behind(monkeypatch)
    verbs = [layouts.AddKey.tag, layouts.RevokeKey.tag]
    first, second = (asyncio.create_task(town.client.act(verb)) for verb in verbs)
    await spin()
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    await spin()
    assert first.result().kind == "expired"
    assert [it.action.body.verb for it in town.client._waiting] == verbs[1:]
    second.cancel()


@story
async def test_a_revocation_is_signed_anew_though_a_recovery_was_cancelled_behind_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = far_behind(monkeypatch)
    verbs = [layouts.RevokeKey.tag, recovery.CancelRecovery().encode()]
    calls = [asyncio.create_task(town.client.act(it)) for it in verbs]
    await spin()
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    await spin()
    assert verbs[0] in [it.action.body.verb for it in town.client._waiting]
    for call in calls:
        call.cancel()


@pytest.mark.parametrize("verb", [layouts.RevokeKey.tag, layouts.ReplaceKey.tag])
@story
async def test_a_revocation_is_signed_anew_though_other_actions_followed(
    monkeypatch: pytest.MonkeyPatch, verb: bytes
) -> None:
    town = far_behind(monkeypatch)
    verbs = [verb, b"later", layouts.RevokeKey.tag + b"other"]
    calls = [asyncio.create_task(town.client.act(it)) for it in verbs]
    await spin()
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    await spin()
    assert sorted(it.action.body.verb for it in town.client._waiting) == sorted(verbs)
    for call in calls:
        call.cancel()


@story
async def test_no_action_is_signed_anew_behind_one_that_was_called_later(monkeypatch: pytest.MonkeyPatch) -> None:
    town = far_behind(monkeypatch)
    first = asyncio.create_task(town.client.act(layouts.AddKey.tag))
    await spin()
    second = asyncio.create_task(town.client.act(b"later"))
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    await spin()
    assert [it.action.body.verb for it in town.client._waiting] == [b"later"]
    # Its copy may still apply.
    second.cancel()
    await spin()
    assert first.result().kind == "expired"


@story
async def test_all_actions_that_were_signed_too_far_behind_are_signed_anew_in_order(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = far_behind(monkeypatch)
    lives = {b"one": 20, b"two": 20, b"brief": 12, b"three": 20}
    calls = [asyncio.create_task(town.client.act(*it)) for it in lives.items()]
    await spin()
    await wait_in_vain_to_catch_up(town, monkeypatch)
    assert [it.action.body.expiry < town.newest for it in town.client._waiting] == [True] * 4
    town.stuck_at = dict.fromkeys(town.urls, math.inf)
    town.run(0.5)
    await spin()
    assert [it.action.body.verb for it in town.client._waiting] == [b"one", b"two", b"three"]
    assert [call.cancel() for call in calls] == [True, True, False, True]


@story
async def test_an_action_counts_its_life_from_a_tick_that_the_world_is_proved_to_have_reached(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = far_behind(monkeypatch)
    town.present.reached = (town.newest, town.now)
    action = asyncio.create_task(town.client.act(layouts.AddKey.tag))
    await spin()
    [waiting] = town.client._waiting
    assert waiting.action.body.expiry == town.newest + 96
    assert any(link.submit.called for link, _ in town.links)
    action.cancel()


@story
async def test_actions_are_sent_again_within_their_life_after_a_halt_that_killed_their_witness(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = Town(monkeypatch)
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    calls, town.is_halted = [], True
    for url in town.urls[:2]:
        calls.append(asyncio.create_task(town.client.act(b"hello")))
        await spin()
        town.run(2)
        town.dead.add(url)
    town.run(4)
    town.dead, town.is_halted = set(), False
    town.run(1)
    [own] = [link for link, _ in town.links if link.url == town.client.url and not link.task.done()]
    sent = [it.args[0] for it in own.submit.call_args_list]
    assert [it.action in sent for it in town.client._waiting] == [True, True]
    assert all([call.cancel() for call in calls])


async def give_up_on_an_action(town: Town, after_s: float) -> None:
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    call = asyncio.create_task(town.client.act(b"hello"))
    await spin()
    town.run(after_s)
    call.cancel()
    await spin()


@pytest.mark.parametrize("was_sent", [False, True])
@story
async def test_a_cancelled_action_is_sent_no_more(monkeypatch: pytest.MonkeyPatch, was_sent: bool) -> None:
    town = Town(monkeypatch)
    town.dead = set(town.urls)
    town.run(0 if was_sent else 0.5)
    await give_up_on_an_action(town, 0)
    kept, town.dead = len(town.client._waiting), {town.urls[0]}
    town.run(20)
    assert sum(link.submit.call_count for link, _ in town.links) == kept == was_sent
    assert not town.client._waiting


@story
async def test_a_caller_that_gives_up_soon_still_leaves_a_witness_that_swallows_actions(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    town = Town(monkeypatch)
    for _ in range(20):
        await give_up_on_an_action(town, 0.5)
    assert any(link.submit.called for link, _ in town.links[1:])


async def actions_across_a_gap(town: Town, count: int, used: int | None) -> list[asyncio.Task[Fate]]:
    """The record after the gap marks the first `used` of their numbers. For None it is no citizen's."""
    key = town.client.key = Key()
    town.client._follow, town.client.founding.id = layouts.FollowCitizen(0), bytes(32)
    calls = [asyncio.create_task(town.client.act(b"hello")) for _ in range(count)]
    await spin()
    record = b"\xff" if used is None else record_with(key, used, town.newest + 5)
    town.now += 100 * TICK_S
    own, handle = town.links[0]
    own.brought = town.newest + 100
    handle(replace(tick(own.brought), record=record, record_tick=own.brought))
    town.client._stream.steer()
    await spin()
    return calls


@story
async def test_actions_whose_numbers_are_unused_after_a_gap_expire_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    calls = await actions_across_a_gap(town, 250, used=0)
    assert {call.result().kind for call in calls} == {"expired"}
    assert not town.links[0][0].recall.called


@story
async def test_one_recall_finds_all_that_applied_in_a_skipped_tick(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    calls, (own, handle) = await actions_across_a_gap(town, 250, used=200), town.links[0]
    assert [call.done() for call in calls] == [False] * 200 + [True] * 50
    bodies = [it.action.body for it in town.client._waiting]
    receipts = [Mock(action=it.id, key=it.key, sequence=it.sequence) for it in bodies]
    handle([Found(own.recall.call_args.args[0], town.newest + 5, list(receipts))])
    await spin()
    assert {(call.result().kind, call.result().tick) for call in calls[:200]} == {("applied", town.newest + 5)}
    assert own.recall.call_count == 1


@pytest.mark.parametrize("used", [1, None])
@story
async def test_no_expiry_across_a_gap_rests_on_a_witness_s_word(
    monkeypatch: pytest.MonkeyPatch, used: int | None
) -> None:
    town = Town(monkeypatch)
    [call], (own, handle) = await actions_across_a_gap(town, 1, used), town.links[0]
    [waiting] = town.client._waiting
    life = range(town.newest + 1, waiting.action.body.expiry + 1)
    for asked in [life, *(range(number, number + 1) for number in life)]:
        assert (waiting.fate, own.recall.call_args.args) == (None, (asked,))
        handle([Found(asked, asked[-1], [])])
    assert ((await call).kind, town.client._waiting) == ("expired", [])


@story
async def test_a_witness_that_answers_no_recall_is_left(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    await actions_across_a_gap(town, 1, used=1)
    town.run(9)
    assert town.client.url == "http://w0"
    town.run(5)
    assert any(link.recall.called for link, _ in town.links[1:])


@story
async def test_a_slow_reader_of_ticks_misses_no_receipt(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    ticks, later = town.client.ticks(), range(town.newest + 1, town.newest + 201)
    first = asyncio.ensure_future(anext(ticks))
    await spin()
    for number in later:
        town.links[0][1](replace(tick(number), receipts=[Mock()] if number % 7 == 0 else []))
    await town.client.close()
    told = [(await first).number]
    with pytest.raises(Closed):
        async for each in ticks:
            told.append(each.number)
    assert told == [number for number in later if number % 7 == 0 or number in later[-64:]]


@story
async def test_in_a_full_world_a_client_knows_its_place_and_knocks_seldom(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    town.full = set(town.urls)
    town.run(15)
    assert town.client.place_in_line == layouts.Wait(7, 30, 4000)
    assert len(town.links) <= 3 + 15 // 4
    town.full = set()
    town.run(4.5)
    assert (town.client.tick.number, bool(town.client.place_in_line)) == (town.newest, False)


@story
async def test_a_clock_that_is_ahead_costs_no_turn_in_line(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch, slow_s=-30, is_full=True)
    town.present.confirm.side_effect = lambda *_: setattr(town.present, "reached", (town.newest, town.now))
    await spin()
    town.run(60)
    town.full.remove("http://w0")
    town.run(4.5)
    assert (town.client.url, town.client.tick.number) == ("http://w0", town.newest)


@story
async def test_a_clock_that_is_ahead_costs_no_turn_after_a_hand_over(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch, slow_s=-30, is_full=True)

    def prove(*_: object) -> None:
        if town.learn_from.await_count:
            town.present.reached = (town.newest, town.now)

    town.present.confirm.side_effect = prove
    await spin()
    town.run(60)
    town.full.remove("http://w0")
    town.run(4.5)
    assert (town.client.url, town.client.tick.number) == ("http://w0", town.newest)


@story
async def test_a_waiter_learns_of_a_new_seat_and_gets_in_there(monkeypatch: pytest.MonkeyPatch) -> None:
    town, nia = Town(monkeypatch, is_full=True), "http://nia"
    await spin()
    town.behind[nia], town.stuck_at[nia] = 0, math.inf
    town.learn_from.side_effect = lambda _: town.urls.append(nia)
    town.run(35)
    await spin()
    town.run(3)
    assert town.client.url == nia


@story
async def test_a_waiter_keeps_coming_back_to_a_gateway_that_is_not_ready(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch, is_full=True)
    tell = town.client._stream._tell
    monkeypatch.setattr(
        town.client._stream, "_tell", lambda it: tell(Input("not_ready", it.link) if it.type == "wait" else it)
    )
    town.run(60)
    assert town.client.place_in_line == layouts.Wait(7, 30, 4000)


def test_many_runs_on_one_key_draw_different_numbers_and_those_do_not_run_out() -> None:
    # Leaps of 24 bits would give about 75 pairs.
    assert len({client.leap_from(7) for _ in range(50_000)}) > 49_995
    assert client.leap_from(2**64 - 2**20) < 2**64


def record_with(key: Key, used: int, acted_at: int) -> bytes:
    window = layouts.AccountKey(key.public, True, None, max(used - 1, 0), (2**used - 1).to_bytes(64, "little"))
    return NOWHERE + layouts.Account(0, acted_at, True, [window]).encode()


async def two_actions_and_no_more_ticks(town: Town, is_in_line: bool) -> list[asyncio.Task[Fate]]:
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    calls = [asyncio.create_task(town.client.act(b"hello")) for _ in range(2)]
    await spin()
    town.starved, town.full = set(town.urls), set(town.urls if is_in_line else [])
    town.now += 50 * TICK_S
    town.run(3)
    return calls


def inquired(town: Town) -> list[tuple[Mock, Callable[..., None]]]:
    return [it for it in town.links if it[0].inquire.called and not it[0].task.done()]


@pytest.mark.parametrize("is_in_line", [False, True])
@story
async def test_fates_and_the_record_come_without_their_ticks(monkeypatch: pytest.MonkeyPatch, is_in_line: bool) -> None:
    town = Town(monkeypatch)
    last = town.client.tick.number
    applied, expired = await two_actions_and_no_more_ticks(town, is_in_line)
    [(link, handle)], body = inquired(town), town.client._waiting[0].action.body
    handle(Standing(town.newest, record := record_with(town.client.key or Key(), 1, last + 2)))
    await spin()
    assert ((await expired).kind, applied.done()) == ("expired", False)
    _, asked, every_tick = link.search.call_args.args
    assert (asked, every_tick) == (range(last + 1, body.expiry + 1), False)
    handle([Found(asked, last + 2, [Mock(action=body.id, key=body.key, sequence=body.sequence)])])
    assert ((await applied).kind, town.client.record, town.client.tick.number) == ("applied", record, last)
    assert link.task.done() == is_in_line


@story
async def test_a_player_whose_witness_is_cut_off_asks_a_full_one(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    town.stuck_at["http://w0"], town.full = town.newest, set(town.urls[1:])
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    call = asyncio.create_task(town.client.act(b"hello"))
    await spin()
    town.run(7)
    [(side, _)] = inquired(town)
    assert town.client.url == "http://w0" != side.url and not call.done()


@story
async def test_a_waiter_asks_elsewhere_if_its_gateway_gives_no_standing(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    await two_actions_and_no_more_ticks(town, is_in_line=True)
    [(first, _)] = inquired(town)
    town.run(4)
    [(second, _)] = inquired(town)
    assert first.url != second.url


@story
async def test_a_witness_that_claims_ticks_and_answers_nothing_is_asked_past(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    await two_actions_and_no_more_ticks(town, is_in_line=False)
    town.full = set(town.urls[1:])
    town.run(2)
    assert [link.url == town.client.url for link, _ in inquired(town)] == [True, False]


@story
async def test_a_witness_that_answers_no_search_is_asked_past(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    [call], (own, _) = await actions_across_a_gap(town, 1, None), town.links[0]
    town.run(3)
    [(side, handle)] = [it for it in inquired(town) if it[0] is not own]
    handle(Standing(town.newest, b"\xff"))
    assert side.search.called
    town.run(3)
    assert [link.url for link, _ in inquired(town)] == ["http://w0", "http://w2"] and not call.done()


@story
async def test_a_waiter_asks_elsewhere_after_a_standing_that_is_new_but_old(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    last = town.client.tick.number
    await two_actions_and_no_more_ticks(town, is_in_line=True)
    [(first, handle)] = inquired(town)
    handle(Standing(last + 1, record_with(town.client.key or Key(), 0, last)))
    town.run(3.5)
    [(second, _)] = inquired(town)
    assert first.url != second.url


@story
async def test_a_player_whose_ticks_are_ever_older_asks_a_full_gateway(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    town.stuck_at["http://w0"], town.full = town.newest, set(town.urls[1:])
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    call = asyncio.create_task(town.client.act(b"hello"))
    await spin()
    for _ in range(7):
        town.stuck_at["http://w0"] += 1
        town.run(2)
    assert any(link.inquire.called for link, _ in town.links) and not call.done()


@story
async def test_a_fate_that_waits_for_its_record_gets_it_in_line(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    town.client.key, town.client._follow, town.client.founding.id = Key(), layouts.FollowCitizen(0), bytes(32)
    call = asyncio.create_task(town.client.act(b"hello"))
    await spin()
    body, (own, handle) = town.client._waiting[0].action.body, town.links[0]
    own.brought += 1
    handle(replace(tick(own.brought), receipts=[Mock(action=body.id, key=body.key, sequence=body.sequence)]))
    await spin()
    town.full = set(town.urls)
    town.run(3)
    [(_, handle)] = inquired(town)
    assert not call.done()
    handle(Standing(town.newest, record_with(town.client.key, 1, own.brought)))
    assert (await call).kind == "applied"


@story
async def test_one_search_proves_each_tick_of_many_lives(monkeypatch: pytest.MonkeyPatch) -> None:
    town = Town(monkeypatch)
    [call], (own, handle) = await actions_across_a_gap(town, 1, None), town.links[0]
    life = own.recall.call_args.args[0]
    town.now += 1.1
    town.client._stream.steer()
    assert own.inquire.called
    handle(Standing(own.brought, b"\xff"))
    handle([Found(life, life[-1], [])])
    assert own.search.call_args.args[1:] == (life, True)
    handle([Found(range(number, life.stop), number, []) for number in life])
    assert (await call).kind == "expired"
