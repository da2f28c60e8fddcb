"""One run: found a world, load it, act out the stories, and gather what is left. Returns the record."""

import asyncio
import time
from collections import namedtuple
from contextlib import AsyncExitStack

import protocol
from clients import Absentee, Http, Idler, Player, Trader
from stories import Stage, Stuck
from world import World

FATES_ASKED_PER_PLAYER = 8
PULSE_S = 0.02
SHORT_ABSENCE_S, LONG_ABSENCE_S = (8, 20), (120, 130)  # either side of a skip's 16 ticks; beyond a recall's 128

# With `tick_work`, the world has that cap, so that the audit can overload it, and each player has a network of its own.
Plan = namedtuple("Plan", "witnesses players absences idlers traders tick_work stories")


async def run(binary, folder, plan, seed):
    world = World(binary, folder, plan.witnesses)
    try:
        await world.found(plan.tick_work)
        world.start(*world.nodes)
        async with Http.open(world) as http, AsyncExitStack() as sessions, asyncio.TaskGroup() as tasks:
            players = []
            absentees = [[Absentee, absence] for absence in plan.absences]
            for kind, *more in [[Player]] * plan.players + absentees + [[Idler]] * plan.idlers + [[Trader]] * plan.traders:
                its = await sessions.enter_async_context(Http.open(world, 1 + len(players))) if plan.tick_work else http
                players.append(kind(its, len(players), seed, *more))
            clients = [player.follow() for player in players] + [player.play(tasks) for player in players] + [pulse(world)]
            clients = [tasks.create_task(client) for client in clients]
            stage = Stage(http, seed, players, tasks)
            for node in world.nodes:
                stage.watch(node)
            try:
                await act_out(stage, plan.stories)
                await drain(stage, players)
                await gather_history(stage, world.newest)
            except Stuck as stuck:
                world.note("stuck", what=str(stuck))
            for client in clients:
                client.cancel()
            for node in list(stage.watching):
                stage.unwatch(node)
        await replay(world)
        await world.examine_disk(world.witnesses[0], world.newest + 1000, kind="control")  # for selftest.py: a tick that no log has
    finally:
        world.close()
    return world.record


async def pulse(world):
    """So that the record has a gap only where the audit itself stood still, however silent the nodes are."""
    while True:
        world.note("pulse")
        await asyncio.sleep(PULSE_S)


async def act_out(stage, stories):
    await stage.ticks(1)
    await stage.recover()
    await stage.let_the_knocker_join()
    for story in stories:
        print(story.__name__, flush=True)
        began = time.time()
        try:
            await story(stage, stage.world)
            await stage.mend(story.__name__, began)
            await stage.ticks(1)
            await asyncio.gather(*stage.knocks)
        except Stuck as stuck:
            stage.world.note("stuck", what=f"in {story.__name__}, {stuck}")
            await start_all_anew(stage, stage.world)


async def start_all_anew(stage, world):
    """The run has failed already. It goes on, so that the other promises can be judged."""
    world.note("expect", state="unsettled")
    await world.kill(*world.processes)
    world.heal()
    world.set_clocks(world.nodes, 0)
    world.start(*world.nodes)
    await stage.recover()


async def drain(stage, players):
    for player in players:
        player.is_playing = False

    async def all_have_a_fate():
        return all(player.is_settled() for player in players)
    await stage.until("an action got no fate", all_have_a_fate)
    await stage.ticks(2)
    for player in players:
        for action in stage.chance.choices(player.signed, k=FATES_ASKED_PER_PLAYER):
            await stage.http.ask(stage.chance.choice(stage.world.nodes), "/v1/fate/" + action.encode().hex())


async def gather_history(stage, last):
    """From every node, those that were wiped too."""
    stage.world.note("end", tick=last)
    for node in stage.world.nodes:
        first = 1

        async def has_given_all():
            nonlocal first
            if answer := await stage.http.ask(node, "/v1/peer/history", patience_s=30, data=protocol.history_request(first)):
                first += len(protocol.decode(protocol.read_history_answer, bytes.fromhex(answer)))
            return first > last
        await stage.until(f"node {node} did not give all of history", has_given_all)
        await stage.http.ask(node, "/v1/handovers", patience_s=30)


async def replay(world):
    """From a running witness, and then from the disks of all, killed at once."""
    async def replay_from(name, sources):
        flags = [f"--from={source}" for source in sources]
        code, output = await world.command(0, "replay", *flags, "--to", last, "--threads=2", "--work", world.folder / name)
        world.note("replay", source=name, tick=last, code=code, output=output)

    last = world.newest
    await replay_from("urls", map(world.url, world.processes))
    await world.kill(*world.processes)
    await replay_from("disks", (folder for name in ("archive", "log") for folder in world.folder.glob(f"w*/data/{name}")))
