"""The last release's program beside this one. The variable RELEASED names its file."""

import asyncio
import os
from functools import partial
from pathlib import Path

import world as audit
from plots import plot, storms
from stage import PEER_PORT, Shell, Stage, Watch


class ReleasedStage(Stage):
    """Begins with $RELEASED, whose witnesses link by TCP."""

    def __init__(self, binary: Path, folder: Path, witness_count: int, seed: int) -> None:
        super().__init__(Path(os.environ["RELEASED"]), folder, witness_count, seed)
        self.next_binary = binary

    def script(self, name: str) -> str:
        """The release's guide had no cold keys."""
        return super().script(name).replace(' --cold-key "${COLD_KEY:-none}"', "")

    async def list_founders(self, a: int) -> None:
        await super().list_founders(a)
        for b in {*self.founders} - {a}:
            self.relays.append(await asyncio.start_server(partial(self.relay, a, b, port=PEER_PORT), self.host(b), audit.FIRST_RELAY_PORT + a))

    def install(self) -> None:
        self.binary = self.next_binary
        (link := self.folder / "bin/hollowmere").unlink()
        link.symlink_to(self.binary)


@plot(witnesses=4, users=1)
async def released_commands(stage: Stage, minutes: float) -> None:
    """The storms, while the command line of $RELEASED plays and watches too."""
    for user in [*(Shell(stage, f"cli-old{number}") for number in range(3)), Watch(stage, "watch-old")]:
        user.binary = os.environ["RELEASED"]
        stage.add(user)
    await storms(stage, minutes)


@plot(witnesses=4, users=0, stage=ReleasedStage)
async def upgrade(stage: ReleasedStage, minutes: float) -> None:
    """$RELEASED founds a world and plays on, while all nodes upgrade by the changelog. Then come today's clients, and the storms."""
    for user in [*(Shell(stage, f"cli-old{number}") for number in range(3)), Watch(stage, "watch-old")]:
        stage.add(user)
    await asyncio.sleep(70)
    await stage.kill(*stage.nodes, gently=True)
    stage.install()
    stage.start(*stage.nodes)
    await stage.recover_with_help("the upgrade")
    stage.add_users(1)
    await asyncio.sleep(15)
    await storms(stage, minutes)
