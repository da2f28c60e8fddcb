"""Clients that load the world and write down all that they send and get. They judge nothing: the checker does, afterwards."""

import asyncio
import itertools
import json
import random
import time
from contextlib import asynccontextmanager, suppress

import aiohttp
from nacl.signing import SigningKey

import game
import protocol
from protocol import NEVER_SKIP, Action, Recalled, Update

UNREACHABLE = (aiohttp.ClientError, OSError, asyncio.TimeoutError)
PATIENCE_S = 2.5
SEARCH_PATIENCE_S = 10  # docs/reference/protocol.md, section 11


class Http:
    def __init__(self, world, session):
        self.world, self.session = world, session

    @staticmethod
    @asynccontextmanager
    async def open(world, network=None):
        """With a number, from a loopback network of its own. Gateways share their room by network."""
        connector = aiohttp.TCPConnector(limit=0, local_addr=network and (f"127.251.{network}.1", 0))
        async with aiohttp.ClientSession(connector=connector) as session:
            yield Http(world, session)

    async def ask(self, node, path, patience_s=PATIENCE_S, action=None, **body):
        """Returns the body of a successful answer: JSON, or hex where the request was binary."""
        asked = time.time()
        with suppress(*UNREACHABLE):
            async with self.session.request("POST" if body else "GET", self.world.url(node) + path, **body,
                                            timeout=aiohttp.ClientTimeout(patience_s)) as response:
                data = await response.read()
            try:
                answer = data.hex() if response.ok and "data" in body else json.loads(data)
            except ValueError:
                answer = {"not JSON": data.hex()}
            self.world.note("http", node=node, asked=asked, path=path, action=action, status=response.status, answer=answer)
            if response.ok and (path == "/v1/ticks/newest" or path.startswith(("/v1/entities", "/v1/scenes"))):
                self.world.gave(node, asked, answer.get("certificate", answer)["header"]["tick"])
            return answer if response.ok else None


class Watcher:
    """Follows the ticks at one node, and resumes there whatever happens to it."""

    citizen = area = None
    skip_from = NEVER_SKIP

    def __init__(self, http, name, node):
        self.http, self.world, self.name, self.node = http, http.world, name, node
        self.tick = self.centre = self.socket = None

    async def follow(self):
        while True:
            await self.connect()
            self.choose_node()
            await asyncio.sleep(0.05)

    async def connect(self):
        asked, loop, ended_by = time.time(), asyncio.get_running_loop(), "client"
        patience, self.has_submitted = asyncio.timeout(PATIENCE_S), False
        try:
            with suppress(*UNREACHABLE):
                async with patience, self.http.session.ws_connect(self.world.url(self.node) + "/v1/stream") as socket:
                    self.world.note("hello", client=self.name, node=self.node, asked=asked, citizen=self.citizen, after=self.tick,
                                    area=self.area and self.area.hex(), skip_from=self.skip_from)
                    await socket.send_bytes(protocol.hello(self.world.id, self.citizen, self.tick, self.centre, self.area, self.skip_from))
                    self.socket = socket
                    async for message in socket:
                        if message.type != aiohttp.WSMsgType.BINARY:
                            break
                        self.world.note("frame", client=self.name, node=self.node, asked=asked, frame=message.data.hex())
                        reply = protocol.decode(protocol.read_reply, message.data)
                        if isinstance(reply, Update):
                            patience.reschedule(loop.time() + PATIENCE_S)
                            before, self.tick = self.tick, reply.certificate.header.tick
                            if before is not None and self.tick > before + 1:
                                self.on_gap(before + 1, self.tick - 1)
                            self.world.saw(self.node, self.tick)
                            self.on_update(reply)
                        if await self.answer(reply) == "leave":
                            return
                    ended_by = "node"
        finally:
            if self.socket:
                self.world.note("closed", client=self.name, node=self.node, asked=asked, by=ended_by, submitted=self.has_submitted)
            self.socket = None

    def choose_node(self):
        pass

    def on_update(self, update):
        pass

    def on_gap(self, first, last):
        pass

    async def answer(self, reply):
        pass


class Onlooker(Watcher):
    """Follows an area, at another node after each failure, and asks for its scene over HTTP too."""

    numbers = itertools.count()  # a later story's onlookers are new clients, who resume nothing

    def __init__(self, http, node, area):
        super().__init__(http, f"onlooker {next(self.numbers)}", node)
        self.area = area

    def choose_node(self):
        self.node = (self.node + 1) % len(self.world.nodes)

    def on_update(self, update):
        self.centre = update.surroundings and update.surroundings.centre

    async def ask_for_scenes(self):
        while True:
            await self.http.ask(self.node, "/v1/scenes/{}/{}".format(*self.area))
            await asyncio.sleep(0.5)


class Player(Watcher):
    """Joins and acts, mostly as a good client does. It also sends copies, rivals, forgeries and actions about to expire."""

    def __init__(self, http, number, seed):
        super().__init__(http, f"player {number}", number % len(http.world.nodes))
        self.chance = random.Random(f"{seed} {number}")
        self.key = SigningKey(self.chance.randbytes(32))
        self.citizen = self.world.founding["world"]["citizens"] + 1000 * number + self.chance.randrange(1000)
        self.signed = []
        self.open = {}  # actions without a fate, and when to send each again
        self.has_joined, self.is_playing = False, True

    def choose_node(self):
        self.node = self.chance.choice(self.world.nodes)

    def on_update(self, update):
        self.centre = update.surroundings and update.surroundings.centre
        self.has_joined |= bool(update.receipts.receipts)
        for action in list(self.open):
            if action.fate_in(self.tick, update.receipts.receipts):
                del self.open[action]

    def is_settled(self):
        return not self.open

    def present(self):
        return self.tick

    async def answer(self, reply):
        """The player stays at its node, which may be the follower, and takes only the join to another."""
        if isinstance(reply, protocol.Refusal) and reply.reason == "join_elsewhere":
            for action in list(self.open):
                await self.post(action, self.chance.choice(self.world.witnesses))

    async def play(self, tasks):
        while True:
            await asyncio.sleep(self.chance.uniform(0.1, 0.3))
            if self.tick is None:
                continue
            if not self.has_joined and not self.open:
                await self.send(self.sign(game.join(self.name)))
            elif self.has_joined and self.is_playing and len(self.open) < 24:
                await self.act(tasks)
            for action in [action for action, due in self.open.items() if due < time.time()][:4]:
                await self.send(action)

    def choose_verb(self):
        return game.any_verb(self.chance, self.world.founding["world"]["areas_per_side"])

    async def act(self, tasks):
        verb = self.choose_verb()
        manner = self.chance.choices(["plain", "twice", "rival", "hasty", "old copy", "forged"], [80, 5, 4, 5, 5, 1])[0]
        if manner == "old copy":
            tasks.create_task(self.post(self.chance.choice(self.signed[-200:])))
            return
        action = self.sign(verb, life=self.chance.randint(0, 4) if manner == "hasty" else 96, forged=manner == "forged")
        if manner == "twice":
            tasks.create_task(self.post(action))
        if manner == "rival":
            tasks.create_task(self.post(self.sign(game.say("a rival"), sequence=action.sequence)))
        await self.send(action)

    def sign(self, verb, life=96, sequence=None, forged=False):
        if sequence is None:
            sequence = self.signed[-1].sequence + 1 if self.signed else 0
        action = Action.sign(self.world.id, self.citizen, self.key, sequence, self.present() + life, verb)
        if forged:
            action = action._replace(signature=self.key.sign(b"something else").signature)
        elif life:
            self.open[action] = time.time() + 2
        self.signed.append(action)
        self.world.note("signed", client=self.name, action=action.encode().hex(), forged=forged)
        return action

    async def send(self, action):
        if action in self.open:
            self.open[action] = time.time() + 2
        if self.socket:
            self.has_submitted = True
            self.world.note("sent", node=self.node, action=action.id().hex())
            with suppress(*UNREACHABLE):
                await self.socket.send_bytes(protocol.submit(action))

    async def post(self, action, node=None):
        if node is None:
            node = self.chance.choice(self.world.nodes)
        self.world.note("sent", node=node, action=action.id().hex())
        await self.http.ask(node, "/v1/actions", action=action.id().hex(), json=action.json())


class Idler(Player):
    """Speaks, and then does nothing until it has rested for a while."""

    due = 0

    async def act(self, tasks):
        if self.tick >= self.due:
            self.due = self.tick + 360
            await self.send(self.sign(game.say("I shall rest")))


class Trader(Player):
    """Stands where a tree and some prey are in reach, and trades what it gets from them."""

    def __init__(self, http, number, seed):
        super().__init__(http, number, seed)
        self.fixtures, self.orders, self.trees, self.prey, self.home = {}, set(), [], [], bytes(2)

    def on_update(self, update):
        super().on_update(update)
        for deal in filter(None, (game.Deal.read(receipt.outcome) for receipt in update.receipts.receipts)):
            (self.orders.add if deal.tag == game.TRADED and deal.rest else self.orders.discard)(deal.order)
        for is_whole, scene in update.surroundings.scenes if update.surroundings else []:
            if is_whole:  # things never move
                self.fixtures |= {key: sight for key, sight in protocol.scene_entries(scene).items() if key & 128}
        if update.record and (record := update.record.record):
            self.home = game.area_of(record)
            self.trees, self.prey = game.in_reach(self.fixtures, game.Citizen.read(record).parts[0][1])

    def choose_verb(self):
        if self.trees and self.prey:
            return game.traders_verb(self.chance, self.trees, self.prey, sorted(self.orders))
        return game.travel(*self.home)


class Absentee(Player):
    """Leaves the stream again and again, and acts over HTTP meanwhile. Back at any node, it skips to the newest tick and recalls the gap."""

    def __init__(self, http, number, seed, absence_s):
        super().__init__(http, number, seed)
        self.absence_s, self.gaps, self.leaves_at, self.recalled_at = absence_s, [], 0, None

    async def follow(self):
        while True:
            self.skip_from, self.recalled_at = (self.tick or 0) + 1 + self.chance.choice([0, 0, 0, 3]), None
            await self.connect()
            self.choose_node()
            await asyncio.sleep(0.05)
            if self.wants_to_leave():
                returns_at = time.time() + self.chance.uniform(*self.absence_s)
                while self.is_playing and time.time() < returns_at:
                    await asyncio.sleep(0.1)
                self.leaves_at = float("inf")

    def wants_to_leave(self):
        return self.has_joined and self.is_playing and not self.gaps and time.time() > self.leaves_at

    def is_settled(self):
        return not self.open and not self.gaps

    def present(self):
        return self.world.newest

    def on_gap(self, first, last):
        self.gaps.append((first, last))

    async def answer(self, reply):
        await super().answer(reply)
        if isinstance(reply, Update):
            self.leaves_at = min(self.leaves_at, time.time() + 2)
        if isinstance(reply, Recalled) and self.recalled_at:
            (_, last), tick, self.recalled_at = self.gaps.pop(0), reply.certificate.header.tick, None
            self.open = {action: due for action, due in self.open.items()
                         if action.expiry > tick and not action.fate_in(tick, reply.receipts.receipts)}
            if tick < last:
                self.gaps.insert(0, (tick + 1, last))
        if self.gaps and not self.recalled_at and isinstance(reply, (protocol.Status, Update, Recalled)):
            self.recalled_at, self.has_submitted = time.time(), True
            self.world.note("recall", client=self.name, node=self.node, first=self.gaps[0][0], last=self.gaps[0][1])
            await self.socket.send_bytes(protocol.recall(*self.gaps[0]))
        if self.recalled_at and time.time() > self.recalled_at + SEARCH_PATIENCE_S:
            self.world.note("recall_given_up", client=self.name, node=self.node, began=self.recalled_at)
            return "leave"
        return "leave" if self.wants_to_leave() else None

    async def act(self, tasks):
        if self.chance.random() < 0.2:  # so that a gap has ticks with receipts and ticks without
            await super().act(tasks)

    async def send(self, action):
        await super().send(action)
        if not self.socket:
            await self.post(action)


class Flooder(Watcher):
    """Has many citizens, and spends the whole allowance of each on dear actions at one node, whatever it is told."""

    LIFE_TICKS = 5
    numbers = itertools.count()

    def __init__(self, http, node, citizen_count, seed):
        number = next(self.numbers)
        super().__init__(http, f"flooder {number}", node)
        self.chance = random.Random(f"{seed} {self.name}")
        self.key = SigningKey(self.chance.randbytes(32))
        first = common_slots_end(self.world) - 1000 * (number + 1)
        self.citizens = range(first, first + citizen_count)

    def sign(self, citizen, sequence, verb):
        action = Action.sign(self.world.id, citizen, self.key, sequence, self.world.newest + self.LIFE_TICKS, verb)
        self.world.note("signed", client=self.name, action=action.encode().hex(), forged=False)
        return action

    async def join(self, citizen, node):
        """One try. Returns whether the door let it in."""
        action = self.sign(citizen, 0, game.join(self.name))
        return await self.http.ask(node, "/v1/actions", action=action.id().hex(), json=action.json())

    async def join_all(self):
        async def join(citizen):
            node = self.node % len(self.world.witnesses)
            while not (await self.http.ask(node, f"/v1/entities/{citizen}") or {}).get("record"):
                await self.join(citizen, node)
                await asyncio.sleep(0.6)
        await asyncio.gather(*map(join, self.citizens))

    async def flood(self):
        for sequence in itertools.count(1):
            pause = asyncio.create_task(asyncio.sleep(self.world.founding["tick_ms"] / 4000))
            for citizen in self.citizens:
                if self.socket:
                    self.has_submitted = True
                    with suppress(*UNREACHABLE):
                        await self.socket.send_bytes(protocol.submit(self.sign(citizen, sequence, game.dear_verb(self.chance))))
            await pause


class Knocker:
    """Has a citizen for each door, and sends each of their actions once. A player's retries would hide a door that loses actions."""

    LIFE_TICKS, PATIENCE_S = 40, 30

    def __init__(self, world, seed):
        self.world, self.sequences = world, itertools.count(1)
        self.key = SigningKey(random.Random(f"{seed} knocker").randbytes(32))
        end = common_slots_end(world)
        self.citizens = range(end - len(world.nodes), end)

    def sign(self, citizen, sequence, verb):
        action = Action.sign(self.world.id, citizen, self.key, sequence, self.world.newest + self.LIFE_TICKS, verb)
        self.world.note("signed", client="knocker", action=action.encode().hex(), forged=False)
        return action

    async def post(self, http, node, action):
        return await http.ask(node, "/v1/actions", self.PATIENCE_S, action=action.id().hex(), json=action.json())


def common_slots_end(world):
    """Any door takes joins for the first quarter of the slots."""
    sizes = world.founding["world"]
    return sizes["citizens"] + (sizes["citizen_slots"] - sizes["citizens"]) // 4


async def explore(http, node, seed):
    """Reads all pages of a tick's actions, as often a new tick as any, and then a book."""
    chance, world = random.Random(f"{seed} explorer {node}"), http.world
    while True:
        tick, first = chance.randint(chance.choice([0, max(0, world.newest - 2)]), world.newest), 0
        while first <= protocol.LAST_ID and (page := await http.ask(node, f"/v1/ticks/{tick}/actions/{first}/{protocol.LAST_ID}")):
            first = max(first, page["through"]) + 1
        await http.ask(node, f"/v1/entities/{game.first_book(world.founding) + chance.choice([game.WOOD, game.HIDE])}")
        await asyncio.sleep(2)


async def probe(http, node, players, seed):
    """Asks one node about the present and the past. Hardest while it does not answer, to catch its first words."""
    chance = random.Random(f"{seed} probe {node}")
    while True:
        player = chance.choice(players)
        tick = chance.randint(0, http.world.newest)
        paths = ["/v1/ticks/newest", "/v1/status", f"/v1/entities/{player.citizen}",
                 chance.choice([f"/v1/ticks/{tick}", f"/v1/ticks/{tick}/receipts/{player.citizen}"])]
        if http.world.newcomers:
            paths.append("/v1/handovers")
        if player.signed:
            paths.append("/v1/fate/" + chance.choice(player.signed[-40:]).encode().hex())
        newest, *_ = await asyncio.gather(*(http.ask(node, path) for path in paths))
        await asyncio.sleep(0.4 if newest else 0.05)
