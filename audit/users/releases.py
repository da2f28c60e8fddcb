"""The last release's program beside this one. The variable RELEASED names its file."""

import asyncio
import os
from functools import partial
from pathlib import Path

import world as audit
from growth import grow
from handovers import until_tick
from plots import plot, storms
from rotations import adopt_cold_key
from stage import PEER_PORT, Bot, Shell, Stage, Watch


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
