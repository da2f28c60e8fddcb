"""The last release's program beside this one. The variable RELEASED names its file."""

import asyncio
import os
import time
from collections import Counter
from functools import partial
from pathlib import Path
from struct import unpack_from

import world as audit
from growth import grow
from handovers import until_tick
from plots import plot, storms
from rotations import adopt_cold_key
from stage import PEER_PORT, Bot, Shell, Stage, Watch

# Of a conversion, by the numbers of files of each kind in a chapter that had ten plain segments.
MOMENTS = {
    "as it wrote the pack": lambda kinds: kinds["pack#1"] or kinds["pack"],
    "once the pack was there": lambda kinds: kinds["pack"],
    "at the first removal": lambda kinds: kinds["pack"] and kinds["ticks"] < 10,
    "amid the removals": lambda kinds: kinds["pack"] and kinds["ticks"] < 6,
    "after the last removal": lambda kinds: not kinds["ticks"],
}


class ReleasedStage(Stage):
    """Begins with $RELEASED."""

    def __init__(self, binary: Path, folder: Path, witness_count: int, seed: int) -> None:
        super().__init__(Path(os.environ["RELEASED"]), folder, witness_count, seed)
        self.next_binary = binary

    def install(self) -> None:
        self.binary = self.next_binary
        (link := self.folder / "bin/hollowmere").unlink()
        link.symlink_to(self.binary)


class FirstReleasedStage(ReleasedStage):
    """For 0.1.0, whose witnesses link by TCP."""

    def script(self, name: str) -> str:
        """The release's guide had no cold keys."""
        return super().script(name).replace(' --cold-key "${COLD_KEY:-none}"', "")

    async def list_founders(self, a: int) -> None:
        await super().list_founders(a)
        for b in {*self.founders} - {a}:
            self.relays.append(await asyncio.start_server(partial(self.relay, a, b, port=PEER_PORT), self.host(b), audit.FIRST_RELAY_PORT + a))


def add_released_users(stage: Stage) -> None:
    for user in [*(Shell(stage, f"cli-old{number}") for number in range(3)), Watch(stage, "watch-old")]:
        user.binary = os.environ["RELEASED"]
        stage.add(user)


@plot(witnesses=4, users=1)
async def released_commands(stage: Stage, minutes: float) -> None:
    """The storms, while the command line of $RELEASED plays and watches too."""
    add_released_users(stage)
    await storms(stage, minutes)


@plot(witnesses=4, users=0, stage=FirstReleasedStage)
async def upgrade(stage: ReleasedStage, minutes: float) -> None:
    """$RELEASED, 0.1.0, founds a world and plays on, while all nodes upgrade by the changelog. Then come today's clients, and the storms."""
    add_released_users(stage)
    await asyncio.sleep(70)
    await stage.kill(*stage.nodes, gently=True)
    stage.install()
    stage.start(*stage.nodes)
    await stage.recover_with_help("the upgrade")
    stage.add_users(1)
    await asyncio.sleep(15)
    await storms(stage, minutes)


@plot(witnesses=4, users=0, newcomers=3, stage=ReleasedStage)
async def rolling_upgrade(stage: ReleasedStage, minutes: float) -> None:
    """$RELEASED, d66bea8a or later, founds a world, adopts a cold key and grows. Its nodes then upgrade one at a time, while old and new clients play. Then come the storms."""
    add_released_users(stage)
    for name in ("py0", "py1", "ts0", "ts1"):
        stage.add(Bot(stage, name))
    await adopt_cold_key(stage, 3)
    await until_tick(stage, await grow(stage, 3) + 10)
    for node in [stage.follower, *stage.witnesses]:
        await stage.kill(node, gently=True)
        stage.install()
        stage.start(node)
        await stage.recover_with_help(f"the upgrade of node {node}")
        await asyncio.sleep(5)
    _, status = await stage.command(0, "status")
    stage.expect("P26", "counted the old way" not in status, "the last upgrade ended the first counting, with no step by an operator")
    await storms(stage, minutes)


class AgedStage(FirstReleasedStage):
    founding_patience = 240  # for the release to certify 10,000 overdue ticks


def frames_in(chapter: Path) -> dict[int, bytes]:
    """The length and the checksum of each tick's record, from plain and packed segments that have all their bytes."""
    frames = {}
    for path in (it for it in chapter.iterdir() if it.suffix in (".ticks", ".pack")):
        data, ticks = path.read_bytes(), range(int(path.name[:12]), int(path.name[13:25]) + 1)
        *offsets, length = unpack_from(f"<{len(ticks) + 1}I", data, 8)
        frames |= {tick: data[at:at + 20] for tick, at in zip(ticks, offsets) if length == len(data)}
    return frames


@plot(witnesses=4, users=0, age_s=5900, stage=AgedStage)
async def conversion(stage: ReleasedStage, _: float) -> None:
    """$RELEASED, 0.1.0, archives a whole chapter. After the upgrade each node is killed at another step of packing it, and then each archive is read alone."""
    stage.add(Shell(stage, "cli-old"))
    await until_tick(stage, max(10_010, stage.due() + 20))
    await stage.kill(*stage.nodes, gently=True)
    chapters = {node: stage.home(node) / "data/archive/00000000" for node in stage.nodes}
    frames = {node: frames_in(chapter) for node, chapter in chapters.items()}
    stage.install()
    stage.start(*stage.nodes)
    stage.add_users(1)

    async def convert(node: int, moment: str) -> None:
        def kinds() -> Counter[str]:
            return Counter(name.rpartition(".")[2] for name in os.listdir(chapters[node]))

        began = time.time()
        while not MOMENTS[moment](kinds()) and kinds()["ticks"] and time.time() < began + 180:
            await asyncio.sleep(0.001)
        await stage.kill(node)
        lost, began = frames[node].items() - frames_in(chapters[node]).items(), time.time()
        stage.expect("P106", not lost, f"node {node} was killed {moment}, with the files {dict(kinds())}, which lack {len(lost)} of its {len(frames[node])} ticks")
        stage.start(node)
        while kinds()["ticks"] and time.time() < began + 180:
            await asyncio.sleep(0.5)
        stage.expect("P106", not kinds()["ticks"] and frames[node].items() <= frames_in(chapters[node]).items(), f"{time.time() - began:.0f} s later, node {node} has the files {dict(kinds())}")

    await asyncio.gather(*map(convert, stage.chance.sample(stage.nodes, len(MOMENTS)), MOMENTS))
    await stage.recover_with_help("the conversion")
    await asyncio.sleep(10)
    await stage.drain()
    stage.drain = partial(asyncio.sleep, 0)  # the replays take the cores, so nothing is timed from here on
    for node in stage.nodes:
        code, words = await stage.command(node, "replay", "--from=data/archive", "--to=9999", "--work", stage.home(node) / "replayed")
        stage.expect("P95 P106", code == 0, f"`replay` of node {node}'s archive alone exits with {code}: {words[-120:]!r}")
