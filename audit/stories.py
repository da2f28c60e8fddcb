"""What is done to the world. Each story starts with all nodes well, and must leave them able to recover.

A story says in the record what the checker may expect: `healthy` (a quorum is connected and on the clock), `halted` (no side has
a quorum that may vote), or `unsettled` (neither is promised).
"""

import asyncio
import os
import random
import time
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import game
import offences
from clients import UNREACHABLE, Flooder, Http, Knocker, Onlooker, Watcher, explore, probe
from protocol import AMENDMENT, boundary
from world import ADMIN_PORT, PEER_PORT, PUBLIC_PORT, UNKNOWN_PEER_PORT, rot, tear

STUCK_AFTER_S = 90  # only so that a run ends
HOUR_S = 3600


class Stuck(Exception):
    pass


class Stage:
    def __init__(self, http, seed, players, tasks):
        self.seed, self.players, self.tasks = seed, players, tasks
        self.http, self.world, self.chance = http, http.world, random.Random(seed)
        self.spare = len(self.world.witnesses) - self.world.founding["quorum"]
        self.mended = None  # when the fault ended, if that was before its story did
        self.watching = {}
        self.knocker, self.knocks = Knocker(self.world, seed), []

    def watch(self, node):
        work = (Watcher(self.http, f"watcher {node}", node).follow(), probe(self.http, node, self.players, self.seed),
                explore(self.http, node, self.seed))
        self.watching[node] = [self.tasks.create_task(it) for it in work]

    def unwatch(self, node):
        for task in self.watching.pop(node):
            task.cancel()

    async def until(self, what, is_so):
        deadline = time.time() + STUCK_AFTER_S
        while not await is_so():
            if time.time() > deadline:
                raise Stuck(what)
            await asyncio.sleep(0.1)

    async def ticks(self, count):
        goal = self.world.newest + count

        async def is_reached():
            return self.world.newest >= goal
        await self.until(f"tick {goal} was not certified", is_reached)

    async def instant_of_a_tick(self):
        self.world.tick_seen.clear()
        try:
            await asyncio.wait_for(self.world.tick_seen.wait(), STUCK_AFTER_S)
        except TimeoutError:
            raise Stuck("no tick came") from None

    async def recover(self):
        """Waits until every node is ready and has the tick that was due when the wait began, and the world is on its clock."""
        world = self.world
        due = (time.time() * 1000 - world.founding["founded_at_ms"]) // world.founding["tick_ms"]
        for node in world.nodes:
            async def is_ready():
                route = "/ready" if node in world.witnesses or node == world.follower else "/health"  # a newcomer is not ready before its first tick
                with suppress(*UNREACHABLE):
                    async with self.http.session.get(world.url(node, ADMIN_PORT) + route) as response:
                        return response.ok and (await response.json())["tick"] >= due
            await self.until(f"node {node} did not get ready", is_ready)

        async def is_on_the_clock():
            return time.time() < boundary(world.founding, world.newest + 2)
        await self.until("the world did not return to its clock", is_on_the_clock)
        world.note("expect", state="healthy")

    async def mend(self, name, began):
        """Ends a story, or a part of one that is timed by itself."""
        mended, self.mended = self.mended or time.time(), None
        await self.recover()
        self.world.note("story", name=name, began=began, mended=mended, load=os.getloadavg()[0])
        # In the background, since a story's next fault may be meant for this very moment.
        doors = [node for node in self.world.nodes if node in self.world.witnesses or node == self.world.follower]
        self.knocks += [self.tasks.create_task(self.knock(name, time.time(), *it)) for it in zip(doors, self.knocker.citizens)]

    async def is_decided(self, action):
        for node in list(self.world.nodes):
            if answer := await self.http.ask(node, "/v1/fate/" + action.encode().hex()):
                return answer["fate"] != "pending"

    async def let_the_knocker_join(self):
        async def join(citizen):
            action = self.knocker.sign(citizen, 0, game.join("knocker"))

            async def is_in():
                await self.knocker.post(self.http, self.world.witnesses[citizen % len(self.world.witnesses)], action)
                return await self.is_decided(action)
            await self.until("the knocker could not join", is_in)
        await asyncio.gather(*map(join, self.knocker.citizens))

    async def knock(self, after, began, node, citizen):
        """One action, as soon as the node tells players that it is ready."""
        async with Http.open(self.world, 210 + node) as http:
            async def is_ready():
                return (await http.ask(node, "/v1/status") or {}).get("ready")
            action = None
            with suppress(Stuck):  # the checker then finds no action, or no fate
                await self.until("", is_ready)
                action = self.knocker.sign(citizen, next(self.knocker.sequences), game.say("knock"))
                await self.knocker.post(http, node, action)
                await self.until("", lambda: self.is_decided(action))
            self.world.note("knock", after=after, node=node, began=began, action=action and action.id().hex())

    async def reopen(self, nodes, approvers=None):
        await self.until("the operators saw no draft to approve", lambda: self.world.try_to_reopen(nodes, approvers))
        self.world.note("fault", fault="reopen", node=nodes[0])

    async def end_by_reopening(self):
        """The ceremony counts against the allowance."""
        began = time.time()
        await self.reopen(self.world.witnesses)
        self.mended = began

    async def shows(self, node, phase):
        async def is_shown():
            with suppress(*UNREACHABLE):
                async with self.http.session.get(self.world.url(node, ADMIN_PORT) + "/health") as response:
                    return (await response.json())["phase"] == phase
        await self.until(f"node {node} did not show {phase}", is_shown)

    async def restart(self, nodes, **how):
        self.world.note("expect", state="unsettled")
        await self.world.kill(*nodes)
        self.world.start(*nodes, **how)
        await self.recover()

    async def carry_the_quorum(self, nodes, **how):
        """As many others are killed as can be spared."""
        absent = self.chance.sample([w for w in self.world.witnesses if w not in nodes], self.spare)
        await self.world.kill(*absent)
        await self.ticks(5)
        self.world.start(*absent, **how)

    async def leader(self):
        for node in self.chance.sample(self.world.witnesses, len(self.world.witnesses)):
            if (status := await self.http.ask(node, "/v1/status")) and status["ready"] and status["leader"] is not None:
                return self.world.witnesses[status["leader"]]
        return self.world.witnesses[0]

    async def victims(self, count):
        """The leader first."""
        leader = await self.leader()
        return [leader, *self.chance.sample([w for w in self.world.witnesses if w != leader], count - 1)]

    @asynccontextmanager
    async def onlookers(self):
        """One starts at each node."""
        side = self.world.founding["world"]["areas_per_side"]
        clients = [Onlooker(self.http, node, bytes(self.chance.choices(range(side), k=2))) for node in self.world.nodes]
        tasks = [asyncio.create_task(work) for client in clients for work in (client.follow(), client.ask_for_scenes())]
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()

    @asynccontextmanager
    async def flood(self):
        """Every node is sent actions from a network of its own, together three times the cap."""
        world = self.world
        citizens = world.founding["tick_work"] // (8 * len(world.nodes))  # each sends four actions a tick, of six units on average
        async with AsyncExitStack() as stack:
            flooders = [Flooder(await stack.enter_async_context(Http.open(world, 100 + node)), node, citizens, self.seed) for node in world.nodes]
            try:
                await asyncio.wait_for(asyncio.gather(*(flooder.join_all() for flooder in flooders)), STUCK_AFTER_S)
            except TimeoutError:
                raise Stuck("the flooders could not join") from None
            tasks, began = [asyncio.create_task(work) for flooder in flooders for work in (flooder.follow(), flooder.flood())], time.time()
            try:
                yield
            finally:
                for task in tasks:
                    task.cancel()
                world.note("flood", began=began)
        await self.ticks(Flooder.LIFE_TICKS)

    async def offend(self, is_patient):
        async def have_joined():
            return all(player.has_joined for player in self.players)
        await self.until("the players could not join", have_joined)
        await self.recover()  # so that every node knows the joins
        await asyncio.gather(*(offences.commit_all(self.http, node, self.players[0], is_patient) for node in self.world.nodes))

    async def amend(self, node, version=0, first_tick=0, cap=0, door=None):
        world = self.world
        flags = [f"--rules-version={version}" if version else f"--tick-work={cap}", f"--first-tick={first_tick}"] if first_tick else ["--against"]
        world.note("vote", node=node, version=version, first_tick=first_tick, cap=cap)
        url, door = (f"http://{door}", door) if door else (world.url(node), f"{world.host(node)}:{PUBLIC_PORT}")
        lines = (f"w{w} {world.host(w)}:{PEER_PORT} {url}\n" for w in world.witnesses)
        (world.home(node) / "one-door.txt").write_text("".join(lines))  # or the vote goes round a cut, through another witness
        code, output = await world.command(node, "amend", *flags, "--addresses=one-door.txt", f"--listen-public={door}",
                                           f"--listen-admin={world.host(node)}:{ADMIN_PORT}")
        world.note("voted", node=node, code=code, output=output)

    @asynccontextmanager
    async def halt(self, seconds=4):
        """The body takes the quorum away. The world is then watched for a while."""
        self.world.note("expect", state="unsettled")
        yield
        await asyncio.sleep(0.1)
        self.world.note("expect", state="halted")
        await asyncio.sleep(seconds)
        self.world.note("expect", state="unsettled")


# With a quorum

async def calm(stage, world):
    await stage.ticks(6)


async def leader_killed(stage, world):
    leader = await stage.leader()
    await world.kill(leader)
    await stage.ticks(6)
    world.start(leader)


async def leader_paused(stage, world):
    leader = await stage.leader()
    world.pause(leader)
    await stage.ticks(6)
    world.resume(leader)


async def minority_cut_off(stage, world):
    world.cut_off(*await stage.victims(stage.spare))
    await stage.ticks(8)
    world.heal()


async def leader_hears_but_is_not_heard(stage, world):
    world.cut_off(await stage.leader(), one_way=True)
    await stage.ticks(6)
    world.heal()


async def leader_and_follower_wiped(stage, world):
    for node in (await stage.leader(), world.follower):
        await world.kill(node)
        world.wipe(node)
        world.start(node)


async def leader_and_follower_rolled_back(stage, world):
    nodes = (await stage.leader(), world.follower)
    await world.back_up(*nodes)
    await stage.ticks(6)
    for node in nodes:
        await world.kill(node)
        world.roll_back(node)
        world.start(node)


async def one_folder_lost_and_another_old(stage, world):
    victims = await stage.victims(stage.spare)
    await world.back_up(*victims)
    await stage.ticks(5)
    await world.kill(*victims)
    for victim, (lost, old) in zip(victims, [("state", "log"), ("log", "state")]):
        world.wipe(victim, [lost])
        world.roll_back(victim, [old])
    world.start(*victims)


async def old_disks_return_cut_off(stage, world):
    """They reach only each other, and all clients reach them."""
    victims = await stage.victims(stage.spare)
    await world.back_up(*victims)
    await stage.ticks(5)
    await world.kill(*victims)
    world.cut_off(*victims)
    for victim in victims:
        world.roll_back(victim)
    world.start(*victims)
    await stage.ticks(10)
    world.heal()


async def follower_returns_while_a_minority_is_behind(stage, world):
    await world.back_up(world.follower)
    world.cut_off(*world.witnesses[:stage.spare])
    await stage.ticks(4)
    for harm in (world.roll_back, world.wipe):
        await world.kill(world.follower)
        harm(world.follower)
        world.start(world.follower)
        await stage.ticks(4)
    world.heal()


async def killed_again_while_catching_up(stage, world):
    victim = await stage.leader()
    await world.kill(victim)
    world.wipe(victim)
    for _ in range(6):
        world.start(victim)
        await asyncio.sleep(stage.chance.uniform(0.05, 0.9))
        await world.kill(victim)
    world.start(victim)


async def leader_killed_and_the_next_paused(stage, world):
    assert stage.spare >= 2, "this needs the full run's 7 witnesses"
    first = await stage.leader()
    await world.kill(first)
    await stage.ticks(4)
    second = await stage.leader()
    if second == first:
        second = (first + 1) % len(world.witnesses)
    world.pause(second)
    await stage.ticks(5)
    world.start(first)
    world.resume(second)


async def every_disk_harmed_in_turn(stage, world):
    """Each pair goes the moment that the last is ready, so the mended must carry the quorum. In the end no disk is untouched."""
    assert stage.spare == 2, "this needs the full run's 7 witnesses"
    order = await stage.victims(len(world.witnesses))
    swapped, rotten, torn, rotten_alive = order[:2], order[2:4], order[4:6], [order[6], world.follower]
    await stage.ticks(4)
    players = {event["citizen"] for event in world.record if event["kind"] == "hello"} - {None}
    things = range(world.founding["world"]["citizen_slots"], world.founding["world"]["citizen_slots"] + 20000, 41)
    paths = [f"/v1/entities/{entity}/pages/0" for entity in [*sorted(players), *things]]
    paths = [path for path in paths if await stage.http.ask(world.follower, path)]
    assert paths, "no entity has a page"

    async def serve_and_certify(nodes):
        async def gives_all_pages(node):
            missing = list(paths)

            async def has_given_all():
                missing[:] = [path for path in missing if not await stage.http.ask(node, path)]
                return not missing
            await stage.until(f"node {node} did not give every page", has_given_all)
        await asyncio.gather(stage.ticks(4), *map(gives_all_pages, nodes))

    async def mend(what, began):
        await stage.mend(f"every_disk_harmed_in_turn: {what}", began)

    began = time.time()
    await world.kill(*swapped, gently=True)
    for node in swapped:
        world.wipe(node, ["log", "archive"])
    world.swap_states(*swapped)
    world.start(*swapped)
    await mend("another's state", began)

    for nodes, harm, last in ((rotten, rot, swapped), (torn, tear, rotten)):
        began = time.time()
        await world.kill(*nodes)
        await serve_and_certify(last)
        for node in nodes:
            world.damage(node, harm, stage.chance)
        world.start(*nodes)
        await mend(harm.__name__, began)

    began = time.time()
    for node in rotten_alive:
        world.damage(node, rot, stage.chance)
    await serve_and_certify(torn + rotten_alive)
    await mend("rot while running", began)

    await world.kill(*swapped)
    await stage.ticks(6)
    world.start(*swapped)


async def first_and_last_move_house(stage, world):
    """Nobody learns the new address, so the mover must dial them all. It then carries the quorum."""
    async with stage.onlookers():
        for mover in (world.witnesses[0], world.witnesses[-1]):
            began = time.time()
            await world.kill(mover, gently=True)
            world.start(mover, peer_port=UNKNOWN_PEER_PORT)
            await stage.mend(f"first_and_last_move_house: {mover} moves", began)
            began, absent = time.time(), stage.chance.sample(world.witnesses[1:-1], stage.spare)
            await world.kill(*absent)
            await stage.ticks(5)
            world.note("expect", state="unsettled")
            await world.kill(mover, gently=True)
            world.start(mover, *absent)
            await stage.mend(f"first_and_last_move_house: {mover} is back", began)


async def writes_fail(stage, world):
    """First at a minority and the follower, then everywhere. Nobody is started again by hand."""
    await stage.restart(world.nodes, disk_may_fail=True)

    began, victims = time.time(), [*await stage.victims(stage.spare), world.follower]
    for node in victims:
        world.limit_files(node, 0)
    await stage.ticks(6)
    await world.kill(victims[0])  # what it showed meanwhile must be on its disk
    world.start(victims[0], disk_may_fail=True)
    for node in victims[1:]:
        world.limit_files(node)
    await stage.mend("writes_fail: at a minority", began)

    async with stage.halt():
        for node in world.nodes:
            world.limit_files(node, 0)
    for node in world.nodes:
        world.limit_files(node)


async def leader_dies_with_those_next_in_line(stage, world):
    """Alone, and with as many as can be spared. Its term is over four views old, so its heir is the next in the founding record."""
    line = world.founding["leaders"]
    for how, count in (("kill", 1), ("pause", 1), ("kill", stage.spare), ("pause", stage.spare), ("cut off", stage.spare)):
        await stage.ticks(6)
        await asyncio.sleep(stage.chance.uniform(0, 0.6))
        first = line.index(await stage.leader())
        began, victims = time.time(), (line + line)[first:first + count]
        world.note("leader_lost", how=how, nodes=victims)
        if how == "kill":
            await world.kill(*victims)
        else:
            (world.pause if how == "pause" else world.cut_off)(*victims)
        await stage.ticks(5)
        if how == "cut off":
            world.heal()
        else:
            (world.start if how == "kill" else world.resume)(*victims)
        await stage.mend(f"leader_dies_with_those_next_in_line: {how} {count}", began)


async def leaders_clock_stepped_back_and_ahead(stage, world):
    """The short run's share of the two stories on clocks."""
    await stage.restart(world.witnesses, own_clock=True)
    for error_s in (-HOUR_S, HOUR_S):
        leader = await stage.leader()
        world.set_clocks([leader], error_s)
        await stage.ticks(3)
        world.set_clocks([leader], 0)


async def clocks_stepped_on_a_minority(stage, world):
    """The leader's and the follower's among them. Set right, with no restart, they must carry the quorum. Then some start with wrong clocks."""
    await stage.restart(world.nodes, own_clock=True)
    async with stage.onlookers():
        for error_s in (HOUR_S, -HOUR_S, 3, -3):
            began, victims = time.time(), [*await stage.victims(stage.spare), world.follower]
            await asyncio.sleep(stage.chance.uniform(0, 0.6))
            world.set_clocks(victims, error_s)
            await stage.ticks(7)
            world.set_clocks(victims, 0)
            await stage.mend(f"clocks_stepped_on_a_minority: {error_s:+} s", began)
            if abs(error_s) == HOUR_S:
                began = time.time()
                await stage.carry_the_quorum(victims, own_clock=True)
                await stage.mend("clocks_stepped_on_a_minority: they carried the quorum", began)

        began, victims = time.time(), await stage.victims(stage.spare)
        await world.kill(*victims)
        for number, victim in enumerate(victims):
            world.set_clocks([victim], HOUR_S * (-1) ** number)
        world.start(*victims, own_clock=True)
        await stage.ticks(7)
        world.set_clocks(victims, 0)
        await stage.mend("clocks_stepped_on_a_minority: at their start", began)
        await stage.carry_the_quorum(victims, own_clock=True)


async def a_key_runs_twice(stage, world):
    """Both must say so, and the one that was voting must go on, also when the quorum needs it."""
    original = await stage.leader()
    await world.back_up(original)
    await stage.ticks(2)
    began = time.time()
    world.start_twin(original)
    await asyncio.gather(stage.shows(original, "twin"), stage.shows(world.twin, "twin"))
    world.note("twins_shown", began=began)
    await stage.ticks(4)
    world.note("expect", state="unsettled")
    await stage.carry_the_quorum([original])
    await world.kill(world.twin)


async def slow_door(world, node, opened):
    """A relay to a node's public port, in which a stream's actions wait until `opened` is set."""
    async def pipe(reader, writer, holds):
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                if holds and data[0] == 0x82 and len(data) > 130:  # a binary frame, and no other request is so long
                    await opened.wait()
                writer.write(data)
        writer.close()

    async def relay(reader, writer):
        with suppress(OSError):
            answers, requests = await asyncio.open_connection(world.host(node), PUBLIC_PORT)
            await asyncio.gather(pipe(reader, requests, True), pipe(answers, writer, False))
        writer.close()

    return await asyncio.start_server(relay, "127.0.0.1", 0)


async def amendments_need_notice(stage, world):
    """The deciding vote comes too late. Then a quorum is in time, all are killed, and it is called off."""
    notice, quorum = world.founding["notice_ticks"], world.founding["quorum"]
    voters = stage.chance.sample(world.witnesses, quorum)

    async def vote(nodes, version, first_tick, door=None):
        await asyncio.gather(*(stage.amend(node, version, first_tick, door=door) for node in nodes))
        await stage.ticks(2)
        await read()

    async def read():
        await asyncio.gather(*(stage.http.ask(node, f"/v1/entities/{AMENDMENT}") for node in world.nodes))

    # `amend` refuses what is too late already, so the deciding vote is made late: it is held up on the way to its witness.
    last_chance = world.newest + 12
    await vote(voters[1:], 2, last_chance + notice + 1)
    opened = asyncio.Event()
    door = await slow_door(world, voters[0], opened)
    deciding = asyncio.create_task(vote(voters[:1], 2, last_chance + notice + 1, f"127.0.0.1:{door.sockets[0].getsockname()[1]}"))
    await stage.ticks(max(1, last_chance + 1 - world.newest))
    opened.set()
    await deciding
    door.close()
    await stage.recover()
    await read()

    await vote(voters, 2, world.newest + 3 * notice)
    await stage.restart(world.nodes)
    await read()
    await vote(voters[1:], 0, 0)
    await vote(voters[:1], 0, 0)


async def queries_are_asked(stage, world):
    for node in world.nodes:
        for path in ("founding", "status", "ticks/newest", "ticks/1", "ticks/1/receipts/0", "entities/0", "entities/0/pages/0", "scenes/0/0"):
            await stage.http.ask(node, f"/v1/{path}?tick=1")


# Without a quorum

async def split_with_no_quorum(stage, world):
    side = await stage.victims(stage.spare + 1)
    async with stage.halt():
        world.cut_off(*side)
    world.heal()


async def too_many_paused(stage, world):
    victims = await stage.victims(stage.spare + 1)
    async with stage.halt():
        world.pause(*victims)
    world.resume(*victims)


async def forgetful_witness_would_complete_the_quorum(stage, world, harm):
    """It signed ticks that an absent minority never saw. It must not vote as if it had not."""
    forgetful, *absent = await stage.victims(stage.spare + 1)
    await world.back_up(forgetful)
    await world.kill(*absent)
    await stage.ticks(5)
    async with stage.halt():
        await world.kill(forgetful)
        harm(forgetful)
        world.start(forgetful)
    world.start(*absent)


async def wiped_witness_would_complete_the_quorum(stage, world):
    await forgetful_witness_would_complete_the_quorum(stage, world, world.wipe)


async def rolled_back_witness_would_complete_the_quorum(stage, world):
    await forgetful_witness_would_complete_the_quorum(stage, world, world.roll_back)


async def forgetful_meet_the_stale(stage, world, harms):
    """A minority misses some ticks. It is then joined by some who signed them, but have old or empty disks."""
    victims = await stage.victims(len(harms) + stage.spare)
    forgetful, stale = victims[:len(harms)], victims[len(harms):]
    await world.back_up(*forgetful)
    world.cut_off(*stale, reset=True)
    await stage.ticks(6)
    async with stage.halt(seconds=7):  # time enough to fetch a state and vote
        await world.kill(*forgetful)
        world.cut_off(*victims, reset=True)
        for node, harm in zip(forgetful, harms):
            harm(node)
        world.start(*forgetful)
    world.heal()


async def old_and_wiped_meet_the_stale(stage, world):
    await forgetful_meet_the_stale(stage, world, [world.roll_back, world.wipe][:stage.spare])


async def a_third_wiped_meet_the_stale(stage, world):
    """Together they are a quorum, in which nobody knows the newest ticks."""
    await forgetful_meet_the_stale(stage, world, [world.wipe] * (stage.spare + 1))
    await stage.end_by_reopening()


async def splits_in_quick_succession(stage, world):
    world.note("expect", state="unsettled")
    for _ in range(10):
        side = await stage.victims(stage.chance.randint(1, stage.spare + 1))
        world.cut_off(*side, one_way=stage.chance.random() < 0.3, reset=stage.chance.random() < 0.5)
        await asyncio.sleep(stage.chance.uniform(0.2, 1.4))
    world.heal()


async def all_killed_and_an_old_disk_returns_first(stage, world):
    """The follower returns with it, on a disk as old."""
    old = await stage.leader()
    await world.back_up(old, world.follower)
    await stage.ticks(5)
    await asyncio.sleep(stage.chance.uniform(0, 0.6))
    async with stage.halt():
        await world.kill(*world.nodes)
        world.roll_back(old)
        world.roll_back(world.follower)
        world.start(old, world.follower)
    world.start(*(w for w in world.witnesses if w != old))


async def all_killed_and_a_bare_quorum_returns(stage, world):
    late = await stage.victims(stage.spare)
    await asyncio.sleep(stage.chance.uniform(0, 0.6))
    world.note("expect", state="unsettled")
    await world.kill(*world.nodes)
    world.start(*(node for node in world.nodes if node not in late))
    await stage.ticks(6)
    world.start(*late)


async def all_killed_the_instant_a_tick_is_shown(stage, world):
    """Those who return first are the ones that were cut off, and so know least."""
    behind = await stage.victims(stage.spare)
    world.cut_off(*behind)
    await stage.ticks(4)
    await stage.instant_of_a_tick()
    world.note("expect", state="unsettled")
    await world.kill(*world.nodes)
    world.heal()
    world.start(*behind)
    world.start(*(node for node in world.nodes if node not in behind))


async def all_killed_and_the_first_to_show_a_tick_return_last(stage, world):
    """The others may have signed that tick and never seen its certificate."""
    await stage.instant_of_a_tick()
    late = sorted(world.witnesses, key=world.shown.get)[-stage.spare:]
    world.note("expect", state="unsettled")
    await world.kill(*world.nodes)
    world.start(*(node for node in world.nodes if node not in late))
    await stage.ticks(2)
    world.start(*late)


async def a_third_wiped_at_once(stage, world):
    """Everybody is connected, and still nothing moves until the operators reopen the world."""
    victims = await stage.victims(stage.spare + 1)
    async with stage.halt(seconds=7):  # time enough to fetch a state and vote
        await world.kill(*victims)
        for victim in victims:
            world.wipe(victim)
        world.start(*victims)
    await stage.end_by_reopening()


async def approvals_are_not_enough(stage, world):
    """Not while one member has not approved, and not after the members' next start. Then a quorum has no log and no mark."""
    assert stage.spare >= 2, "this needs the full run's 7 witnesses"
    began, (reluctant, *wiped) = time.time(), await stage.victims(stage.spare + 2)
    async with stage.halt(seconds=6):
        await world.kill(*wiped)
        for node in wiped:
            world.wipe(node)
        world.start(*wiped)
        world.note("expect", state="halted")
        await stage.reopen(world.witnesses, [node for node in world.witnesses if node != reluctant])
    async with stage.halt(seconds=7):
        await world.kill(*wiped)
        world.start(*wiped)
    await stage.end_by_reopening()
    await stage.mend("approvals_are_not_enough: one was missing", began)
    await stage.ticks(3)

    wiped = await stage.victims(world.founding["quorum"])
    async with stage.halt(seconds=6):
        await world.kill(*wiped)
        for node in wiped:
            world.set_disk_aside(node)
        world.start(*wiped, **{"mark-folder": "/proc"})  # no tmpfs, so they have no marks, as after a reboot
    await world.kill(*wiped)
    for node in wiped:
        world.roll_back(node)  # no vote was cast since, so these logs are whole
    world.start(*wiped)


async def all_clocks_stepped(stage, world):
    """Back, and no tick is due. Ahead, and ticks come early; once the clocks are right, the world waits for its next boundary."""
    await stage.restart(world.nodes, own_clock=True)
    began = time.time()
    async with stage.halt():
        world.set_clocks(world.nodes, -HOUR_S)
    world.set_clocks(world.nodes, 0)
    await stage.mend("all_clocks_stepped: back", began)

    async def is_early():
        return boundary(world.founding, world.newest) > time.time() + 4

    async def is_due():
        return boundary(world.founding, world.newest) <= time.time()

    world.note("expect", state="unsettled")
    world.set_clocks(world.nodes, 6)
    await stage.until("no tick came early, although all clocks were ahead", is_early)
    await stage.ticks(3)
    world.set_clocks(world.nodes, 0)
    await stage.until("ticks stayed early", is_due)
    await stage.mend("all_clocks_stepped: ahead", began)
    await stage.ticks(6)


async def wiped_in_a_halt_and_killed(stage, world):
    """They can download a state, but no tick follows it. Whatever they show must be on their own disks."""
    wiped, *paused = await stage.victims(stage.spare + 1)
    async with stage.halt():
        world.pause(*paused)
        await world.kill(wiped, world.follower)
        for node in (wiped, world.follower):
            world.wipe(node)
            world.start(node)
    await world.kill(wiped, world.follower)
    world.start(wiped, world.follower)
    world.resume(*paused)


# In a world with a small cap

async def broken_clients(stage, world):
    await stage.offend(is_patient=True)


async def broken_clients_in_brief(stage, world):
    """Without the offences that depend on time."""
    await stage.offend(is_patient=False)


async def one_site_asks_for_many_slots(stage, world):
    """300 joins from one address at one door, at a pace that its lane can carry. Then one from another address."""
    door = stage.chance.choice(world.witnesses)
    async with Http.open(world, 200) as greedy, Http.open(world, 201) as other:
        school, newcomer = Flooder(greedy, door, 300, stage.seed), Flooder(other, door, 1, stage.seed)
        for first in range(0, 300, 15):
            await asyncio.gather(stage.ticks(1), *(school.join(citizen, door) for citizen in school.citizens[first:first + 15]))
        await newcomer.join(newcomer.citizens[0], door)
    world.note("school", school=school.name, newcomer=newcomer.name)
    await stage.ticks(Flooder.LIFE_TICKS)


async def one_address_fills_a_gateway(stage, world):
    """Its own streams are displaced or turned away, and nobody else's, which `greets` would notice."""
    node = stage.chance.choice(world.witnesses)
    await stage.restart([node], connections=80)
    await offences.hog(world, node, 120)
    await stage.restart([node])


async def flooded_in_brief(stage, world):
    async with stage.flood():
        await stage.ticks(4)
        leader = await stage.leader()
        world.pause(leader)
        await stage.ticks(3)
        world.resume(leader)
        await stage.recover()
        victim = (leader + 1) % len(world.witnesses)
        await world.kill(victim)
        await stage.ticks(2)
        world.start(victim)
        await stage.recover()


async def flooded_while_nodes_fail(stage, world):
    """One flood, under which older stories are told again."""
    async with stage.flood():
        await stage.ticks(3)
        began = time.time()
        await stage.ticks(12)
        world.note("only_a_flood", began=began)
        for story in (leader_killed, leader_paused, minority_cut_off, leader_killed_and_the_next_paused, leader_and_follower_wiped,
                      too_many_paused, long_halt, back_after_long_on_old_disks, all_killed_and_a_bare_quorum_returns):
            began = time.time()
            await story(stage, world)
            await stage.mend(f"flooded_while_nodes_fail: {story.__name__}", began)
            await stage.ticks(3)


async def long_halt(stage, world):
    """So many ticks fall due that a stream may skip, and the doors are full when it ends."""
    async with stage.halt(seconds=12):
        world.cut_off(*await stage.victims(stage.spare + 1))
    world.heal()


async def back_after_long_on_old_disks(stage, world):
    """A witness and the follower come back many ticks behind, and another witness wakes from a pause as long."""
    assert stage.spare >= 2, "this needs the full run's 7 witnesses"
    old, sleeper = await stage.victims(2)
    await world.back_up(old, world.follower)
    await stage.ticks(4)
    await world.kill(old, world.follower)
    world.pause(sleeper)
    await stage.ticks(30)
    for node in (old, world.follower):
        world.roll_back(node)
    world.start(old, world.follower)
    world.resume(sleeper)


async def flooded_as_the_cap_is_halved(stage, world):
    """The votes go through flooded doors. Afterwards all are killed, and must not fall back to the founding record's cap."""
    async with stage.flood():
        first_tick = world.newest + world.founding["notice_ticks"] + 15
        await asyncio.gather(*(stage.amend(node, 0, first_tick, world.founding["tick_work"] // 2) for node in world.witnesses))
        await stage.ticks(max(0, first_tick - world.newest) + 8)
        await stage.restart(world.nodes)
        await stage.ticks(8)
        await asyncio.gather(*(stage.http.ask(node, f"/v1/entities/{AMENDMENT}") for node in world.nodes))


FULL = [
    calm, leader_killed, leader_paused, minority_cut_off, leader_hears_but_is_not_heard, leader_and_follower_wiped,
    leader_and_follower_rolled_back, one_folder_lost_and_another_old, old_disks_return_cut_off,
    follower_returns_while_a_minority_is_behind, killed_again_while_catching_up, leader_killed_and_the_next_paused,
    split_with_no_quorum, too_many_paused, wiped_witness_would_complete_the_quorum, rolled_back_witness_would_complete_the_quorum,
    old_and_wiped_meet_the_stale, splits_in_quick_succession, all_killed_and_an_old_disk_returns_first,
    all_killed_and_a_bare_quorum_returns, all_killed_the_instant_a_tick_is_shown, all_killed_and_the_first_to_show_a_tick_return_last,
    a_third_wiped_at_once, a_third_wiped_meet_the_stale, every_disk_harmed_in_turn, wiped_in_a_halt_and_killed,
    first_and_last_move_house, writes_fail, leader_dies_with_those_next_in_line, a_key_runs_twice, approvals_are_not_enough,
    amendments_need_notice, queries_are_asked, clocks_stepped_on_a_minority, all_clocks_stepped,
]
SHORT = [
    calm, leader_paused, leader_and_follower_wiped, old_disks_return_cut_off, split_with_no_quorum,
    wiped_witness_would_complete_the_quorum, all_killed_and_an_old_disk_returns_first, all_killed_the_instant_a_tick_is_shown,
    a_third_wiped_meet_the_stale, leaders_clock_stepped_back_and_ahead,
]
FULL_FLOODED = [broken_clients, one_site_asks_for_many_slots, flooded_while_nodes_fail, flooded_as_the_cap_is_halved, one_address_fills_a_gateway]
SHORT_FLOODED = [broken_clients_in_brief, flooded_in_brief]
