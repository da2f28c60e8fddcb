"""Private witnesses behind their sentries, as in docs/followers.md, and bots that name each other."""

import shutil
from asyncio import sleep

from plots import plot, storms
from stage import ADMIN_PORT, FOLLOWED_PORT, Stage


@plot(witnesses=4, users=0)
async def named_entities(stage: Stage, minutes: float) -> None:
    """The storms, while every bot names the others' records and vaults."""
    stage.add_users(2, suffix="-naming")
    await sleep(15)
    await storms(stage, minutes)


@plot(witnesses=4, users=0, newcomers=4)
async def sentries(stage: Stage, minutes: float) -> None:
    """Every witness becomes private, and the users know only the sentries. One witness is stopped, and then come the storms."""
    await stage.kill(*stage.witnesses, gently=True)
    stage.doors = [stage.twin + 1 + witness for witness in stage.witnesses]
    for witness, sentry in enumerate(stage.doors):
        stage.home(sentry).mkdir()
        addresses = (path := stage.home(witness) / "addresses.txt").read_text()
        for other, door in enumerate(stage.doors):
            addresses = addresses.replace(stage.url(other), stage.url(door))
        path.write_text(addresses)
        for name in ("founding.json", "addresses.txt", stage.card(witness).name):
            shutil.copy(stage.home(witness) / name, stage.home(sentry))
        stage.add_links(sentry, stage.witnesses)
        await stage.relay_public_port(witness, sentry)
        stage.flags[witness], stage.flags[sentry] = [f"--sentries={stage.url(sentry, FOLLOWED_PORT)}"], [f"--sentry-for={stage.card(witness).name}"]
    stage.nodes += stage.doors
    stage.start(*stage.doors, *stage.witnesses)
    await stage.recover("the sentries' start")
    stage.add_users(1, suffix="-naming")
    await sleep(15)

    await stage.kill(1)
    await sleep(6)
    status, ready = await stage.get(stage.doors[1], "/v1/status"), await stage.session.get(stage.url(stage.doors[1], ADMIN_PORT) + "/ready")
    stage.expect("P113", not status["ready"] and ready.status != 200, f"6 s without its witness, a sentry says ready: {status['ready']}, and its `/ready` is {ready.status}")
    stage.start(1)
    await stage.recover("its witness's return")
    await storms(stage, minutes)
    players = [(await stage.get(node, "/v1/status")).get("players") for node in (*stage.witnesses, *stage.doors)]
    stage.expect("P113", max(players[:4]) <= 1, f"the witnesses, beside the probe, and their sentries serve {players} streams")
