"""Recovery by guardians (docs/reference/guardians.md). Send a verb with `client.act(verb.encode())`."""

import asyncio
import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Self

from .actions import Key
from .borsh import U8, U32, U64, Hash, Reader, Struct, check
from .client import LIFE_TICKS_DEFAULT, Client, leap_from
from .gateways import Unreachable
from .layouts import RECOVERY_PREFIX, Account, FollowCitizen, read_record
from .world import CannotEnter, World

CLOCK_ID = 2**24 - 701
# So many ticks pass between two looks, the most while the end is far.
LOOK_TICKS_MIN, LOOK_TICKS_MAX = 2, 50


class RecoveryVerb(Struct):
    def encode(self) -> bytes:
        return RECOVERY_PREFIX + super().encode()

    @classmethod
    def decode(cls, data: bytes) -> Self:
        check(data.startswith(RECOVERY_PREFIX), "that is no verb of recovery")
        return super().decode(data.removeprefix(RECOVERY_PREFIX))


class Guardians(Struct):
    """`citizens` rise strictly, and `needed` of them must approve the same key. `Guardians([], 0, 0)` is none."""

    citizens: list[U32]
    needed: U8
    delay_ticks: U32


class NameGuardians(RecoveryVerb, tag=2):
    guardians: Guardians


class ApproveRecovery(RecoveryVerb, tag=3):
    ward: U32
    key: Hash

    @classmethod
    def of_request(cls, text: str) -> Self:
        """Also of a link that ends with the request."""
        if not (found := re.search(r"recover-([0-9]{1,8})-([0-9a-f]{64})\Z", text.strip().lower())):
            raise ValueError("a request is `recover-`, a citizen's number, a dash, and 64 letters and digits")
        return cls(int(found[1]), bytes.fromhex(found[2]))


class WithdrawApproval(RecoveryVerb, tag=4):
    ward: U32


class CancelRecovery(RecoveryVerb, tag=5): ...


class ClaimRecovery(RecoveryVerb, tag=6): ...


class Change(Struct):
    """Others take over once the count of open ticks is `due`. Until then, nobody can approve."""

    to: Guardians
    due: U64


class Approval(Struct):
    guardian: U32
    key: Hash
    due: U64


class Stored(Struct):
    guardians: Guardians
    change: Change | None
    approvals: list[Approval]


class Clock(Struct, tag=0xFF):
    open: U64
    wanted: U64
    vouched: U64
    epoch: U64
    beats: list[U64]


@dataclass(frozen=True)
class Recovery:
    """All approvals of one key."""

    key: bytes
    guardians: list[int]
    # From this count of open ticks on, the key can become an owner's. None while too few have approved.
    due: int | None


@dataclass(frozen=True)
class Guard:
    guardians: Guardians
    change: Change | None
    recoveries: list[Recovery]
    # The count of open ticks at which this was read.
    open: int

    @classmethod
    def of(cls, account: Account, open_ticks: int = 0) -> Self:
        """Without the world's count of open ticks, a change shows as still waiting."""
        if not (data := b"".join(key.used[1:] for key in account.keys if not any(key.public))):
            return cls(Guardians([], 0, 0), None, [], open_ticks)
        stored: Stored = Reader(data).read(Stored)
        guardians, change, recoveries = stored.guardians, stored.change, []
        if change and change.due <= open_ticks:
            guardians, change = change.to, None
        for key in sorted({it.key for it in stored.approvals}):
            own = sorted((it for it in stored.approvals if it.key == key), key=lambda it: it.due)
            due = own[guardians.needed - 1].due if len(own) >= guardians.needed else None
            recoveries.append(Recovery(key, [it.guardian for it in own], due))
        return cls(guardians, change, recoveries, open_ticks)

    def due_of(self, key: bytes) -> int | None:
        return next((it.due for it in self.recoveries if it.key == key), None)


def request_for(ward: int, key: bytes) -> str:
    """What guardians are asked to approve, for a public key. It is no secret."""
    return f"recover-{ward}-{key.hex()}"


async def look_up_guard(world: World, citizen: int) -> Guard:
    return (await _look_up(world, citizen))[1]


async def recover(world: World, citizen: int, key: Key, on_progress: Callable[[Guard], object] | None = None) -> Client:
    """Waits until enough guardians have approved the key and the delay is over, and then plays as an owner.

    Save the key before you hand out `request_for(citizen, key.public)`. A later run with the same key goes on.
    """
    account, guard = await _look_up(world, citizen)
    while True:
        if on_progress:
            on_progress(guard)
        due = guard.due_of(key.public)
        is_due = _is_owner(account, key) or (due is not None and due <= guard.open)
        if is_due and (client := await _claim(world, citizen, key)):
            return client
        if not (guard.change.to if guard.change else guard.guardians).needed:
            raise CannotEnter(f"citizen {citizen} has no guardians")
        end = guard.change.due if guard.change else due or guard.open + guard.guardians.delay_ticks
        ticks = min(max((end - guard.open) / 4, LOOK_TICKS_MIN), LOOK_TICKS_MAX)
        await asyncio.sleep(ticks * world.founding.record.tick_ms / 1000)
        # A wait of days outlasts halts and outages.
        with suppress(Unreachable):
            account, guard = await _look_up(world, citizen)


async def _look_up(world: World, citizen: int) -> tuple[Account, Guard]:
    # In this order, the record is at least as new as the clock.
    clock = await world.record(CLOCK_ID)
    _, account = read_record(await world.record(citizen))
    if not account:
        raise ValueError(f"there is no citizen {citizen}")
    return account, Guard.of(account, Clock.decode(clock).open if clock else 0)


async def _claim(world: World, citizen: int, key: Key) -> Client | None:
    """None if the key is no owner's afterwards, as when an owner has just cancelled."""
    client = await world._follow(FollowCitizen(citizen), key)
    is_owner = False
    try:
        if not _is_owner(read_record(client.record)[1], key):
            # A key that has used only the number 0 could not rejoin: see `Account.may_be_squatted`.
            client._sequence = leap_from(client._sequence)
            await client.act(ClaimRecovery().encode(), LIFE_TICKS_DEFAULT)
        is_owner = _is_owner(read_record(client.record)[1], key)
    finally:
        if not is_owner:
            await client.close()
    return client if is_owner else None


def _is_owner(account: Account | None, key: Key) -> bool:
    live = account.live_key(key.public) if account else None
    return bool(live and live.owner)
