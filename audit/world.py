"""A world of real processes, founded as docs/operating.md says, and the means to harm them.

Nodes 0 to n - 1 are the witnesses and node n is a follower. Each has a loopback address of its own. Each witness's address list
names relays, one for every ordered pair, so that any link can be cut without the witnesses' help. Newcomers are the nodes from n + 2.
No list names them: all dial the address in the nomination, where one relay looks up who calls.
"""

import asyncio
import json
import os
import resource
import secrets
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import protocol
from relays import Relay

PEER_PORT, PUBLIC_PORT, ADMIN_PORT, UNKNOWN_PEER_PORT, FIRST_RELAY_PORT = 17600, 17601, 17602, 17603, 17700
NOMINATED_PORT = 17604
WHOLE_DISK = ("log", "state", "archive")
HELD_MAX = 5000  # datagrams on a link that is cut
NOTICE = "30s"


def rot(file, size, chance):
    """Four spots in a file. In the pages, enough that readers meet some."""
    for _ in range(size // 32768 if file.name.endswith("/pages") else 4):
        file.seek(chance.randrange(size - 8))
        file.write(chance.randbytes(8))


def tear(file, size, chance):
    file.truncate(chance.randrange(size // 2, size))


def remove_faketime_files(process):
    """libfaketime leaves these behind when it is killed."""
    for name in ("faketime_shm_", "sem.faketime_sem_"):
        Path(f"/dev/shm/{name}{process.pid}").unlink(missing_ok=True)


class World:
    def __init__(self, binary, folder, witness_count):
        self.binary, self.folder = binary, folder
        self.witnesses, self.follower, self.nodes = list(range(witness_count)), witness_count, list(range(witness_count + 1))
        self.twin = witness_count + 1  # a second process on some witness's key, at times
        self.founders, self.newcomers, self.epoch = range(witness_count), [], 0  # `witnesses` is by seat, and changes with the epoch
        self.subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(256)}"
        self.record = []
        self.processes = {}
        self.links = {(a, b): asyncio.Event() for a in self.witnesses for b in self.witnesses if a != b}
        self.relays, self.relayed = [], {link: set() for link in self.links}
        self.held = {}  # by link that is cut: how to let each of its datagrams pass, or None if they are lost
        self.newest = 0  # that any client has seen
        self.tick_seen = asyncio.Event()
        self.shown = {node: 0 for node in self.nodes}  # the newest that each has streamed since it started
        self.given, self.started = {}, {}  # the same over HTTP, and when that was

    def note(self, kind, **fields):
        self.record.append({"kind": kind, "at": time.time(), **fields})

    def saw(self, node, tick):
        self.shown[node] = max(self.shown[node], tick)
        if tick > self.newest:
            self.newest = tick
            self.tick_seen.set()

    def gave(self, node, asked, tick):
        if asked > self.started[node]:
            self.given[node] = max(self.given[node], tick)

    def host(self, node):
        return f"{self.subnet}.{node + 1}"

    def url(self, node, port=PUBLIC_PORT):
        return f"http://{self.host(node)}:{port}"

    def home(self, node):
        return self.folder / f"w{node}"

    async def command(self, node, *arguments):
        done = await asyncio.to_thread(subprocess.run, [self.binary, *map(str, arguments)], cwd=self.home(node), text=True,
                                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120)
        return done.returncode, done.stdout

    async def found(self, tick_work):
        async def step(node, *arguments):
            code, output = await self.command(node, *arguments)
            assert code == 0, output

        for node in self.nodes:
            self.home(node).mkdir(parents=True)
        await asyncio.gather(*(step(w, "init", f"w{w}") for w in self.witnesses))
        draft = self.folder / "draft.json"
        await step(0, "found", "assemble", *self.folder.glob("*/*.card.json"), "--name", "Audit", "--starts", "3s",
                   "--rules-version", "1",
                   "--notice", NOTICE, "--entities", 20000, "--state-mb", 10, "--out", draft,
                   *(["--tick-work", tick_work] if tick_work else []))
        await asyncio.gather(*(step(w, "found", "endorse", draft) for w in self.witnesses))
        await asyncio.gather(*(step(w, "found", "seal", draft, *self.folder.glob("*/*.endorsement.json")) for w in self.witnesses))
        shutil.copy(self.home(0) / "founding.json", self.home(self.follower))
        self.founding = json.loads((self.home(0) / "founding.json").read_text())
        assert [w["name"] for w in self.founding["witnesses"]] == [f"w{w}" for w in self.witnesses]
        self.id = protocol.world_id(self.founding)
        self.note("founding", record=self.founding)

        for witness in self.witnesses:
            await self.list_founders(witness)
        self.heal()

    async def list_founders(self, a):
        lines = (f"w{b} {self.host(b)}:{PEER_PORT if a == b else FIRST_RELAY_PORT + a} {self.url(b)}\n" for b in self.founders)
        (self.home(a) / "addresses.txt").write_text("".join(lines))
        for b in self.founders:
            if b != a:
                self.add_relay(FIRST_RELAY_PORT + a, b, a)

    async def try_to_reopen(self, nodes, approvers=None):
        """The steps of docs/reopening.md, as far as they go now. Returns the draft once all hold its base, and it is approved.
        No flag gives up a tick. The audit itself would see a fork, so its operators accept that risk."""
        async def reopen(node, *arguments):
            code, output = await self.command(node, "reopen", *arguments, f"--listen-admin={self.host(node)}:{ADMIN_PORT}")
            return None if code else output

        async def draft_of(node):
            code, status = await self.command(node, "status", "--json", f"--listen-admin={self.host(node)}:{ADMIN_PORT}")
            if not code and ((step := json.loads(status)["reopening"]["step"]) == "running" or "spoiled" in step or "awaiting_signatures" in step):
                await reopen(node, "stop")
            # No disk here is only unmounted. The releases have no such field.
            if not code and json.loads(status)["reopening"].get("untagged"):
                await reopen(node, "give-up-folders")
            return await reopen(node, "draft", "--json")

        first, *others = await asyncio.gather(*map(draft_of, nodes))
        if first and all(it == first for it in others) and len((draft := json.loads(first))["base_holders"]) == len(nodes):
            approvals = await asyncio.gather(*(reopen(node, "approve", draft["hash"], "--risk-a-fork", "--even-without-cheats") for node in approvers or nodes))
            return None if None in approvals else draft

    # Seats

    def card(self, node):
        return self.home(node) / f"w{node}.card.json"

    async def add_newcomer(self, source):
        node = self.twin + 1 + len(self.newcomers)
        self.home(node).mkdir()
        code, output = await self.command(node, "init", f"w{node}", "--follow", self.url(source))
        assert code == 0, output
        shutil.copy(self.home(source) / "founding.json", self.home(node))
        self.add_links(node, [*self.founders, *self.newcomers])
        await self.list_founders(node)
        self.add_relay(NOMINATED_PORT, node)
        self.newcomers.append(node)
        self.nodes.append(node)
        self.note("newcomer", node=node, card=json.loads(self.card(node).read_text()))
        return node

    def keep_chain(self, handovers):
        """`verify` needs it, and must still find each tick in the log alone."""
        (self.folder / "handovers.json").write_text(json.dumps(handovers))

    def switch(self, change):
        self.witnesses[self.witnesses.index(change.leaver)] = change.newcomer
        self.nodes.remove(change.leaver)
        self.epoch += 1
        self.note("left", node=change.leaver)

    # Processes

    def start(self, *nodes, peer_port=PEER_PORT, disk_may_fail=False, own_clock=False, **more):
        for node in nodes:
            settings = {
                "listen-witnesses": f"{self.host(node)}:{peer_port}",
                "listen-public": f"{self.host(node)}:{PUBLIC_PORT}",
                "listen-admin": f"{self.host(node)}:{ADMIN_PORT}",
                "threads": 2,
                "messages-per-address-per-s": 100000,  # all clients come from one address, and a request counts as ten
                **more,
            }
            if node == self.follower:
                settings["follow"] = ",".join(map(self.url, self.witnesses))
            flags = [f"--{name}={value}" for name, value in settings.items()]
            self.note("fault", fault="start", node=node)
            self.shown[node], self.given[node], self.started[node] = 0, 0, time.time()
            self.processes[node] = self.spawn(node, flags, disk_may_fail, own_clock)

    def spawn(self, node, flags, disk_may_fail, own_clock):
        """For `limit_files`: SIGXFSZ is ignored, so that a write fails and does not kill, and the output goes through a pipe."""
        shell = ["bash", "-c", 'trap "" XFSZ; exec "$@" > >(cat) 2>&1', "-"] if disk_may_fail else []
        with open(self.home(node) / "output.log", "a") as log:
            return subprocess.Popen([*shell, self.binary, "witness", "--until-stdin-closes", *flags],
                                    cwd=self.home(node), stdin=subprocess.PIPE, stdout=log, stderr=log,
                                    env=self.clock_settings(node) if own_clock else None)

    def start_twin(self, original):
        """A standby: the same key and addresses, and the original's backup for a disk. No client talks to it."""
        shutil.rmtree(self.home(self.twin), ignore_errors=True)
        shutil.copytree(self.home(original), self.home(self.twin), ignore=shutil.ignore_patterns("data", "killed-at-*", "output.log"))
        (self.home(self.twin) / "backup").rename(self.home(self.twin) / "data")
        self.start(self.twin)

    def send(self, fault, signal_number, nodes):
        for node in nodes:
            if (code := self.processes[node].poll()) is not None:
                self.note("crash", node=node, code=code)
            self.processes[node].send_signal(signal_number)
            self.note("fault", fault=fault, node=node)

    def pause(self, *nodes):
        self.send("pause", signal.SIGSTOP, nodes)

    def resume(self, *nodes):
        self.send("resume", signal.SIGCONT, nodes)

    async def kill(self, *nodes, gently=False):
        """Afterwards, asks each dead node's disk for the newest tick that it had streamed, and that it had given over HTTP."""
        self.send(*(("stop", signal.SIGTERM) if gently else ("kill", signal.SIGKILL)), nodes)
        for node in nodes:
            with self.processes.pop(node) as process:
                if (code := await asyncio.to_thread(process.wait)) and gently:
                    self.note("crash", node=node, code=code)
                remove_faketime_files(process)
        for node in nodes:
            if tick := self.shown[node]:
                await self.examine_disk(node, tick)
            if self.given[node] > tick:
                await self.examine_disk(node, self.given[node])

    async def examine_disk(self, node, tick, kind="disk"):
        """The log alone must have the tick's record, at once (docs/reference/history.md). One that lacks it is copied, as evidence."""
        chain = ["--handovers", file] if (file := self.folder / "handovers.json").exists() else []
        code, output = await self.command(node, "verify", "--from", "data/log", *chain, "--tick", tick)
        self.note(kind, node=node, tick=tick, code=code, output=output)
        if self.epoch and kind == "disk":  # or from the disk alone, with the archive for the chain
            verdict, words = await self.command(node, "verify", "--from", "data/log", "--from", "data/archive", "--tick", tick)
            self.note("whole_disk", node=node, tick=tick, code=verdict, output=words)
        if code and kind == "disk":
            await asyncio.to_thread(subprocess.run, ["cp", "-a", self.home(node) / "data", self.home(node) / f"killed-at-{tick}"])

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
            remove_faketime_files(process)
        for relay in self.relays:
            relay.close()
        self.heal()

    # Clocks

    def clock_settings(self, node):
        """The wall clock is read through libfaketime, which takes its error from a file each time. The monotonic one is left alone."""
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        assert library, "libfaketime is not installed"
        if not (clock := self.home(node) / "clock").exists():
            clock.write_text("+0\n")
        return os.environ | {"LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(clock), "FAKETIME_NO_CACHE": "1",
                             "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}

    def set_clocks(self, nodes, error_s):
        """In one step, for nodes that were started with `own_clock`."""
        for node in nodes:
            self.note("fault", fault="set clock", node=node, error_s=error_s)
            (draft := self.home(node) / "clock.new").write_text(f"{error_s:+}\n")
            draft.replace(self.home(node) / "clock")

    # Disks

    async def back_up(self, *nodes):
        for node in nodes:
            backup = self.home(node) / "backup"
            shutil.rmtree(backup, ignore_errors=True)
            self.pause(node)
            await asyncio.sleep(0.05)
            await asyncio.to_thread(subprocess.run, ["cp", "-a", self.home(node) / "data", backup], check=True)
            self.resume(node)

    def wipe(self, node, folders=WHOLE_DISK):
        self.note("fault", fault="wipe", node=node, folders=folders)
        for folder in folders:
            shutil.rmtree(self.home(node) / "data" / folder, ignore_errors=True)

    def set_disk_aside(self, node):
        """Wipes a dead node, so that `roll_back` brings back exactly what it had."""
        self.note("fault", fault="wipe", node=node, folders=WHOLE_DISK)
        shutil.rmtree(self.home(node) / "backup", ignore_errors=True)
        (self.home(node) / "data").rename(self.home(node) / "backup")

    def roll_back(self, node, folders=WHOLE_DISK):
        self.note("fault", fault="roll back", node=node, folders=folders)
        for folder in folders:
            now, then = (self.home(node) / copy / folder for copy in ("data", "backup"))
            shutil.rmtree(now, ignore_errors=True)
            if then.exists():
                then.rename(now)

    def limit_files(self, node, size=resource.RLIM_INFINITY):
        """Writes beyond this size fail from now on, as on a full disk."""
        self.note("fault", fault="make room" if size == resource.RLIM_INFINITY else "fail writes", node=node)
        with suppress(ProcessLookupError):
            resource.prlimit(self.processes[node].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def swap_states(self, a, b):
        first, second, aside = self.home(a) / "data/state", self.home(b) / "data/state", self.home(a) / "aside"
        for source, target in ((first, aside), (second, first), (aside, second)):
            source.rename(target)

    def damage(self, node, harm, chance):
        """Every file but the folders' labels: a build that cannot read those refuses to start, as docs/operating.md says."""
        self.note("fault", fault="damage", node=node, how=harm.__name__)
        for path in sorted((self.home(node) / "data").rglob("*")):
            with suppress(FileNotFoundError):  # a running node removes files
                if path.is_file() and path.name != "label" and (size := path.stat().st_size) > 8:
                    with open(path, "r+b") as file:
                        harm(file, size, chance)

    # The network

    def cut_off(self, *side, one_way=False, reset=False):
        """Holds back all datagrams between `side` and the rest, or only those that it sends. With `reset` they are lost. Replaces the last cut."""
        for (a, b), is_open in self.links.items():
            if (a in side) == (b in side) or (one_way and b in side):
                self.open_link((a, b))
            else:
                is_open.clear()
                self.held[a, b] = None if reset else self.held.get((a, b)) or []
        self.note("fault", fault="cut off" if side else "heal", side=side, one_way=one_way, reset=reset)

    def heal(self):
        self.cut_off()

    def add_links(self, node: int, others: list[int]) -> None:
        for other in others:
            for link in ((node, other), (other, node)):
                self.links[link], self.relayed[link] = asyncio.Event(), set()
                self.links[link].set()

    def open_link(self, link):
        self.links[link].set()
        for let_pass in self.held.pop(link, None) or []:
            let_pass()

    def gate(self, a, b, let_pass):
        if (a, b) not in self.links:
            return
        if self.links[a, b].is_set():
            let_pass()
        elif (held := self.held.get((a, b))) is not None and len(held) < HELD_MAX:
            held.append(let_pass)

    def add_relay(self, port, b, a=None):
        """Without `a`, the caller is known by its address."""
        def caller(source):
            return int(source[0].rpartition(".")[2]) - 1 if a is None else a

        self.relays.append(Relay((self.host(b), port), b, (self.host(b), PEER_PORT), caller, self.gate))
