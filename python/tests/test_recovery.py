"""Recovery by guardians against real witnesses, and its bytes."""

import asyncio
import json

import pytest
from conftest import ROOT, Dev
from test_witnesses import story

from hollowmere import CannotEnter, Client, Key, World, read_record, recovery
from hollowmere.game import REACH, Bot, Gather, Resource, stock
from hollowmere.recovery import ApproveRecovery, CancelRecovery, Guard, Guardians, NameGuardians, RecoveryVerb

VECTORS = json.loads((ROOT / "vectors/recovery.json").read_text())


def test_verbs_have_the_bytes_of_the_vectors() -> None:
    approval = ApproveRecovery.of_request(f"https://example.org/#{VECTORS['request']}")
    assert recovery.request_for(approval.ward, approval.key) == VECTORS["request"]
    verbs: list[RecoveryVerb] = [
        NameGuardians(Guardians([11, 12, 70000], 2, 432000)),
        approval,
        recovery.WithdrawApproval(10),
        CancelRecovery(),
        recovery.ClaimRecovery(),
    ]
    assert [verb.encode().hex() for verb in verbs] == [it["bytes"] for it in VECTORS["verbs"]]
    assert [type(verb).decode(verb.encode()) for verb in verbs] == verbs
    with pytest.raises(ValueError, match="a request is"):
        ApproveRecovery.of_request(f"10-{approval.key.hex()}")


def test_guards_are_read_as_in_the_vectors() -> None:
    for case in VECTORS["guards"]:
        _, account = read_record(bytes.fromhex(case["record"]))
        assert account
        guard = Guard.of(account, recovery.Clock.decode(bytes.fromhex(case["clock"])).open)
        assert vars(guard.guardians) == case["guardians"]
        assert (guard.change and {"to": vars(guard.change.to), "due": guard.change.due}) == case["change"]
        assert [{**vars(it), "key": it.key.hex()} for it in guard.recoveries] == case["recoveries"]


async def earner(world: World) -> Client:
    bot = Bot(await world.join("Bram"))
    while not ((account := read_record(bot.client.record)[1]) and account.has_earned):
        tree = bot.nearest(lambda it: isinstance(it, Resource) and it.kind == "tree" and stock(it, bot.now) > 0)
        if tree and await bot.walk_to(tree.at, REACH):
            await bot.act(Gather(tree.id))
        else:
            await bot.client.next()
    return bot.client


@story
async def test_an_owner_cancels_a_recovery_and_a_lost_citizen_comes_back(dev: Dev) -> None:
    async with World.open(dev.url) as world:
        (ada, bram), key = await asyncio.gather(world.join("Ada"), earner(world)), Key()
        with pytest.raises(CannotEnter, match="no guardians"):
            await recovery.recover(world, ada.citizen, key)
        named = await ada.act(NameGuardians(Guardians([bram.citizen], 1, 16)).encode())
        assert named.engine_outcome == "keys_changed"
        while (await recovery.look_up_guard(world, ada.citizen)).change:
            await ada.next()

        def is_warned(_: object) -> bool:
            _, account = read_record(ada.record)
            return bool(account and Guard.of(account).recoveries)

        await bram.act(ApproveRecovery(ada.citizen, Key().public).encode())
        await ada.until(is_warned)
        assert (await ada.act(CancelRecovery().encode())).engine_outcome == "keys_changed"
        assert not is_warned(None)

        looks = list[Guard]()
        recovering = asyncio.create_task(recovery.recover(world, ada.citizen, key, looks.append))
        approved = await bram.act(ApproveRecovery.of_request(recovery.request_for(ada.citizen, key.public)).encode())
        client = await recovering
        assert client.tick.number > approved.tick + 16 and looks[-1].due_of(key.public)
        await client.close()
        again = await world.rejoin(ada.citizen, key)
        assert (await again.act(NameGuardians(Guardians([], 0, 0)).encode())).engine_outcome == "keys_changed"
