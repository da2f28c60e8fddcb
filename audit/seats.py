"""Stories in which a seat changes hands. Each has one hand-over, so it lasts over 200 ticks, and older stories are told meanwhile."""

import asyncio
import time
from collections import namedtuple
from contextlib import asynccontextmanager

import stories
from world import ADMIN_PORT, NOMINATED_PORT, PUBLIC_PORT

Change = namedtuple("Change", "leaver newcomer first_tick")
OLD_EPOCH_TICKS = 32  # after the switch, docs/internals/hand-overs.md
ROOM_FOR_A_STORY_TICKS = 70


async def nominate(stage, nodes, leaver=None, newcomer=None):
    """Without a newcomer, they withdraw."""
    world = stage.world

    async def by(node):
        flags, choice = ["--withdraw"], None
        if newcomer:
            address, url = f"{world.host(newcomer)}:{NOMINATED_PORT}", world.url(newcomer)
            flags = [f"--seat=w{leaver}", f"--card={world.card(newcomer)}", f"--address={address}", f"--url={url}"]
            choice = {"seat": world.witnesses.index(leaver), "newcomer": newcomer, "address": address, "url": url}
        world.note("nomination", node=node, seat=world.witnesses.index(node), choice=choice)
        code, output = await world.command(node, "nominate", *flags, f"--listen-public={world.host(node)}:{PUBLIC_PORT}",
                                           f"--listen-admin={world.host(node)}:{ADMIN_PORT}")
        world.note("nominated", node=node, code=code, output=output)
    await asyncio.gather(*map(by, nodes))


async def arrive(stage, source):
    newcomer = await stage.world.add_newcomer(source)
    stage.world.start(newcomer)
    stage.watch(newcomer)
    await stage.recover()
    return newcomer


async def elect(stage, leaver, newcomer, voters):
    world = stage.world
    await nominate(stage, voters, leaver, newcomer)
    chain = []

    async def has_accepted():
        chain[:] = await stage.http.ask(voters[0], "/v1/handovers") or []
        return chain and chain[-1]["name"] == f"w{newcomer}"
    await stage.until(f"node {newcomer} did not accept its seat", has_accepted)
    world.keep_chain(chain)
    return Change(leaver, newcomer, chain[-1]["first_tick"])


async def begin(stage, leaver):
    """The newcomer is told of one witness, and a bare quorum nominates it."""
    world = stage.world
    newcomer = await arrive(stage, stage.chance.choice(stayers(world, leaver)))
    return await elect(stage, leaver, newcomer, stage.chance.sample(world.witnesses, world.founding["quorum"]))


def stayers(world, *others):
    return [node for node in world.witnesses if node not in others]


@asynccontextmanager
async def part(stage, name):
    began = time.time()
    yield
    await stage.mend(f"epoch {stage.world.epoch}: {name}", began)
    await stage.ticks(2)


async def retell(stage, *plot, before=None):
    """With `before`, only as many as leave time to reach that switch."""
    for story in plot:
        if not before or before.first_tick - stage.world.newest > ROOM_FOR_A_STORY_TICKS:
            async with part(stage, story.__name__):
                await story(stage, stage.world)


async def reach(stage, change, offset):
    """Returns in the instant in which a client first sees the tick that is so far from the new committee's first."""
    world, goal = stage.world, change.first_tick + offset
    while world.newest < goal:
        await stage.instant_of_a_tick()
    world.note("aim", offset=offset, hit=world.newest - change.first_tick)


async def see_off(stage, change):
    """It must say by itself that it is retired. It is then stopped for good."""
    await stage.shows(change.leaver, "retired")
    await stage.world.kill(change.leaver, gently=True)
    stage.unwatch(change.leaver)


async def newcomer_carries_the_quorum(stage, change):
    async with part(stage, "the newcomer carries the quorum"):
        await stage.carry_the_quorum([change.newcomer])


async def the_leader_leaves_and_its_key_comes_back(stage, world):
    """Too few nominate at first, and one withdraws. Nothing fails at the switch. Then the old key, on an old disk, would complete a quorum."""
    leaver = await stage.leader()
    await world.back_up(leaver)
    newcomer = await arrive(stage, leaver)
    fickle, last, *others = stage.chance.sample(world.witnesses, world.founding["quorum"])
    await nominate(stage, [fickle, *others], leaver, newcomer)
    await stage.ticks(4)
    await nominate(stage, [fickle])
    await nominate(stage, [last], leaver, newcomer)
    await stage.ticks(4)
    change = await elect(stage, leaver, newcomer, [fickle])
    await retell(stage, stories.leader_killed, stories.minority_cut_off, stories.too_many_paused, before=change)
    async with part(stage, "a switch in peace"):
        await reach(stage, change, 4)
        world.switch(change)
    await stage.shows(leaver, "retired")

    async with part(stage, "a retired key would complete the quorum"):
        absent = [newcomer, *stage.chance.sample(stayers(world, newcomer), stage.spare)]
        async with stage.halt(seconds=7):
            await world.kill(leaver, *absent)
            world.roll_back(leaver)
            world.start(leaver)
        world.start(*absent)
    await see_off(stage, change)
    await newcomer_carries_the_quorum(stage, change)


async def split_so_that_each_committee_has_a_side(stage, world):
    """First only the old committee has a quorum, and must stop at its last tick. Then only the new one has, and must go on."""
    change = await begin(stage, stage.chance.choice(world.witnesses))
    await retell(stage, stories.splits_in_quick_succession, stories.old_disks_return_cut_off, stories.split_with_no_quorum, before=change)
    async with part(stage, "splits at the switch"):
        await reach(stage, change, -6)
        apart = stage.chance.sample(stayers(world, change.leaver), stage.spare)
        world.note("expect", state="unsettled")
        world.cut_off(change.newcomer, *apart)
        async with stage.halt(seconds=6):
            await reach(stage, change, -1)
        world.cut_off(change.leaver, *apart, reset=True)
        await reach(stage, change, 12)
        world.switch(change)
        world.heal()
    await see_off(stage, change)
    await retell(stage, stories.old_and_wiped_meet_the_stale)


async def a_dead_seat_is_filled_while_another_sleeps(stage, world):
    """The leaver's key is lost. The sleeper and the follower miss the whole hand-over, and return when the old epoch has ended."""
    assert stage.spare >= 2, "this needs the full run's 7 witnesses"
    leaver, sleeper = await stage.victims(2)
    newcomer = await arrive(stage, stayers(world, leaver, sleeper)[0])
    async with part(stage, "back after a whole hand-over"):
        await world.kill(leaver, sleeper, world.follower)
        world.wipe(leaver)
        stage.unwatch(leaver)
        change = await elect(stage, leaver, newcomer, stayers(world, leaver, sleeper))
        await reach(stage, change, OLD_EPOCH_TICKS + 4)
        world.switch(change)
        world.start(sleeper, world.follower)
    async with part(stage, "the sleeper and the newcomer carry the quorum"):
        await stage.carry_the_quorum([sleeper, newcomer])
    await retell(stage, stories.leader_and_follower_wiped)


async def all_killed_before_at_and_after_the_switch(stage, world):
    """At the acceptance, at the old committee's last tick, and at the new one's first. A bare quorum returns, in the end without the leaver."""
    change = await begin(stage, stage.chance.choice(world.witnesses))
    await retell(stage, stories.all_killed_and_a_bare_quorum_returns, stories.all_killed_the_instant_a_tick_is_shown, before=change)
    async with part(stage, "all killed twice at the switch"):
        await reach(stage, change, -1)
        world.note("expect", state="unsettled")
        await world.kill(*world.nodes)
        late = stage.chance.sample(stayers(world, change.leaver), stage.spare)
        world.start(*(node for node in world.nodes if node not in late))
        await reach(stage, change, 0)
        await world.kill(*world.processes)
        world.switch(change)
        late = stage.chance.sample(stayers(world, change.newcomer), stage.spare)
        world.start(*(node for node in world.nodes if node not in late))
        await stage.ticks(6)
        world.start(change.leaver, *late)
    await see_off(stage, change)
    await retell(stage, stories.all_killed_and_an_old_disk_returns_first)


async def all_killed_at_the_first_tick_and_the_leaver_is_gone(stage, world):
    """Its operator may erase it once that tick is certified. Those who showed the tick first return last."""
    change = await begin(stage, stage.chance.choice(world.witnesses))
    await retell(stage, stories.leader_and_follower_rolled_back, stories.leader_hears_but_is_not_heard, before=change)
    async with part(stage, "all killed at the first tick"):
        await reach(stage, change, 0)
        world.switch(change)
        late = sorted(stayers(world, change.newcomer), key=world.shown.get)[-stage.spare:]
        world.note("expect", state="unsettled")
        await world.kill(*world.processes)
        world.wipe(change.leaver)
        stage.unwatch(change.leaver)
        world.start(*(node for node in world.nodes if node not in late))
        await stage.ticks(6)
        world.start(*late)


async def disks_lost_around_the_switch(stage, world):
    """The newcomer's is wiped after it accepted. So is another's, who must then carry the switch, since a third knows of no hand-over."""
    assert stage.spare >= 2, "this needs the full run's 7 witnesses"
    leaver, old, wiped = stage.chance.sample(world.witnesses, 3)
    await world.back_up(old, world.follower)
    change = await begin(stage, leaver)
    async with part(stage, "the newcomer and another are wiped before the switch"):
        await world.kill(change.newcomer, wiped)
        for node in (change.newcomer, wiped):
            world.wipe(node)
            world.start(node)
    async with part(stage, "old disks at the switch"):
        await reach(stage, change, -1)
        await world.kill(old, world.follower)
        for node in (old, world.follower):
            world.roll_back(node)
            world.start(node)
        await reach(stage, change, 2)
        world.switch(change)
    await see_off(stage, change)
    await newcomer_carries_the_quorum(stage, change)


async def wiped_at_the_switch_and_the_newcomer_forgets(stage, world):
    """The leader of the old committee's last tick is among the wiped. Then the newcomer is back on a disk from before its first vote, and on none."""
    change = await begin(stage, stage.chance.choice(world.witnesses))
    await retell(stage, stories.killed_again_while_catching_up, stories.one_folder_lost_and_another_old, before=change)
    async with part(stage, "wiped at the switch"):
        await reach(stage, change, -20)
        await world.back_up(change.newcomer)
        await reach(stage, change, -3)
        victims = [node for node in await stage.victims(stage.spare + 1) if node != change.leaver][:stage.spare]
        await reach(stage, change, -1)
        await world.kill(*victims)
        for node in victims:
            world.wipe(node)
            world.start(node)
        await reach(stage, change, 2)
        world.switch(change)
    for harm in (world.roll_back, world.wipe):
        async with part(stage, f"the newcomer would complete the quorum, after a {harm.__name__}"):
            absent = stage.chance.sample(stayers(world, change.newcomer), stage.spare)
            await world.kill(*absent)
            await stage.ticks(5)
            async with stage.halt(seconds=6):
                await world.kill(change.newcomer)
                harm(change.newcomer)
                world.start(change.newcomer)
            world.start(*absent)
    await see_off(stage, change)


async def paused_across_the_switch(stage, world):
    """The old committee has no quorum for its last ticks, and the new one may not take them. The leaver is then paused until its epoch has ended."""
    change = await begin(stage, stage.chance.choice(world.witnesses))
    await retell(stage, stories.leader_paused, stories.wiped_witness_would_complete_the_quorum, stories.a_third_wiped_at_once, before=change)
    async with part(stage, "the old committee is paused before its last ticks"):
        await reach(stage, change, -5)
        paused = stage.chance.sample(stayers(world, change.leaver), stage.spare)
        async with stage.halt(seconds=7):
            world.pause(change.leaver, *paused)
        world.resume(change.leaver)
        await reach(stage, change, 0)
        world.pause(change.leaver)
        world.switch(change)
        await reach(stage, change, OLD_EPOCH_TICKS + 4)
        world.resume(change.leaver, *paused)
    await see_off(stage, change)
    await newcomer_carries_the_quorum(stage, change)


HANDED = [the_leader_leaves_and_its_key_comes_back, split_so_that_each_committee_has_a_side, a_dead_seat_is_filled_while_another_sleeps,
          all_killed_at_the_first_tick_and_the_leaver_is_gone]
SHAKEN = [all_killed_before_at_and_after_the_switch, disks_lost_around_the_switch, paused_across_the_switch,
          wiped_at_the_switch_and_the_newcomer_forgets]
