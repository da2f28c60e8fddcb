"""A world of real processes, its users, and the faults. Operators type the marked blocks of the guides in docs/."""

import asyncio
import itertools
import json
import os
import random
import re
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import aiohttp
import protocol
import wire
import world as audit
from relays import Relay

PEER_PORT, PUBLIC_PORT, ADMIN_PORT = audit.PEER_PORT, audit.PUBLIC_PORT, audit.ADMIN_PORT = 21600, 21601, 21602
audit.FIRST_RELAY_PORT, audit.NOMINATED_PORT, FOLLOWED_PORT = 21700, 21604, 21603
HERE = Path(__file__).resolve().parent
PAGES = "operating founding seats growing keys followers changing-rules maintenance troubleshooting".split()
GUIDE = "".join(Path(f"docs/{page}.md").read_text() for page in PAGES)
UNREACHABLE = (aiohttp.ClientError, OSError, TimeoutError)
FIRST_START_S = 600  # for so long after the first tick, an endorsement vouches for the log


def idle_s():
    """How long the cores that this run may use have been idle, on average."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in cores) / os.sysconf("SC_CLK_TCK") / len(cores)


def own_home(folder):
    """The commands remember the newest tick there. In a shared one, what one user saw would shield all the others."""
    folder.mkdir(parents=True, exist_ok=True)
    return {"HOME": str(folder), "XDG_STATE_HOME": str(folder / ".local/state")}


def named_in(status, phase):
    """The nodes that `hollowmere status` names as waiting in that phase."""
    reason = {"unsure": "their logs from backups", "forgot": "from voting"}[phase]
    return {int(node) for names in re.findall(rf"(?m)^halted .*{reason}: (.*)", status) for node in re.findall(r"\bw(\d+)\b", names)}


def strace(fault, files=()):
    return ["strace", "-fqq", "-o/dev/null", f"--trace={fault.split(':')[0]}", f"--inject={fault}", *(f"-P{file}" for file in files)]


class Stage(audit.World):
    founding_patience = 90

    def __init__(self, binary, folder, witness_count, seed):
        super().__init__(binary, folder, witness_count)
        (folder / "record").mkdir(parents=True)
        self.out = open(folder / "record/stage.jsonl", "a", buffering=1)
        self.chance, self.numbers = random.Random(seed), itertools.count()
        self.cuts, self.users, self.helpers, self.tasks, self.own_clocks = {}, {}, [], [], False
        self.spare, self.liars, self.first_ticks, self.forgetful = (witness_count - 1) // 3, None, {}, set()
        self.sources, self.mounts, self.leavers, self.delay_s = None, [], {}, 0
        self.flags, self.doors, self.removed_at = {}, None, {}  # for each start of a node; the nodes that users know; a removed node's first tick without a seat
        self.loss, self.heavy_losses, self.datagrams, self.on_the_way = 0, {}, Counter(), deque()
        self.shared, self.memory = folder / "shared", Path(tempfile.mkdtemp(prefix="audit-", dir="/dev/shm"))
        self.shared.mkdir()
        (folder / "bin").mkdir()
        (folder / "bin/hollowmere").symlink_to(binary)
        self.add_links(self.follower, self.witnesses)

    def note(self, kind, **fields):
        self.out.write(json.dumps({"kind": kind, "at": time.time(), **fields}) + "\n")

    def url(self, node, port=PUBLIC_PORT):
        return super().url(node, port)

    async def open(self, tick_work, newcomers, age_s):
        self.session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(local_addr=("127.250.0.2", 0) if self.loss else None))
        await self.found(tick_work, age_s)
        for witness in self.witnesses:
            await self.relay_public_port(self.follower, witness, has_udp=bool(self.loss))
        self.start(*self.nodes)
        self.helpers.append(subprocess.Popen([sys.executable, HERE / "probe.py", self.folder, self.id.hex(), *map(self.host, range(len(self.nodes) + (1 + newcomers if newcomers else 0)))]))
        self.tasks.append(asyncio.create_task(self.watch_processes()))
        if age_s > FIRST_START_S:
            await asyncio.gather(*map(self.vouch_for_a_late_start, self.witnesses))
        await self.recover("the founding", self.founding_patience)

    async def vouch_for_a_late_start(self, node: int) -> None:
        async with asyncio.timeout(60):
            while not (await self.get(node, "/ready", ADMIN_PORT)).get("tick"):
                if await self.phase(node) == "unsure":
                    await self.step(node, "vouch")
                await asyncio.sleep(0.3)

    async def shut(self):
        for task in self.tasks:
            task.cancel()
        for process in [*self.helpers, *(user.process for user in self.users.values())]:
            with suppress(ProcessLookupError, AttributeError):
                process.kill()
        self.close()
        for mount in self.mounts:
            await asyncio.to_thread(subprocess.run, ["umount", "--lazy", mount])
        shutil.rmtree(self.memory)
        await self.session.close()

    async def watch_processes(self):
        dead = set()
        while True:
            self.note("pulse", idle_s=idle_s())
            for node, process in self.processes.items():
                if process.poll() is not None and process not in dead and not getattr(process, "was_ended", False):
                    dead.add(process)
                    self.note("crash", node=node, code=process.returncode, words=(self.home(node) / "output.log").read_text()[-600:])
            await asyncio.sleep(0.25)

    # Operators

    def environment(self, node):
        """Each node has a mark folder of its own, as on a machine of its own."""
        (memory := self.memory / f"w{node}").mkdir(mode=0o700, exist_ok=True)
        ports = {f"HOLLOWMERE_LISTEN_{name}": f"{self.host(node)}:{port}" for name, port in (("WITNESSES", PEER_PORT), ("PUBLIC", PUBLIC_PORT), ("ADMIN", ADMIN_PORT))}
        return os.environ | ports | own_home(self.folder / f"homes/w{node}") | {"PATH": f"{self.folder}/bin:{os.environ['PATH']}", "HOLLOWMERE_MARK_FOLDER": str(memory), "NAME": f"w{node}",
                                     "SHARED": str(self.shared), "ADDRESS": f"{self.host(node)}:{PEER_PORT}", "URL": self.url(node)}

    async def shell(self, node, script, seconds=120, **variables):
        """Root gives up its right to write to any file, which an operator lacks."""
        modest = ["setpriv", "--bounding-set=-dac_override"] if os.getuid() == 0 else []
        process = await asyncio.create_subprocess_exec(*modest, "timeout", str(seconds), "bash", "-euc", script, cwd=self.home(node), env=self.environment(node) | variables,
                                                       stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        output, _ = await process.communicate()
        return process.returncode, output.decode()

    async def command(self, node, *arguments):
        return await self.shell(node, shlex.join(["hollowmere", *map(str, arguments)]))

    def script(self, name: str) -> str:
        return GUIDE.split(f"<!-- step: {name} -->\n```sh\n")[1].split("```")[0]

    async def step(self, node, name, must=False, **options):
        code, output = await self.shell(node, self.script(name), **options)
        self.note("step", node=node, name=name, code=code, output=output)
        assert code == 0 or not must, f"the guide's step `{name}` failed: {output}"
        return code, output

    async def found(self, tick_work, age_s):
        """A world that is founded `age_s` ago begins with that much empty history."""
        for node in self.nodes:
            self.home(node).mkdir()
        await asyncio.gather(*(self.step(node, "card", must=True) for node in self.witnesses))
        await self.step(0, "assemble", must=True, STARTS=time.strftime("%FT%TZ", time.gmtime(time.time() + 3 - age_s)), NOTICE=audit.NOTICE)
        if tick_work:
            (draft := self.shared / "draft.json").write_text(re.sub(r'"tick_work": \d+', f'"tick_work": {tick_work}', draft.read_text()))
        for name in ("endorse", "seal"):
            await asyncio.gather(*(self.step(node, name, must=True) for node in self.witnesses))
        self.founding = json.loads(Path(shutil.copy(self.home(0) / "founding.json", self.home(self.follower))).read_text())
        self.id = protocol.world_id(self.founding)
        self.note("founding", record=self.founding)
        for witness in self.witnesses:
            await self.list_founders(witness)
        self.heal()

    async def recover_with_help(self, after, patience=30):
        """A world that needs its operators has broken P26. They then take the guide's steps, so that the rest can be judged.
        Each vouches where its own `status` names it, and all reopen if that is not enough. Doing so unadvised is a breach too."""
        if await self.recover(after, patience):
            return True
        wait, helps, is_well = await self.look_at_the_halt(), [], False
        for name in ("vouch", "vouch", "reopen"):  # a vouch may let others get as far as `unsure`
            now, is_named = await self.look_at_the_halt(), True
            if name == "vouch":  # nobody may vouch for a log that was restored, damaged or lost
                nodes = [node for node, status in now["statuses"] if node in named_in(status, "unsure") - self.forgetful]
                taken = [node for node in nodes if (await self.step(node, name, seconds=10))[0] == 0]
            else:
                is_named = any("`hollowmere reopen stop`" in status for _, status in now["statuses"])
                taken = await self.reopen([node for node in now["seats"] if node in self.processes])
            if taken:
                helps.append({"step": name, "nodes": taken, "is_named": is_named, **now})
                if is_well := await self.recover(f"the guide's `{name}` at the nodes {taken}", 20, is_helped=True):
                    break
        self.note("wait", after=after, helps=helps, is_ended=is_well, **wait)
        return is_well

    async def reopen(self, nodes):
        """Returns the members, or none if they came to no draft."""
        for _ in range(40):
            if await self.try_to_reopen(nodes):
                return nodes
            await asyncio.sleep(0.5)
        return []

    async def look_at_the_halt(self):
        """What operators can know: each witness's phase and `status`, the newest tick that anybody has or was shown, and who must sign the next."""
        nodes = [node for node in self.nodes if node != self.follower]
        answers = await asyncio.gather(*(self.get(node, "/ready", ADMIN_PORT) for node in self.nodes))
        statuses = await asyncio.gather(*(self.command(node, "status") for node in nodes))
        shown = re.findall(r'"tick": (\d+), "hash"', (self.folder / "record/probe.jsonl").read_text())
        newest, seats = max([*map(int, shown), *(it.get("tick") or 0 for it in answers)]), list(self.founders)
        for successor, leaver in self.leavers.items():
            if self.first_ticks[successor] <= newest + 1:
                seats[seats.index(leaver)] = successor
        seats += [node for node, first in self.first_ticks.items() if node not in self.leavers and first <= newest + 1]
        seats = [node for node in seats if self.removed_at.get(node, newest + 2) > newest + 1]
        return {"looked": time.time(), "newest": newest, "seats": seats, "phases": [(node, it.get("phase")) for node, it in zip(self.nodes, answers)],
                "statuses": [(node, words) for node, (_, words) in zip(nodes, statuses)]}

    # Nodes

    def start(self, *nodes, more=(), under=()):
        """SIGXFSZ is ignored for `limit_files`, which also needs the output to go through a pipe.
        Each has its own session, or the kernel would wake a paused node when the shell that began this run ends."""
        for node in nodes:
            flags, settings = [*self.flags.get(node, []), *more], self.environment(node)
            if node == self.follower:
                flags.append("--follow=" + ",".join(self.sources or [self.url(witness, FOLLOWED_PORT) for witness in self.founders]))
            self.note("fault", fault="start", node=node)
            if self.own_clocks:
                under, settings = ["bash", "-c", 'trap "" XFSZ; exec "$@" > >(cat) 2>&1', "-"], self.clock_settings(node) | settings
            with open(self.home(node) / "output.log", "a") as log:
                self.processes[node] = subprocess.Popen([*under, self.binary, "witness", "--until-stdin-closes", "--threads=2", *flags],
                                                        cwd=self.home(node), env=settings, stdin=subprocess.PIPE, stdout=log, stderr=log, start_new_session=True)

    def reboot(self, *nodes):
        """Of nodes that are down. What they kept in memory is gone, and their disks stay."""
        for node in nodes:
            self.note("fault", fault="reboot", node=node)
            shutil.rmtree(self.memory / f"w{node}")

    async def fail_syncs(self, node, seconds, files=()):
        self.note("fault", fault="fail syncs", node=node)
        self.helpers.append(tracer := subprocess.Popen([*strace("fsync,fdatasync,pwritev2:error=EIO", files), "-p", str(self.processes[node].pid)], stderr=subprocess.DEVNULL))
        await asyncio.sleep(seconds)
        tracer.terminate()
        await asyncio.to_thread(tracer.wait)
        self.note("fault", fault="mend syncs", node=node)

    def log_files(self, node, kind):
        files = sorted((self.home(node) / "data/log/files" / kind).iterdir())
        assert files, f"the log has no {kind}"
        return files

    def send(self, fault, signal_number, nodes):
        for node in nodes:
            self.processes[node].was_ended = fault in ("kill", "stop")
            self.processes[node].send_signal(signal_number)
            self.note("fault", fault=fault, node=node)

    async def kill(self, *nodes, gently=False):
        self.send(*(("stop", signal.SIGTERM) if gently else ("kill", signal.SIGKILL)), nodes)
        for node in nodes:
            with (process := self.processes[node]):
                try:
                    if (code := await asyncio.to_thread(process.wait, 30)) not in (0, -signal.SIGTERM) and gently:
                        self.note("crash", node=node, code=code, words="after SIGTERM: " + (self.home(node) / "output.log").read_text()[-600:])
                except subprocess.TimeoutExpired:
                    self.note("crash", node=node, code=None, words="still runs 30 s after SIGTERM")
                    process.kill()
            audit.remove_faketime_files(self.processes.pop(node))

    def wipe(self, node, folders=audit.WHOLE_DISK):
        self.forgetful |= {node} if "log" in folders else set()
        super().wipe(node, folders)

    def damage(self, node, harm, chance):
        self.forgetful.add(node)
        super().damage(node, harm, chance)

    def roll_back(self, node, folders=audit.WHOLE_DISK):
        """The copy stays, so that it can be restored again."""
        self.forgetful |= {node} if "log" in folders else set()
        self.note("fault", fault="roll back", node=node, folders=folders)
        for folder in folders:
            now, then = (self.home(node) / copy / folder for copy in ("data", "backup"))
            shutil.rmtree(now, ignore_errors=True)
            if then.exists():
                subprocess.run(["cp", "-a", then, now], check=True)

    def cut(self, side, one_way=False, reset=False):
        """Holds back the bytes between `side` and the other nodes. Cuts add up. Players still reach every node."""
        links = [(a, b) for a, b in self.links if (a in side) != (b in side) and not (one_way and b in side)]
        self.cuts[number := next(self.numbers)] = links
        self.note("fault", fault="cut", cut=number, side=list(side), links=links)
        self.set_links()
        for link in links:
            self.held[link] = None if reset else self.held.get(link) or []
        for link in links if reset else []:
            for writer in self.relayed[link]:
                writer.transport.abort()
        return number

    def mend(self, number):
        del self.cuts[number]
        self.note("fault", fault="mend", cut=number)
        self.set_links()

    def heal(self):
        for number in list(self.cuts):
            self.mend(number)
        self.set_links()

    def set_links(self):
        shut = {link for links in self.cuts.values() for link in links}
        for link, is_open in self.links.items():
            is_open.clear() if link in shut else self.open_link(link)

    def gate(self, a, b, let_pass):
        is_lost = random.random() < max(self.loss, self.heavy_losses.get(a, 0), self.heavy_losses.get(b, 0))
        self.datagrams[is_lost] += 1
        if not is_lost:
            super().gate(a, b, partial(self.delay, let_pass) if self.delay_s else let_pass)

    def delay(self, let_pass: Callable[[], None]) -> None:
        """In one queue, since a timer for each datagram takes too much of the runner's one core."""
        self.on_the_way.append((time.monotonic() + self.delay_s, let_pass))
        if len(self.on_the_way) == 1:
            self.deliver()

    def deliver(self) -> None:
        now = time.monotonic()
        while self.on_the_way and self.on_the_way[0][0] <= now:
            self.on_the_way.popleft()[1]()
        if self.on_the_way:
            asyncio.get_running_loop().call_later(self.on_the_way[0][0] - now, self.deliver)

    def lose_packets(self, node: int, share: float) -> None:
        """Of the datagrams to and from it."""
        self.heavy_losses[node] = share
        self.note("fault", fault="lose packets" if share else "mend packets", node=node, share=share)

    async def relay_public_port(self, a: int, b: int, has_udp: bool = True) -> None:
        self.relays.append(await asyncio.start_server(partial(self.relay, a, b), self.host(b), FOLLOWED_PORT))
        if has_udp:
            self.relays.append(Relay((self.host(b), FOLLOWED_PORT), b, (self.host(b), PUBLIC_PORT), lambda _: a, self.gate))

    async def relay(self, a, b, from_a, to_a, port=PUBLIC_PORT):
        """Over TCP, as between the follower and a witness's public port."""
        async def carry(reader, writer, link):
            with suppress(OSError):
                while data := await reader.read(65536):
                    await self.links[link].wait()
                    if self.delay_s:
                        asyncio.get_running_loop().call_later(self.delay_s, lambda data=data: writer.is_closing() or writer.write(data))
                    else:
                        writer.write(data)
                    await writer.drain()
            await self.links[link].wait()
            if self.delay_s:
                await asyncio.sleep(self.delay_s)
            writer.close()

        self.relayed[a, b].add(to_a)
        with suppress(OSError, asyncio.CancelledError):
            from_b, to_b = await asyncio.open_connection(self.host(b), port)
            await asyncio.gather(carry(from_a, to_b, (a, b)), carry(from_b, to_a, (b, a)))
        self.relayed[a, b].discard(to_a)
        to_a.close()

    async def get(self, node, path, port=PUBLIC_PORT, **body):
        with suppress(*UNREACHABLE):
            async with self.session.request("POST" if body else "GET", self.url(node, port) + path, timeout=aiohttp.ClientTimeout(3), **body) as response:
                return await response.read() if "data" in body and response.ok else await response.json()
        return {}

    async def phase(self, node):
        return (await self.get(node, "/ready", ADMIN_PORT)).get("phase")

    async def leader(self):
        answers = await asyncio.gather(*(self.get(node, "/v1/status") for node in self.witnesses))
        return max(answers, key=lambda it: it.get("newest") or 0).get("leader") or 0

    def due(self):
        return int((time.time() * 1000 - self.founding["founded_at_ms"]) // self.founding["tick_ms"])

    def is_early(self, node, answer):
        return answer.get("tick", 0) <= self.first_ticks.get(node, -1)

    async def nominate(self, node, leaver, successor, url=None):
        card = protocol.H("card", protocol.card_bytes(json.loads(self.card(successor).read_text())))
        return await self.step(node, "nominate", LEAVER=f"w{leaver}", NEWCOMER=f"w{successor}", NEWCOMER_HASH=card.hex(),
                               NEWCOMER_ADDRESS=f"{self.host(successor)}:{audit.NOMINATED_PORT}", NEWCOMER_URL=url or self.url(successor))

    async def hand_over(self, leaver, follow):
        """By the guide's steps, up to the acceptance. The successor's configuration names the witness `follow`."""
        successor = await self.add_newcomer(follow)
        shutil.copy(self.card(successor), self.shared)
        self.start(successor)
        await self.recover("the successor's start")
        for node in self.witnesses:
            await self.nominate(node, leaver, successor)
        while not (changes := [it for it in await self.get(follow, "/v1/handovers") if it["name"] == f"w{successor}"]):
            await asyncio.sleep(0.5)
        self.first_ticks[successor], self.leavers[successor] = changes[0]["first_tick"], leaver
        return successor

    async def see_off(self, leaver, successor, patience=180):
        for _ in range(patience):
            if await self.phase(leaver) == "retired":
                break
            await asyncio.sleep(1)
        self.expect("P26 P87", (phase := await self.phase(leaver)) == "retired", f"the leaver, node {leaver}, says `{phase}` at tick {self.due()}, and its successor's first was {self.first_ticks[successor]}")
        await self.kill(leaver, gently=True)
        self.nodes.remove(leaver)
        self.witnesses[self.witnesses.index(leaver)] = successor

    async def recover(self, after, patience=90, is_helped=False):
        """Waits until all are ready and on the clock."""
        began = time.time()
        while True:
            answers = await asyncio.gather(*(self.get(node, "/ready", ADMIN_PORT) for node in self.nodes))
            is_well = all(it.get("phase") == "retired" or it.get("phase") in ("signing", "following", "joining" if self.is_early(node, it) else "signing") and it["tick"] >= max(1, self.due() - 1)
                          for node, it in zip(self.nodes, answers))
            if is_well or time.time() > began + patience:
                self.note("recovered" if is_well else "stuck", after=after, is_helped=is_helped, took=time.time() - began, phases=[(it.get("phase"), it.get("tick")) for it in answers])
                print(f"  {'well' if is_well else 'STUCK'} {time.time() - began:.1f} s after {after}", flush=True)
                return is_well
            await asyncio.sleep(0.3)

    # Users

    def add_users(self, count=3, suffix=""):
        names = [f"py{n}" for n in range(count)] + [f"ts{n}" for n in range(count)] + ["ts-every"]
        for user in [*(Bot(self, name + suffix) for name in names), *(Shell(self, f"cli{n}") for n in range(count)), Watch(self, "watch")]:
            self.add(user)

    def add_load(self, actions_per_s: int) -> None:
        self.helpers.append(subprocess.Popen([sys.executable, HERE / "steady.py", self.folder, str(actions_per_s), *map(self.url, self.witnesses)]))

    def add(self, user):
        self.users[user.name] = user
        user.task = asyncio.create_task(user.live())
        self.tasks.append(user.task)

    def expect(self, promises, held, what):
        self.note("expect", promises=promises, held=bool(held), what=what)
        print(f"  {'ok    ' if held else 'BROKEN'} {what}", flush=True)

    async def drain(self, patience=100):
        (self.folder / "stop").touch()
        if busy := [user.task for user in self.users.values() if not isinstance(user, Watch)]:
            await asyncio.wait(busy, timeout=patience)
        self.note("end")
        self.note("packets", round_trip_ms=2000 * self.delay_s, udp=self.datagrams.total(), udp_lost=self.datagrams[True], tcp=wire.carried.value, tcp_lost=wire.lost.value)
        for task in self.tasks:
            task.cancel()
        for process in [*self.helpers, *(user.process for user in self.users.values())]:
            with suppress(ProcessLookupError, AttributeError):
                process.kill()
        await asyncio.sleep(2)

    async def gather_history(self, patience=60):
        """From every node, and then through `hollowmere replay`."""
        last, end = max([(await self.get(node, "/v1/status")).get("newest") or 0 for node in self.nodes]), time.time() + patience
        chains = [await self.get(node, "/v1/handovers") for node in self.nodes]
        self.note("handovers", chain=max((it for it in chains if isinstance(it, list)), key=len, default=[]))

        async def fetch(node):
            records = []
            while len(records) < last:
                answer = await self.get(node, "/v1/peer/history", data=protocol.history_request(len(records) + 1))
                records += (more := protocol.decode(protocol.read_history_answer, answer) if answer and isinstance(answer, bytes) else [])
                if not more and time.time() > end:
                    break
                await asyncio.sleep(0 if more else 0.5)
            (self.folder / f"record/history-{node}").write_bytes(protocol.listed([protocol.sized(record) for record in records[:last]]))
        await asyncio.gather(*map(fetch, self.nodes))
        code, output = await self.command(0, "replay", *(f"--from={self.url(node)}" for node in self.nodes), "--to", last, "--threads=3", "--work", self.folder / "replayed")
        self.note("replay", tick=last, code=code, output=output)


class User:
    process = None

    def __init__(self, stage, name, nodes=None, clock_error_s=0):
        self.stage, self.name, self.nodes, self.chance = stage, name, nodes, random.Random(stage.chance.random())
        self.binary, self.settings = stage.binary, os.environ | own_home(stage.folder / "homes" / name)
        if clock_error_s:
            self.settings = self.settings | {"LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))), "FAKETIME": f"{clock_error_s:+}",
                                          "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "CLOCK_ERROR_S": str(clock_error_s)}

    def is_wanted(self):
        return not (self.stage.folder / "stop").exists()

    def signal(self, fault, number):
        """Not by `send_signal`, which reaps a process that has just ended: asyncio then makes up the exit code 255."""
        if self.process and self.process.returncode is None:
            with suppress(ProcessLookupError):
                os.kill(self.process.pid, number)
                self.stage.note("user fault", fault=fault, user=self.name, life=f"{self.name}.{self.process.pid}")

    async def run(self, *command, **options):
        """In a session of its own, or the kernel would hang up on a paused user when the shell that began this run ends."""
        self.process = await asyncio.create_subprocess_exec(*map(str, command), env=self.settings, start_new_session=True, **options)
        return self.process

    def urls(self):
        if self.stage.liars:
            return self.chance.sample(self.stage.liars, min(30, len(self.stage.liars)))
        doors = self.stage.doors or self.stage.nodes
        return [self.stage.url(node) for node in self.nodes or self.chance.sample(doors, len(doors))]


class Bot(User):
    """Is started again whenever it ends, as by a service manager."""

    @staticmethod
    def script():
        """A copy beside the installed package."""
        script = Path(os.environ["KIT"], f"bot-{os.getpid()}.mjs")
        script.exists() or shutil.copy(HERE / "bot.mjs", script)
        return script

    async def live(self):
        program = [sys.executable, HERE / "bot.py"] if self.name.startswith("py") else ["node", self.script()]
        while self.is_wanted():
            with open(self.stage.folder / f"{self.name}.log", "a") as log:
                await (await self.run(*program, self.stage.folder, self.name, self.stage.id.hex(), *self.urls(), stdout=log, stderr=log)).wait()
            await asyncio.sleep(self.chance.uniform(0.1, 2))


class Shell(User):
    """Somebody at the command line, who gives one command at a time."""

    async def command(self, *words, at=None, file=None, kill_after=None, by=signal.SIGKILL):
        call, file = f"{self.name}.{next(self.stage.numbers)}", file or f"{self.name}.json"
        words = [call if word == "CALL" else str(word) for word in words]
        flags = [f"--at={url}" for url in at or []]
        asked = time.time()
        process = await self.run(self.binary, *words, "--json", "--as", file, *flags, cwd=self.stage.folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.stage.note("command", user=self.name, life=f"{self.name}.{process.pid}", call=call, words=words, urls=at, file=file)
        if kill_after is not None:
            timer = asyncio.get_running_loop().call_later(kill_after, self.signal, "kill", by)
        out, err = (it.decode() for it in await process.communicate())
        kill_after is None or timer.cancel()
        answer = json.loads(out.splitlines()[0]) if out.startswith("{") else None
        self.stage.note("answer", user=self.name, call=call, asked=asked, code=process.returncode, answer=answer, err=err[-2000:])
        return process.returncode, answer, err.strip()

    async def join(self, **options):
        return await self.command("join", self.name, "--world", self.stage.id.hex(), **{"at": self.urls(), **options})

    async def live(self):
        while (await self.join())[0] and self.is_wanted():
            (self.stage.folder / f"{self.name}.json").unlink(missing_ok=True)
            await asyncio.sleep(1)
        verbs = {("act", "say", "CALL"): 6, ("act", "deposit", 1, "coin"): 2, ("act", "withdraw", 1, "coin"): 2, ("act", "replace-key"): 1}
        while self.is_wanted():
            await self.command(*self.chance.choices(list(verbs), verbs.values())[0], at=self.chance.choice([None, self.urls()]))
            await self.command("look", self.chance.choice(["me", "me", "tick"]), at=self.chance.choice([None, self.urls()]))
            await asyncio.sleep(self.chance.expovariate(3))


class Watch(User):
    async def live(self):
        while True:
            flags = [f"--at={url}" for url in self.urls()]
            with open(self.stage.folder / "watch.log", "a") as log:
                process = await self.run(self.binary, "watch", "--json", "--as=nobody", "--founding=w0/founding.json", *flags, cwd=self.stage.folder, stdout=subprocess.PIPE, stderr=log)
            life = f"{self.name}.{process.pid}"
            self.stage.note("entering", user=self.name, life=life)
            async for line in process.stdout:
                if "state_hash" in (shown := json.loads(line)):
                    self.stage.note("tick", user=self.name, life=life, tick=shown["tick"], hash=shown["state_hash"])
            if await process.wait() != -signal.SIGKILL:
                self.stage.note("ended", user=self.name, life=life, error=f"exit {process.returncode}: " + (self.stage.folder / "watch.log").read_text()[-200:])
            await asyncio.sleep(1)
