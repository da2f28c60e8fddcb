"""Checks what a caller asks for before any witness is asked.

An argument goes into a request and then into the check of the answer. Text such as "7" would pass in the first and
fail in the second, where it would be taken for the witness's lie.
"""

import inspect
import operator
import re

from .layouts import Area

IDS_END, TICKS_END, PAGES_END = 2**24, 2**64, 2**32


def whole(what: str, value: int, end: int) -> int:
    try:
        number = int(operator.index(value))
    except TypeError:
        raise TypeError(f"{what} must be an int, and {value!r} is a {type(value).__name__}") from None
    if not 0 <= number < end:
        raise ValueError(f"{what} must be from 0 to {end - 1}, and is {number}")
    return number


def on_map(area: Area, areas_per_side: int) -> Area:
    try:
        return Area(whole("an area's x", area.x, areas_per_side), whole("an area's y", area.y, areas_per_side))
    except ValueError:
        raise ValueError(f"that area is off the map, whose x and y are below {areas_per_side}") from None


def world_id_from(text: str) -> bytes:
    """An empty one, as from a variable that is not set, must not turn the check of the world off."""
    if not re.fullmatch("[0-9a-fA-F]{64}", text.strip()):
        raise ValueError(f"a world's id is 64 hex digits, and this is {text!r}")
    return bytes.fromhex(text)


def passes(verdict: object) -> bool:
    """What a caller's test says. A coroutine would pass for a yes."""
    if inspect.iscoroutine(verdict):
        verdict.close()
        raise TypeError("a test must answer at once, so it cannot be async")
    return bool(verdict)
