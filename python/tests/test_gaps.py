"""In which order a witness is asked about skipped ticks."""

from hollowmere import Key
from hollowmere.gaps import Gaps
from hollowmere.layouts import Action


def expiring(expiry: int) -> Action:
    return Key().sign(bytes(32), 0, expiry, expiry, b"")


def questions(gaps: Gaps) -> list[tuple[int, int]]:
    """What is recalled at an honest witness, if no tick has a receipt."""
    asked = []
    while question := gaps.question():
        ticks = question.ticks[:1] if question.every_tick else question.ticks
        gaps.handle_answer(ticks, ticks[-1], [])
        asked.append((ticks[0], ticks[-1]))
    return asked


def test_actions_of_many_expiries_share_one_walk_through_a_gap() -> None:
    gaps, gap = Gaps(), range(1, 101)
    gaps.open(gap, None, map(expiring, gap))
    assert len(questions(gaps)) <= 2 * len(gap)


def test_a_later_gap_holds_up_no_second_pass() -> None:
    gaps = Gaps()
    gaps.open(range(1, 19), None, [expiring(2)])
    gaps.open(range(20, 39), None, [expiring(21)])
    assert questions(gaps) == [(1, 2), (1, 1), (2, 2), (20, 21), (20, 20), (21, 21)]
