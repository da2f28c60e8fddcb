"""What goes into the policy and what comes out. The names are those of vectors/policy.jsonl."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

# Times are whole milliseconds of the monotonic clock.
NEVER = 2**50
LONG_AGO = -NEVER
# A tick that is younger than this when it comes is timely.
TIMELY_MS = 1300
# A refusal or a late action is forgotten after this many ticks.
MEMORY_TICKS = 10

Why = Literal["lost", "silent", "stale", "far", "crowded", "swallowing"]
# fmt: off
InputType = Literal[
    "timeout", "opened", "heard", "status", "pong", "tick", "refused", "wait", "crowded", "lost", "act", "settled",
    "not_ready", "full", "unhelpful", "add", "remove",
]
# fmt: on


def clamp(value: int, least: int, most: int) -> int:
    return min(max(value, least), most)


@dataclass(frozen=True)
class Settings:
    tick_ms: int
    # In the order in which to try them.
    gateways: list[int]
    finds_nearest: bool
    # A random number below 1,000, by which clients fall out of step.
    luck: int
    # The tick that the client holds at its start.
    after: int = -1


class Input(NamedTuple):
    """docs/reference/client-policy.md says which fields each type has."""

    type: InputType
    link: int = 0
    gateway: int = 0
    newest: int = 0
    tick: int = 0
    age_ms: int = 0
    is_bare: bool = False
    receipts: int = 0
    ahead: int = 0
    return_ms: int = 0
    has_lied: bool = False
    action: int = 0
    reason: str = ""
    is_urgent: bool = False
    life_ms: int = 0
    first_tick: int = 0
    is_expired: bool = False


class Output(NamedTuple):
    type: Literal["dial", "hello", "ping", "submit", "ask_full", "close", "joined", "left"]
    link: int = 0
    gateway: int = 0
    action: int = 0
    spare_ticks: int = 0
    after: int = 0
    why: Why | None = None
