"""When actions are sent and witnesses blamed, on a pretend clock."""

import pytest

from hollowmere.actions import Key
from hollowmere.layouts import Action, Receipt, Refusal
from hollowmere.patience import Patience
from hollowmere.pending import Pending, Waiting

TICK_S = 0.6


class Story:
    def __init__(self) -> None:
        self.pending, self.tick, self.now, self.key = Pending(TICK_S), 1, 100.0, Key()
        self.signed: list[Waiting] = []
        while not self.pending.patience.is_calm:
            self.next_tick()

    def act(self, is_urgent: bool = False) -> list[Action]:
        action = self.key.sign(bytes(32), 1, len(self.signed), self.tick + 20, b"verb")
        self.signed.append(new := Waiting(action, self.now + 20 * TICK_S, is_urgent))
        self.pending.waiting.append(new)
        return self.pending.release(self.tick, self.now, new)

    def next_tick(self, *applied: Action, after_s: float = TICK_S, is_after_gap: bool = False) -> list[Action]:
        self.tick, self.now = self.tick + 1, self.now + after_s
        receipts = [Receipt(it.body.id, it.body.key, it.body.sequence, b"") for it in applied]
        self.pending.handle_tick(self.tick, receipts, is_after_gap, 0.5, self.now)
        return self.pending.release(self.tick, self.now)

    def ticks_until_blame(self) -> int:
        first = self.tick
        self.act()
        while not self.pending.is_blaming:
            assert self.tick < first + 20
            self.next_tick()
        return self.tick - first


def test_without_ticks_only_one_burst_is_sent_and_a_change_of_keys_goes_before_the_backlog() -> None:
    story = Story()
    assert sum(len(story.act()) for _ in range(40)) == 16
    assert not story.act(is_urgent=True)
    assert story.next_tick() == [story.signed[-1].action]


def test_a_full_door_halves_the_rate_once_however_many_it_refuses() -> None:
    story = Story()
    for action in [action for _ in range(10) for action in story.act()]:
        story.pending.handle_refusal(Refusal(action.body.id, "busy", False), story.now)
    assert not story.act()
    assert story.next_tick() == [waiting.action for waiting in story.signed[:2]]


def test_a_spent_allowance_holds_actions_until_the_next_tick_and_does_not_lower_the_rate() -> None:
    story = Story()
    sent = [action for _ in range(10) for action in story.act()]
    for _ in range(3):
        for action in sent:
            story.pending.handle_refusal(Refusal(action.body.id, "over_allowance", False), story.now)
        assert not story.act()
        assert len(sent := story.next_tick()) == 4


def test_the_second_miss_is_blamed_unless_receipts_were_late_and_no_stall_excuses_seven() -> None:
    assert Story().ticks_until_blame() == 3
    late, stalled = Story(), Story()
    (action,) = late.act()
    late.next_tick(), late.next_tick(), late.next_tick(action)
    assert late.ticks_until_blame() == 4
    stalled.next_tick(after_s=3)
    assert stalled.ticks_until_blame() == 8


def test_the_stream_proves_no_expiry_across_a_gap() -> None:
    story = Story()
    story.act()
    story.next_tick(is_after_gap=True)
    story.act()
    for _ in range(20):
        story.next_tick()
    assert [waiting.fate and waiting.fate.kind for waiting in story.signed] == [None, "expired"]


def test_a_late_receipt_counts_as_a_late_tick_so_a_player_who_acts_seldom_leaves_as_soon_as_a_busy_one() -> None:
    patience, blamed = Patience(), []
    for tick in range(80):
        (patience.handle_receipt if tick % 2 else patience.handle_miss)(2)
        blamed.append(patience.handle_tick(is_rush=False))
    assert blamed.index(True) == 32


def test_a_rush_of_ticks_uses_up_no_slack() -> None:
    patience = Patience()
    assert not any(patience.handle_tick(is_rush=True) for _ in range(16))
    patience.handle_miss(2)
    assert not patience.handle_tick(is_rush=False)


def test_an_action_that_is_refused_again_and_again_is_sent_and_blamed_in_every_tick_of_its_last_call() -> None:
    story = Story()
    [action] = story.act()
    story.signed[0].last_call_at = story.now + 10 * TICK_S
    for tick in range(1, 20):
        story.pending.handle_refusal(Refusal(action.body.id, "busy", False), story.now + 0.5)
        story.pending.is_blaming = False
        sent = story.next_tick()
        assert tick <= 11 or (sent and story.pending.is_blaming)


@pytest.mark.parametrize(("count", "resent_in"), [(16, [2]), (15, [])])
def test_an_action_that_a_tick_may_have_dropped_as_over_the_allowance_is_sent_again(
    count: int, resent_in: list[int]
) -> None:
    story = Story()
    [dropped] = story.act()
    others = [story.key.sign(bytes(32), 1, 100 + number, story.tick + 20, b"verb") for number in range(count)]
    sent = [story.next_tick(*others, after_s=7), *(story.next_tick(*story.act()) for _ in range(7))]
    assert not story.pending.is_blaming
    assert [tick for tick, actions in enumerate(sent) if dropped in actions] == resent_in


def test_an_action_whose_expiry_the_stream_cannot_prove_is_not_kept_for_ever() -> None:
    story = Story()
    story.act()
    story.next_tick(is_after_gap=True)
    assert story.pending.waiting
    story.tick += 100
    story.next_tick(is_after_gap=True)
    assert (story.pending.waiting, story.signed[0].fate) == ([], None)
