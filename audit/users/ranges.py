"""An auditor who replays from archived states, as in docs/reference/history.md."""

import re
import shutil
from asyncio import sleep

from plots import plot
from stage import Stage

PERIOD_TICKS = 20


@plot(witnesses=4, users=1)
async def archived_states(stage: Stage, _: float) -> None:
    """Nodes are killed again and again while they archive states. `replay --since` is given those, and then the same with a changed byte."""
    stage.flags = dict.fromkeys(stage.nodes, [f"--state-every-ticks={PERIOD_TICKS}"])
    for nodes in [stage.nodes, *([stage.follower, stage.chance.choice(stage.witnesses)] for _ in range(8))]:
        await stage.kill(*nodes)
        stage.start(*nodes)
        await sleep(stage.chance.uniform(3, 15))
    await stage.recover_with_help("the kills")
    newest = await stage.get(0, "/v1/ticks/newest")
    for node in (stage.follower, stage.chance.choice(stage.witnesses)):
        copy = shutil.copytree(stage.home(node) / "data/archive", stage.folder / f"archive-{node}")
        state = max(copy.glob("states/*/head")).parent
        tick = int(state.name[:12])
        own_hash = (await stage.get(0, f"/v1/ticks/{tick}"))["state_hash"]
        for is_changed in (False, True):
            data = bytearray((part := min(state.glob("*.part"))).read_bytes())
            data[stage.chance.randrange(len(data))] ^= is_changed
            part.write_bytes(data)
            code, words = await stage.command(0, "replay", f"--from={copy}", f"--from={stage.home(node)}/data/log", "--since", tick, "--to", newest["header"]["tick"], "--work", copy / f"work-{is_changed}")
            stage.expect("P108", code == 0 and newest["state_hash"][:12] in words and (own_hash[:12] in words) != is_changed,
                         f"from node {node}'s {'changed ' * is_changed}state of tick {tick}: exit {code}, {re.sub(r'[0-9a-f]{52}(?![0-9a-f])', '', words)[-400:]!r}")
