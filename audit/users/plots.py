"""What is done to the world. Each plot gets a running world, and should leave it well."""

import asyncio
import json
import re
import shutil
import signal
import subprocess
import sys
import time
from asyncio import sleep

import liar
import world as audit
from stage import ADMIN_PORT, HERE, Bot, Shell, Stage

PLOTS = {}
NEED_AN_HONEST_ADDRESS = ["no_false_alarm", "commands_succeed", "nothing_hangs", "gets_through", "clients_keep_up", "every_call_ends"]


def plot(witnesses=7, users=3, tick_work=None, own_clocks=False, newcomers=0, age_s=0, stage=Stage):
    def add(function):
        PLOTS[function.__name__] = function
        function.witnesses, function.users, function.tick_work, function.own_clocks, function.newcomers = witnesses, users, tick_work, own_clocks, newcomers
        function.age_s, function.stage = age_s, stage
        return function
    return add


class Nemesis:
    """Faults begin at random and overlap. Old and lost logs together are never more than may be faulty."""

    def __init__(self, stage):
        self.stage, self.chance, self.busy, self.forgetful, self.harmed_users = stage, stage.chance, set(), set(), set()
        self.wrong_clocks = set()

    def span(self, low, high):
        return low * (min(high, self.longest) / low) ** self.chance.random()

    def take(self, most, leader=None):
        free = [node for node in self.stage.nodes if node not in self.busy]
        nodes = self.chance.sample(free, min(len(free), self.chance.randint(1, most)))
        if leader in free and leader not in nodes and nodes and self.chance.random() < 0.4:
            nodes[0] = leader
        self.busy.update(nodes)
        return nodes

    async def kill(self, *nodes, gently=False):
        await self.stage.kill(*nodes, gently=gently)
        self.stage.reboot(*(node for node in nodes if self.chance.random() < 0.4))

    async def restart(self, leader):
        nodes, down, gently = self.take(2, leader), self.span(0.05, 25), self.chance.random() < 0.15
        await self.kill(*nodes, gently=gently)
        await sleep(down)
        self.stage.start(*nodes)
        self.busy.difference_update(nodes)

    async def kill_all(self, _):
        nodes = [node for node in self.stage.nodes if node not in self.busy]
        self.busy.update(nodes)
        await self.kill(*nodes)
        for node in self.chance.sample(nodes, len(nodes)):
            await sleep(self.span(0.01, 3))
            self.stage.start(node)
            self.busy.discard(node)

    async def pause(self, leader):
        self.stage.pause(*(nodes := self.take(2, leader)))
        await sleep(self.span(2, 90))
        self.stage.resume(*nodes)
        self.busy.difference_update(nodes)

    async def partition(self, _):
        side = self.chance.sample(self.stage.nodes, self.chance.choice([1, 1, 2, 2, len(self.stage.nodes) // 2]))
        cut = self.stage.cut(side, one_way=self.chance.random() < 0.25, reset=self.chance.random() < 0.3)
        await sleep(self.span(1, 45))
        self.stage.mend(cut)

    async def lose_packets(self, _):
        if not self.stage.heavy_losses.get(node := self.chance.choice(self.stage.nodes)):
            self.stage.lose_packets(node, self.chance.choice([0.05, 0.15, 0.3, 0.6]))
            await sleep(self.span(2, 45))
            self.stage.lose_packets(node, 0)

    async def back_up(self, _):
        await self.stage.back_up(*(nodes := self.take(2)))
        self.busy.difference_update(nodes)

    async def bad_disk(self, leader):
        for node in self.take(1, leader):
            if node == self.stage.follower or len(self.forgetful | {node}) <= self.stage.spare:
                self.forgetful |= {node} - {self.stage.follower}
                await self.kill(node)
                folders = self.chance.choice([("log", "state", "archive")] * 4 + [("log",), ("state",), ("state", "archive")])
                self.chance.choice([self.stage.wipe, self.stage.roll_back, self.stage.roll_back])(node, folders)
                await sleep(self.span(0.05, 10))
                self.stage.start(node)
            self.busy.discard(node)

    async def damage(self, leader):
        for node in self.take(1, leader):
            if node == self.stage.follower or len(self.forgetful | {node}) <= self.stage.spare:
                self.forgetful |= {node} - {self.stage.follower}
                await self.kill(node)
                self.stage.damage(node, self.chance.choice([audit.rot, audit.tear]), self.chance)
                self.stage.start(node)
            self.busy.discard(node)

    async def fail_writes(self, leader):
        for node in (nodes := self.take(3, leader)):
            self.stage.limit_files(node, 0)
        await sleep(self.span(0.3, 20))
        for node in nodes:
            self.stage.limit_files(node)
        self.busy.difference_update(nodes)

    async def fail_syncs(self, leader):
        nodes, seconds = self.take(3, leader), self.span(0.3, 10)
        await asyncio.gather(*(self.stage.fail_syncs(node, seconds) for node in nodes))
        self.busy.difference_update(nodes)

    async def step_clock(self, _):
        if (node := self.chance.choice(self.stage.nodes)) not in self.wrong_clocks and len(self.wrong_clocks) < self.stage.spare:
            self.wrong_clocks.add(node)
            self.stage.set_clocks([node], self.chance.choice([-3600, -60, -3, 3, 60, 3600]))
            await sleep(self.span(2, 30))
            self.stage.set_clocks([node], 0)
            self.wrong_clocks.discard(node)

    async def harm_user(self, _):
        if (user := self.chance.choice(list(self.stage.users.values()))) in self.harmed_users:
            return
        if self.chance.random() < 0.5:
            return user.signal("kill", signal.SIGKILL)
        self.harmed_users.add(user)
        user.signal("pause", signal.SIGSTOP)
        await sleep(self.span(2, 90))
        user.signal("resume", signal.SIGCONT)
        self.harmed_users.discard(user)

    async def storm(self, seconds, gap, longest=90):
        self.longest = longest
        faults = {self.restart: 4, self.kill_all: 0.7, self.pause: 3, self.partition: 3, self.back_up: 1.5, self.bad_disk: 4, self.harm_user: 8}
        if self.stage.own_clocks:
            faults |= {self.damage: 3, self.fail_writes: 4, self.fail_syncs: 3, self.step_clock: 3}
        if self.stage.loss:
            faults |= {self.lose_packets: 3}
        async with asyncio.TaskGroup() as tasks:
            end, leader = time.time() + seconds, await self.stage.leader()
            while time.time() < end:
                tasks.create_task(self.chance.choices(list(faults), faults.values())[0](leader))
                await sleep(self.chance.expovariate(1 / gap))

    async def recover(self, after):
        """Once all sign again, no log is old or lost any more."""
        if is_well := await self.stage.recover_with_help(after, patience=90):
            self.forgetful.clear()
            self.stage.forgetful.clear()
        return is_well


async def storms(stage, minutes):
    nemesis, end = Nemesis(stage), time.time() + 60 * minutes
    await stage.back_up(*stage.nodes)
    while time.time() < end:
        await nemesis.storm(30, gap=stage.chance.choice([1, 2, 4]))
        if not await nemesis.recover("a storm"):
            return
        await sleep(8)


@plot()
async def nemesis(stage, minutes):
    """Storms of random faults that overlap, on 7 witnesses, a follower and the users."""
    await storms(stage, minutes)


@plot(witnesses=4)
async def nemesis4(stage, minutes):
    """The same on 4 witnesses."""
    await storms(stage, minutes)


@plot(users=2, own_clocks=True)
async def nemesis_machines(stage, minutes):
    """The storms on 7 witnesses, also with damaged files, writes and syncs that fail, and clocks that jump."""
    await storms(stage, minutes)


async def storms_until(stage: Stage, nemesis: Nemesis, switch: int) -> bool:
    """The last falls on the switch. Returns whether the world recovered from all."""
    while stage.due() < switch + 32:
        if (left := (switch - stage.due()) * 0.6) < 70:
            await sleep(left - 15)
        await nemesis.storm(30, gap=stage.chance.choice([1, 2, 4]), longest=25)
        if not await nemesis.recover(f"a storm, {stage.due() - switch:+} ticks from a switch"):
            return False
    return True


async def storms_at_switches(stage, count):
    nemesis = Nemesis(stage)
    await stage.back_up(*stage.nodes)
    for leaver in range(1, 1 + count):
        successor = await stage.hand_over(leaver, follow=0)
        await stage.back_up(successor)
        if not await storms_until(stage, nemesis, stage.first_ticks[successor]):
            return
        await stage.see_off(leaver, successor)
        await sleep(5)


@plot(users=2, newcomers=4)
async def nemesis_seats(stage, _):
    """The storms, while four of seven seats change hands, one after the other. One storm falls on each switch."""
    await storms_at_switches(stage, 4)


@plot(witnesses=4, users=2, newcomers=3)
async def nemesis4_seats(stage, _):
    """The same with three of four."""
    await storms_at_switches(stage, 3)


@plot(witnesses=4)
async def calm(stage, _):
    """No fault, as a control."""
    await sleep(20)


async def left_behind(stage, node):
    """What users are told by a node that lacks their last few seconds. Every user has been given its address first."""
    ada, bob = Shell(stage, "cli-ada"), Shell(stage, "cli-bob")
    first = [stage.url(it) for it in sorted(stage.nodes, key=lambda it: it != node)]
    good = first[1:]
    await ada.join(at=first)
    await sleep(1)
    cut = stage.cut([node])
    await sleep(5)
    _, action, _ = await ada.command("act", "deposit", 30, "coin", "--sign-only", at=good)
    (stage.folder / "action.json").write_text(json.dumps(action))
    await stage.get(stage.witnesses[-1], "/v1/actions", json=action)
    await bob.join(at=good)
    await sleep(5)
    _, fate, _ = await ada.command("look", "fate", "action.json", at=good)
    assert fate["fate"] == "applied"

    for urls, how in ((None, "with the file's own addresses"), (first, "with that node named first")):
        answers = [(await ada.command("look", "me", at=urls))[1] for _ in range(10)]
        old = [it for it in answers if it and it["tick"] < fate["tick"]]
        stage.expect("P10 P31", not old, f"`look me` {how}, after a deposit of all 30 coins in tick {fate['tick']}: {len(old)} of 10 show the bag of an earlier tick {[(it['tick'], it['record']['citizen']['bag']) for it in old[:1]]}")
    _, answer, _ = await ada.command("look", "fate", "action.json", at=first)
    stage.expect("P20 P60", answer and answer["fate"] == "applied", f"`look fate` of that deposit says {answer and answer['fate']}")
    code, answer, words = await bob.command("look", "me", at=first)
    stage.expect("P20 P31", answer and answer["record"], f"`look me` of a citizen whose join was confirmed: exit {code}, {str(answer)[:100]} {words}")
    _, action, _ = await bob.command("act", "say", "hello", "--sign-only", at=good)
    refusal = await stage.get(node, "/v1/actions", json=action)
    stage.expect("P59", refusal.get("error") in (None, "not_ready", "busy"), f"that citizen's action is answered with {refusal}")
    await stage.get(stage.witnesses[-1], "/v1/actions", json=action)
    await sleep(2)
    for user, words in ((bob, ("say", "CALL")), (ada, ("say", "CALL"))):
        for urls in (first, first[:1]):
            code, answer, error = await user.command("act", *words, at=urls, kill_after=40)
            ending = "no end in 40 s" if code < 0 else f"exit {code}"
            stage.expect("P28 P29 P30", code == 0, f"`act {words[0]}` as {user.name}, given {len(urls)} of the addresses: {ending}, {answer and answer.get('fate')} {error}")
    for name in ("py-back", "ts-back"):
        await (user := Shell(stage, f"cli-{name}")).join(at=good)
        shutil.copy(stage.folder / f"{user.name}.json", stage.folder / f"{name}.saved")
        stage.add(Bot(stage, name, [node]))
    await sleep(15)
    stage.mend(cut)
    await stage.recover("the cut")


@plot(witnesses=4, users=2)
async def cut_off_witness(stage, _):
    """One witness is cut off from the others, and its players still reach it."""
    await left_behind(stage, 0)


@plot(witnesses=4, users=2)
async def cut_off_follower(stage, _):
    """The same for the follower."""
    await left_behind(stage, stage.follower)


@plot(witnesses=4, users=2)
async def long_pauses(stage, _):
    """A witness and the follower sleep for 20, 60 and 90 s."""
    for node, seconds in enumerate((20, 60, 90)):
        stage.pause(node, stage.follower)
        await sleep(seconds)
        stage.resume(node, stage.follower)
        await stage.recover(f"a pause of {seconds} s")
        await sleep(5)


@plot(witnesses=4, users=2)
async def long_halts(stage, _):
    """Halts of 20, 80 and 170 s, in each of which some users are killed and others asleep."""
    for seconds in (20, 80, 170):
        await stage.kill(*(down := stage.chance.sample(stage.witnesses, 2)))
        for name in ("py0", "ts0", "ts-every"):
            stage.users[name].signal("pause", signal.SIGSTOP)
        await sleep(seconds / 2)
        for name in ("py1", "ts1", "cli1"):
            stage.users[name].signal("kill", signal.SIGKILL)
        await sleep(seconds / 2)
        stage.start(*down)
        await stage.recover(f"a halt of {seconds} s")
        await sleep(10)
        for name in ("py0", "ts0", "ts-every"):
            stage.users[name].signal("resume", signal.SIGCONT)
        await sleep(25)


@plot(witnesses=4, users=2)
async def one_old_disk(stage, _):
    """A witness and the follower return on old disks: cut off, beside a witness that is as far behind, and in a halt."""
    for round in range(4):
        await stage.back_up(0, stage.follower)
        if round == 1:
            cut = stage.cut([1, stage.follower])
        if round == 3:
            await stage.kill(1)
        await sleep(10)
        await stage.kill(0, stage.follower, *([2, 3] if round > 1 else []))
        stage.roll_back(0)
        stage.roll_back(stage.follower)
        side = stage.cut([0, stage.follower, *([1] if round else [])])
        if round == 1:
            stage.mend(cut)
        stage.start(0, stage.follower, *([1] if round == 3 else []))
        await sleep(12)
        stage.mend(side)
        stage.start(*([2, 3] if round > 1 else []))
        await stage.recover(f"old disks, round {round}")
        await sleep(5)


@plot(users=2)
async def three_wiped(stage, _):
    """Three of seven lose their disks at once. The world must go on; if it does not, the operators reopen it."""
    await stage.kill(0, 1, 2)
    for node in (0, 1, 2):
        stage.wipe(node)
    stage.start(0, 1, 2)
    if not await stage.recover("three of seven were wiped, with all seven running and connected", patience=40):
        phases = [await stage.phase(node) for node in (0, 1, 2)]
        _, words = await stage.command(4, "status")
        stage.expect("P75", phases == ["forgot"] * 3 and "reopen" in words, f"they say {phases}, and another's `status` speaks of reopening")
        await stage.reopen(stage.witnesses)
        await stage.recover("a reopening")
    await sleep(15)


@plot(witnesses=4, users=1)
async def all_but_one_wiped(stage, _):
    """Three of four lose their disks. The fourth and the follower still have all of history. The operators reopen."""
    await stage.kill(0, 1, 2)
    for node in (0, 1, 2):
        stage.wipe(node)
    stage.start(0, 1, 2)
    await sleep(15)
    await stage.reopen(stage.witnesses)
    await stage.recover("three of four were wiped, and all reopened", patience=60)


@plot(witnesses=4, users=2, own_clocks=True)
async def clocks_ahead(stage, _):
    """A quorum's clocks jump ahead by 10 s and by 90 s, stay so for 25 s, and are set right."""
    for seconds in (10, 90):
        stage.set_clocks([0, 1, 2], seconds)
        await sleep(25)
        stage.set_clocks([0, 1, 2], 0)
        await sleep(2)
        ticks = [(await stage.get(0, "/v1/status"))["newest"]]
        await sleep(5)
        ticks.append((await stage.get(0, "/v1/status"))["newest"])
        stage.expect("P26", ticks[1] > ticks[0], f"with all clocks right again, the world went from tick {ticks[0]} to {ticks[1]} in 5 s, and tick {stage.due()} is due")
        await sleep(seconds)
        await stage.recover(f"clocks were {seconds} s ahead")
        await sleep(15)


@plot(witnesses=4, users=2, own_clocks=True)
async def all_clocks_ahead(stage, _):
    """Every node's clock jumps ahead by 30 s, stays so for 10 s, and is set right."""
    stage.set_clocks(stage.nodes, 30)
    await sleep(10)
    stage.set_clocks(stage.nodes, 0)
    await sleep(2)
    ticks = [(await stage.get(0, "/ready", ADMIN_PORT))["tick"]]
    await sleep(5)
    ticks.append((await stage.get(0, "/ready", ADMIN_PORT))["tick"])
    stage.expect("P26", ticks[1] > ticks[0], f"with all clocks right again, the world went from tick {ticks[0]} to {ticks[1]} in 5 s, and tick {stage.due()} is due")
    await sleep(30)
    await stage.recover("all clocks were ahead")
    await sleep(15)


@plot(witnesses=4, users=0)
async def users_clocks(stage, _):
    """No fault of any node. The users' own clocks are wrong by 5, 30 or 120 s, either way."""
    for error in (5, -5, 30, -30, 120, -120):
        for kind, name in ((Bot, "py"), (Bot, "ts"), (Shell, "cli")):
            stage.add(kind(stage, f"{name}{error:+}", clock_error_s=error))
    await sleep(150)


@plot(witnesses=4, users=2, newcomers=1)
async def successor_wiped(stage, _):
    """A seat changes hands as in "A yearly rotation", under the shipped clients. The leaver goes. Later the successor loses its disk."""
    leaver = 3
    await stage.see_off(leaver, successor := await stage.hand_over(leaver, follow=leaver))
    await stage.recover("the hand-over")
    await sleep(25)
    await stage.kill(successor)
    stage.wipe(successor)
    stage.start(successor)
    if not await stage.recover("the successor was wiped, with three of the four witnesses in its addresses.txt alive", patience=45):
        print("  its log:", *(line for line in (stage.home(successor) / "output.log").read_text().splitlines() if "ERROR" in line), flush=True)
        await stage.kill(successor)
        stage.start(successor, more=[f"--follow={stage.url(0)}"])
        await stage.recover("its operator named a living witness under `follow`", patience=45)
    await sleep(10)


@plot(witnesses=4, users=0)
async def key_files(stage, _):
    """`join`, `grant` and `replace-key` are cut short, repeated, or meet a halt or a stale witness. The file must still control the citizen."""
    stage.note("not judged", checks=["commands_succeed", "commands_never_go_back", "cut_off_nodes_are_current"])
    count = 0

    async def newcomer():
        nonlocal count
        await (user := Shell(stage, f"cli-key{(count := count + 1)}")).join()
        return user

    async def still_controls(user, after, at=None):
        for _ in range(2):
            code, _, words = await user.command("act", "say", "CALL", at=at, kill_after=30)
            if code == 0:
                break
        stage.expect("P33", code == 0, f"{user.name} acts after {after}" + (f": exit {code}, {words}" if code else ""))
        if code:
            code, _, _ = await user.command("act", "say", "CALL", at=at, file=f"{user.name}.json.next", kill_after=30)
            stage.expect("P25", code == 0, f"{user.name} acts with the file {user.name}.json.next, which no message has named as the way out")

    user = await newcomer()
    await user.join()
    await still_controls(user, "a second `join` with the same file")
    await user.command("act", "grant", f"{user.name}.json")
    await user.command("act", "replace-key")
    await still_controls(user, "`grant` into its own file, and `replace-key`")
    shutil.copy(stage.folder / f"{user.name}.json", stage.folder / "old.json")
    await user.command("act", "replace-key")
    code, _, words = await user.command("act", "say", "CALL", file="old.json", kill_after=30)
    stage.expect("P33", code == 1, f"the old key is dead: exit {code}, {words}")
    code, _, words = await user.command("look", "tick", "--world", "00" * 32, file="none.json", at=user.urls())
    stage.expect("P34", code == 1, f"another world id is refused: exit {code}, {words[:100]}")
    modes = {oct(path.stat().st_mode & 0o777) for path in (stage.folder / f"{user.name}.json", stage.home(0) / "witness.key")}
    stage.expect("P91", modes == {"0o600"}, f"key files have the modes {modes}")

    async def cut_short(number):
        user, delay = await newcomer(), stage.chance.uniform(0.02, 0.9)
        await user.command("act", "replace-key", kill_after=delay, by=stage.chance.choice([signal.SIGKILL, signal.SIGINT]))
        if number % 2:
            await user.command("act", "replace-key", kill_after=30)
        await sleep(1.5)
        await still_controls(user, f"`replace-key` was cut short at {delay:.2f} s" + (" and given again at once" if number % 2 else ""))
    for batch in range(6):
        await asyncio.gather(*map(cut_short, range(4)))

    async def join_cut_short(number):
        user, delay = Shell(stage, f"cli-join{number}"), stage.chance.uniform(0.02, 0.9)
        await user.join(kill_after=delay)
        await sleep(1.5)
        await user.join(kill_after=30)
        await still_controls(user, f"`join` was cut short at {delay:.2f} s and given again")
    await asyncio.gather(*map(join_cut_short, range(8)))

    users = [await newcomer() for _ in range(12)]
    again = [("act", "replace-key"), ("act", "say", "CALL"), ("look", "me")]
    first = asyncio.gather(*(user.command("act", "replace-key", kill_after=3, by=signal.SIGINT) for user in users))
    await sleep(0.35)
    stage.pause(0, 1)
    await first
    await asyncio.gather(*(user.command(*again[number % 3], kill_after=4, by=signal.SIGINT) for number, user in enumerate(users)))
    stage.resume(0, 1)
    await stage.recover("a halt")
    await sleep(3)
    await asyncio.gather(*(still_controls(user, f"Ctrl-C of `replace-key` in a halt, and then of `{' '.join(again[number % 3][:2])}`") for number, user in enumerate(users)))

    users, good = [await newcomer() for _ in range(9)], [stage.url(node) for node in (1, 2, 3)]
    await sleep(1)
    cut = stage.cut([0])
    await sleep(3)

    async def meets_a_stale_witness(number, user):
        await user.command("act", "replace-key", at=good, kill_after=0.3 + 0.1 * (number // 3), by=signal.SIGINT)
        await sleep(2)
        await user.command(*again[number % 3], at=[stage.url(0)], kill_after=8, by=signal.SIGINT)
        await still_controls(user, f"Ctrl-C of `replace-key`, and `{' '.join(again[number % 3][:2])}` at a witness that is cut off", at=good)
    await asyncio.gather(*(meets_a_stale_witness(*it) for it in enumerate(users)))
    stage.mend(cut)
    await stage.recover("the cut")

    secrets = [json.loads(path.read_text())["secret"] for path in stage.folder.glob("cli-*.json")]
    secrets += [word for node in stage.witnesses for word in re.findall("[0-9a-f]{64}", (stage.home(node) / "witness.key").read_text())]
    public = "".join(path.read_text() for path in [*stage.folder.glob("w*/output.log"), *stage.folder.glob("record/*.jsonl")])
    public += "".join([await (await stage.session.get(stage.url(0, ADMIN_PORT) + path)).text() for path in ("/metrics", "/status")])
    stage.expect("P91", not any(secret in public for secret in secrets), f"none of {len(secrets)} secrets is in a log, an answer or the metrics")


@plot(witnesses=4, users=0)
async def two_commands_at_once(stage, _):
    """The same `act` is given twice at once, as from two terminals or by `xargs -P`."""
    await (user := Shell(stage, "cli-ada")).join()
    answers = await asyncio.gather(*(user.command("act", "deposit", 5, "coin") for _ in range(2)))
    await sleep(2)
    _, me, _ = await user.command("look", "me")
    coins, successes = me["record"]["citizen"]["bag"]["coin"], sum(code == 0 for code, _, _ in answers)
    stage.expect("P7 P27", coins == 30 - 5 * successes, f"{successes} deposits of 5 coins were confirmed, and the bag went from 30 to {coins}")


def begin_flood(stage, nodes, processes=4):
    """Returns the first of its 50 ticks."""
    first_tick = stage.due() + 80
    stage.helpers += [subprocess.Popen([sys.executable, HERE / "flood.py", stage.home(0) / "founding.json", str(number), str(first_tick), *map(stage.host, nodes)]) for number in range(processes)]
    return first_tick


async def flooded(stage, slow):
    await stage.kill(down := await stage.leader())
    first_tick = begin_flood(stage, up := [node for node in stage.witnesses if node != down])
    while stage.due() < first_tick + 58:
        for number, seconds in ((signal.SIGSTOP, 0.035), (signal.SIGCONT, 0.005)):
            slow and stage.processes[up[0]].send_signal(number)
            await sleep(seconds)
    stage.start(down)
    await stage.recover("the flood")
    await sleep(10)


@plot(witnesses=4, users=2, tick_work=52000)
async def flood(stage, _):
    """One of four is down, and 5,200 citizens suddenly send twice the cap for 30 s. The cap is the guide's for two cores a witness."""
    await flooded(stage, slow=False)


@plot(witnesses=4, users=2, tick_work=52000)
async def flood_and_slow(stage, _):
    """The same, and one of the three runs for only 5 ms in every 40."""
    await flooded(stage, slow=True)


@plot(witnesses=4, users=0)
async def liars(stage, _):
    """Every address that the users know is a proxy which falsifies a part of what it passes on. Only what they show is judged."""
    stage.note("not judged", checks=[*NEED_AN_HONEST_ADDRESS, "commands_never_go_back", "lookups_never_go_back"])
    stage.liars = await liar.serve(stage)
    stage.add_users(2)
    for _ in range(8):
        await sleep(20)
        for user in stage.users.values():
            user.signal("kill", signal.SIGKILL)


@plot(witnesses=4, users=1, own_clocks=True)
async def old_disk_and_old_clock(stage, _):
    """A witness and the follower return on old disks with clocks a minute behind, as a machine that is restored from an image may."""
    for is_cut_off in (True, False):
        await stage.back_up(0, stage.follower)
        await sleep(20)
        await stage.kill(0, stage.follower)
        stage.roll_back(0)
        stage.roll_back(stage.follower)
        stage.set_clocks([0, stage.follower], -60)
        stage.cut([0, stage.follower] if is_cut_off else [])
        stage.start(0, stage.follower)
        await sleep(10)
        stage.heal()
        stage.set_clocks([0, stage.follower], 0)
        await stage.recover("old disks and old clocks")


@plot(witnesses=4, users=1)
async def false_history(stage, _):
    """`replay` and `verify` are given a stopped witness's log: whole, with a byte changed, and with a hole."""
    await sleep(15)
    tick = await stage.get(0, "/v1/ticks/20")
    await stage.kill(0, gently=True)
    for harm in ("no change", "a changed byte", "a hole"):
        shutil.rmtree(copy := stage.folder / "copy", ignore_errors=True)
        shutil.copytree(stage.home(0) / "data/log", copy)
        mark = bytes.fromhex(tick["header"]["inputs"])
        for path in (it for it in copy.rglob("*") if it.is_file() and "history" in str(it.relative_to(copy))):
            if (at := (data := bytearray(path.read_bytes())).find(mark)) > 0 and harm != "no change":
                data[at + 300:at + (301 if harm != "a hole" else 3000)] = b"\xff" if harm != "a hole" else bytes(2700)
                path.write_bytes(data)
        code, words = await stage.command(0, "replay", f"--from={copy}", "--work", stage.folder / "replayed")
        shutil.rmtree(stage.folder / "replayed", ignore_errors=True)
        stage.expect("P89", (code == 0) == (harm == "no change"), f"`replay` of a log with {harm}: exit {code}, {words.strip()[-160:]!r}")
    for harm, changed in (("no change", tick), ("another root", tick | {"header": tick["header"] | {"entities": "11" * 32}}), ("other signers", tick | {"signers": "03"}),
                          ("another state_hash beside a true header", tick | {"state_hash": "11" * 32})):
        (stage.folder / "tick.json").write_text(json.dumps(changed))
        code, words = await stage.command(0, "verify", "../tick.json")
        stage.expect("P88", code == 0 if harm == "no change" else code != 0 or "state_hash" in harm and "1111" not in words, f"`verify` of a tick with {harm}: exit {code}, {words.strip()[-160:]!r}")
    stage.start(0)
    await stage.recover("a stop")


@plot(witnesses=4, users=1, newcomers=1)
async def leaver_returns_late(stage, _):
    """The leaver is down from before the switch until 50 ticks after it, and then starts on its own disk."""
    successor = await stage.hand_over(leaver := 3, follow=0)
    await sleep(0.6 * (stage.first_ticks[successor] - 10 - stage.due()))
    await stage.kill(leaver)
    await sleep(0.6 * 60)
    stage.start(leaver)
    await stage.see_off(leaver, successor, patience=60)


@plot(witnesses=4, users=2)
async def paused_users(stage, _):
    """No fault of any node. The bots sleep for 13 s at a time, with actions on their way."""
    for _ in range(5):
        for fault, number, seconds in (("pause", signal.SIGSTOP, 13), ("resume", signal.SIGCONT, 4)):
            for user in stage.users.values():
                user.signal(fault, number)
            await sleep(seconds)


@plot(users=1, newcomers=2)
async def down_across_switches(stage, _):
    """The successor is down from before its switch until 50 ticks after it. A witness that stays, and the follower, miss that switch and all of the next."""
    successor = await stage.hand_over(1, follow=0)
    await sleep(0.6 * (stage.first_ticks[successor] - 10 - stage.due()))
    await stage.kill(successor, *(away := [6, stage.follower]))
    stage.nodes = [node for node in stage.nodes if node not in away]
    await sleep(0.6 * 60)
    await stage.see_off(1, successor)
    stage.start(successor)
    await stage.recover("the successor's late return")
    await stage.see_off(2, await stage.hand_over(2, follow=0))
    await sleep(25)
    stage.nodes += away
    stage.start(*away)
    await stage.recover("a return after two switches")


@plot(witnesses=4, users=2)
async def bots_catch_up(stage, _):
    """The bots sleep while their waiting actions apply and all nodes restart, so they get those ticks from history."""
    for _ in range(3):
        stage.pause(0, 1)
        await sleep(4)
        for user in stage.users.values():
            user.signal("pause", signal.SIGSTOP)
        stage.resume(0, 1)
        await sleep(3)
        await stage.kill(*stage.nodes)
        stage.start(*stage.nodes)
        await stage.recover("a restart")
        for user in stage.users.values():
            user.signal("resume", signal.SIGCONT)
        await sleep(8)


async def host_page(stage):
    await asyncio.to_thread(subprocess.run, ["npm", "run", "--silent", "build"], cwd="web", check=True)
    site = shutil.copytree("web/dist", stage.folder / "site")
    (site / "world.json").write_text(json.dumps({"world": stage.id.hex(), "witnesses": [stage.url(node) for node in stage.witnesses]}))
    stage.helpers.append(subprocess.Popen([sys.executable, "-m", "http.server", "-b", stage.host(0), "21605"], cwd=site, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL))
    await sleep(1)
    return stage.url(0, 21605)


@plot(witnesses=4, users=0)
async def page(stage, _):
    """The page in Chromium, hosted apart. Its witness is killed, paused and cut off, and the world halts."""
    browser, views = await asyncio.create_subprocess_exec("node", HERE / "page.mjs", await host_page(stage), cwd="web", stdout=subprocess.PIPE), []

    async def read():
        async for line in browser.stdout:
            views.append(json.loads(line))
    stage.tasks.append(asyncio.create_task(read()))
    try:
        await sleep(10)
        for fault in ("killed", "paused", "cut off"):
            node = next(node for node in stage.witnesses if stage.host(node) == views[-1]["via"])
            await stage.kill(node) if fault == "killed" else stage.pause(node) if fault == "paused" else stage.cut([node])
            await sleep(10)
            stage.expect("P36", views[-1]["health"] == "Live" and views[-1]["tick"] >= stage.due() - 3, f"10 s after its witness was {fault}, at tick {stage.due()}, the page shows {views[-1]}")
            stage.start(node) if fault == "killed" else stage.resume(node) if fault == "paused" else stage.heal()
            await stage.recover(f"a witness was {fault}")
        await stage.kill(0, 1)
        await sleep(20)
        stage.expect("P36", "quorum" in views[-1]["health"].lower(), f"in a halt the page shows {views[-1]}")
        stage.start(0, 1)
        await stage.recover("a halt")
        await sleep(6)
        stage.expect("P36", views[-1]["health"] == "Live", f"after it the page shows {views[-1]}")
    finally:
        browser.terminate()
    ticks, confirmed = [view["tick"] for view in views if view.get("tick")], {tick for view in views for tick in view["confirmed"]}
    stage.expect("P10 P36", ticks == sorted(ticks), f"the page's tick never fell in {len(ticks)} views")
    false = [tick for tick in confirmed if not (await stage.get(0, f"/v1/ticks/{tick}/actions/0/16777215"))["actions"]]
    stage.expect("P9 P36", confirmed and not false, f"of {len(confirmed)} ticks in which the page confirmed an action, these have none: {false}")
