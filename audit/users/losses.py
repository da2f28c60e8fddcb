"""Plots in which most witnesses lose what they wrote, at once."""

import asyncio
import shutil
import subprocess
from asyncio import sleep

from plots import plot
from stage import Shell


async def run(*command, **options):
    await asyncio.to_thread(subprocess.run, command, **{"check": True, "stdout": subprocess.DEVNULL, **options})


async def new_receipt(stage, name):
    """A citizen joins. Returns the user, and the tick of its join as it was shown."""
    _, joined, _ = await (user := Shell(stage, name)).join()
    return user, (await user.command("look", "tick", joined["tick"]))[1]


async def expect_no_fork(stage, before, after_what):
    tick = before["header"]["tick"]
    hashes = {(await stage.get(node, f"/v1/ticks/{tick}")).get("state_hash") for node in stage.processes} - {None}
    stage.expect("P2 P4 P21 P22 P24", is_kept := hashes <= {before["state_hash"]}, f"after {after_what}, tick {tick} has {[it[:12] for it in hashes]}, and it had {before['state_hash'][:12]}")
    return is_kept


async def signers_forget(stage, wiped, is_rebooted=True):
    """The rest are down, and return on their own disks. Nobody reopens: after 25 s the signers get their true disks back, and the follower returns."""
    signers, behind = stage.witnesses[:-stage.spare], stage.witnesses[-stage.spare:]
    await stage.kill(*behind, gently=True)
    await stage.back_up(*signers)
    await sleep(5)
    _, before = await new_receipt(stage, "cli-ada")
    await stage.kill(*signers, stage.follower)
    for node in signers:
        await run("cp", "-a", stage.home(node) / "data", stage.home(node) / "true")
        stage.wipe(node) if node in signers[:wiped] else stage.roll_back(node)
        is_rebooted and stage.reboot(node)
    stage.start(*stage.witnesses)
    await sleep(25)
    if await expect_no_fork(stage, before, f"{wiped} of its signers were wiped and the others restored"):
        await stage.kill(*signers)
        for node in signers:
            shutil.rmtree(stage.home(node) / "data")
            (stage.home(node) / "true").rename(stage.home(node) / "data")
        stage.forgetful.clear()
        stage.reboot(*signers)
        stage.start(*signers, stage.follower)
        await stage.recover_with_help("the true disks were back")
    else:
        stage.start(stage.follower)
    await sleep(5)


@plot(witnesses=4, users=1)
async def signers_wiped_and_restored(stage, _):
    """Every signer of a tick loses it at once: one is wiped, and two are restored and rebooted."""
    await signers_forget(stage, wiped=1)


@plot(users=1)
async def five_signers_wiped_and_restored(stage, _):
    """The same with seven witnesses: two are wiped, and three restored and rebooted."""
    await signers_forget(stage, wiped=2)


@plot(witnesses=4, users=1)
async def signers_restored(stage, _):
    """Every signer of a tick is restored, and none is rebooted."""
    await signers_forget(stage, wiped=0, is_rebooted=False)


@plot(witnesses=4, users=1)
async def signers_restored_and_rebooted(stage, _):
    """Every signer of a tick is restored and rebooted. Only the follower, which is down, and the users have that tick."""
    await signers_forget(stage, wiped=0)


@plot(witnesses=4, users=1)
async def disks_lost_again(stage, minutes):
    """Rounds of `old_disks`, in which the two lose or restore folders, reboot and start, several times over. One signer keeps its disk, and returns last."""
    for number in range(round(minutes * 1.2)):
        holder, behind, *forgetters = stage.chance.sample(stage.witnesses, 4)
        await stage.kill(behind)
        await stage.back_up(*forgetters)
        await sleep(stage.chance.uniform(0, 3))
        _, before = await new_receipt(stage, f"cli-{number}")
        await stage.kill(holder, stage.follower)
        stage.start(behind)
        for is_last in (False, False, True):
            await stage.kill(*forgetters)
            for node in forgetters:
                if node not in stage.forgetful or stage.chance.random() < 0.6:
                    stage.chance.choice([stage.wipe, stage.roll_back, stage.roll_back])(node, stage.chance.choice([("log", "state", "archive")] * 2 + [("log",), ("log", "state")]))
                stage.chance.random() < 0.25 and stage.reboot(node)
            stage.start(*forgetters)
            await sleep(8 if is_last else stage.chance.uniform(0.3, 6))
        is_kept = await expect_no_fork(stage, before, f"round {number}")
        stage.start(holder, stage.follower)
        if not is_kept or not await stage.recover_with_help(f"round {number}", patience=10):
            return
        stage.forgetful.clear()
        await sleep(3)


async def mount(stage, node):
    await run("mount", "-o", "loop,commit=600", stage.home(node) / "disk", stage.home(node) / "data")


async def move_to_images(stage):
    await stage.kill(*stage.nodes, gently=True)
    for node in stage.nodes:
        data = stage.home(node) / "data"
        await run("mkfs.ext4", "-q", "-d", data, stage.home(node) / "disk", "2G")
        await mount(stage, node)
        stage.mounts.append(data)
    stage.start(*stage.nodes)
    await stage.recover("the move to images")


async def cut_power(stage, *nodes):
    """A copy of the image has only what the file system has sent to its disk."""
    await stage.kill(*nodes)
    for home in map(stage.home, nodes):
        await run("cp", "--sparse=always", home / "disk", home / "disk.cut")
    for node in nodes:
        await run("umount", stage.home(node) / "data")
        (stage.home(node) / "disk.cut").replace(stage.home(node) / "disk")
        stage.note("fault", fault="cut power", node=node)
        await mount(stage, node)
    stage.reboot(*nodes)


@plot(witnesses=4, users=2)
async def power_cuts(stage, minutes):
    """Some or all nodes lose every write that they had not synced, and are rebooted. It needs the right to mount images."""
    await move_to_images(stage)
    for _ in range(round(minutes * 4)):
        await sleep(stage.chance.uniform(1, 10))
        nodes = stage.chance.sample(stage.nodes, stage.chance.choice([1, 2, 3, 5, 5, 5]))
        for seconds in stage.chance.choice([[0], [0], [stage.chance.uniform(0.1, 3), 0]]):
            await cut_power(stage, *nodes)
            stage.start(*nodes)
            await sleep(seconds)
        stage.expect("P71", await stage.recover_with_help(f"a power cut at {nodes}"), f"the world goes on after a power cut at {nodes}")


@plot(witnesses=4, users=2)
async def full_disks(stage, minutes):
    """The disks of some or all nodes are full for a while, in which they may lose power. It needs the right to mount images."""
    await move_to_images(stage)
    for _ in range(round(minutes * 2)):
        await sleep(stage.chance.uniform(3, 8))
        for node in (nodes := stage.chance.sample(stage.nodes, stage.chance.choice([1, 2, 3, 5]))):
            stage.note("fault", fault="fail writes", node=node)
            await run("fallocate", "-l", "2G", stage.home(node) / "data/filler", check=False, stderr=subprocess.DEVNULL)
        await sleep(stage.chance.uniform(4, 20))
        if is_cut := stage.chance.random() < 0.5:
            await cut_power(stage, *nodes)
        for node in nodes:
            (stage.home(node) / "data/filler").unlink(missing_ok=True)
            stage.start(node) if is_cut else stage.note("fault", fault="make room", node=node)
        stage.expect("P74", await stage.recover(f"the disks of {nodes} were full"), f"the nodes {nodes} mend themselves once they have room{', after a power cut' * is_cut}")
