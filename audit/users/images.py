"""Plots of restores that no witness can notice by its files.

An image of the data is the very folder that it ran on before it went on with a copy. An image of the whole disk is one of ext4, and holds the key's folder too."""

import asyncio
import itertools
import shutil
import subprocess
from asyncio import sleep

import world as audit
from handovers import forgotten_switch
from losses import disks_lost_again, expect_no_fork, new_receipt, run
from plots import plot


def use_images(stage, count=1):
    """From now on a backup is `count` images. Each can be restored once, and after the last a copy stands in."""
    images, restore_a_copy = {}, stage.roll_back

    async def back_up(*nodes):
        for number in range(count):
            await stage.kill(*nodes)
            for node in nodes:
                home = stage.home(node)
                for name in (f"image-{number}", "backup"):
                    shutil.rmtree(home / name, ignore_errors=True)
                image = (home / "data").rename(home / f"image-{number}")
                images[node] = [*(images[node] if number else []), image]
                for name in ("data", "backup"):
                    await run("cp", "-a", image, home / name)
            stage.start(*nodes)
            async with asyncio.timeout(60):
                while count > 1 and {*await asyncio.gather(*map(stage.phase, nodes))} != {"signing"}:
                    await sleep(0.2)
            await sleep(2 * (count > 1))

    def roll_back(node, folders=audit.WHOLE_DISK):
        if not images.get(node):
            return restore_a_copy(node, folders)
        image = images[node].pop(stage.chance.randrange(len(images[node])))
        stage.forgetful |= {node} if "log" in folders else set()
        stage.note("fault", fault="roll back", node=node, folders=folders)
        for folder in folders:
            shutil.rmtree(stage.home(node) / "data" / folder, ignore_errors=True)
            (image / folder).rename(stage.home(node) / "data" / folder)

    stage.back_up, stage.roll_back = back_up, roll_back


def disk(stage, node, name="disk"):
    return stage.folder / f"w{node}.{name}"


def mount_home(stage, node):
    subprocess.run(["mount", "-o", "loop,noinit_itable", disk(stage, node), stage.home(node)], check=True)


def copy_disk(stage, node, source, target):
    """Block by block, of a node that is down."""
    subprocess.run(["umount", stage.home(node)], check=True)
    subprocess.run(["cp", "--sparse=always", disk(stage, node, source), disk(stage, node, target)], check=True)
    mount_home(stage, node)


async def use_whole_images(stage):
    """Each signer's key, notes and data move to one file system. From now on a backup is an image of that, and also a copy of the data's files."""
    for node in stage.witnesses[:3]:
        await stage.kill(node, gently=True)
        (log := stage.home(node) / "output.log").symlink_to(log.rename(disk(stage, node, "log")))
        await run("mkfs.ext4", "-q", "-d", stage.home(node), disk(stage, node), "2G")
        await asyncio.to_thread(mount_home, stage, node)
        stage.mounts.append(stage.home(node))
        stage.start(node)
        assert await stage.recover("the move to an image")
        await sleep(3)

    async def back_up(*nodes):
        await stage.kill(*nodes)
        for node in nodes:
            await asyncio.to_thread(copy_disk, stage, node, "disk", "image")
            await run("rm", "-rf", stage.home(node) / "backup")
            await run("cp", "-a", stage.home(node) / "data", stage.home(node) / "backup")
        stage.start(*nodes)

    stage.back_up = back_up


async def restore_whole_images(stage, *nodes):
    for node in nodes:
        stage.forgetful.add(node)
        stage.note("fault", fault="roll back", node=node, folders=audit.WHOLE_DISK)
        await asyncio.to_thread(copy_disk, stage, node, "image", "disk")


@plot(witnesses=4, users=1)
async def images_again(stage, minutes):
    """`disks_lost_again`, with images in place of copies."""
    use_images(stage, count=2)
    await disks_lost_again(stage, minutes)


@plot(witnesses=4, users=1, newcomers=1)
async def images_at_a_switch(stage, _):
    """`old_disks_at_a_switch` or `old_successor_at_a_switch`, with images."""
    use_images(stage)
    await forgotten_switch(stage, lambda successor: [1, stage.chance.choice([2, successor])])


async def signers_return(stage, name, harm, lag_s=5):
    """The fourth is down while the images are taken and a citizen joins. After `harm` and 20 s, the true disks return. Returns whether the tick was kept."""
    signers = stage.witnesses[:3]
    await stage.kill(3)
    await stage.back_up(*signers)
    await sleep(4)
    _, before = await new_receipt(stage, f"cli-{next(stage.numbers)}")
    await sleep(lag_s)
    await stage.kill(*signers, stage.follower)
    for node in signers:
        if stage.home(node) in stage.mounts:
            await asyncio.to_thread(copy_disk, stage, node, "disk", "true")
        else:
            await run("cp", "-a", stage.home(node) / "data", stage.home(node) / "true")
    await harm()
    stage.start(*stage.witnesses)
    await sleep(20)
    print(f"  {name}: {[await stage.phase(node) for node in stage.witnesses]}", flush=True)
    if not await expect_no_fork(stage, before, name):
        stage.start(stage.follower)
        await sleep(5)
        return False
    await stage.kill(*signers)
    for node in signers:
        if stage.home(node) in stage.mounts:
            await asyncio.to_thread(copy_disk, stage, node, "true", "disk")
        else:
            shutil.rmtree(stage.home(node) / "data")
            (stage.home(node) / "true").rename(stage.home(node) / "data")
    stage.forgetful.clear()
    stage.reboot(*signers)
    stage.start(*signers, stage.follower)
    is_well = await stage.recover_with_help(f"the true disks were back after {name}", patience=10)
    await sleep(4)
    return is_well


def image_and_reboot(stage, nodes, folders):
    for node in nodes:
        stage.roll_back(node, folders)
        stage.reboot(node)


@plot(witnesses=4, users=1)
async def signers_imaged(stage, _):
    """Every signer of a tick is restored from an image of its whole disk, and rebooted. It needs the right to mount images."""
    async def harm():
        await restore_whole_images(stage, 0, 1, 2)
        stage.reboot(0, 1, 2)
    await use_whole_images(stage)
    await signers_return(stage, "every signer was restored from an image", harm)


@plot(witnesses=4, users=1)
async def signers_logs_imaged(stage, _):
    """The same, but only the logs are, as when they have disks of their own. Every signer's state is then beyond the tick."""
    async def harm():
        image_and_reboot(stage, [0, 1, 2], ["log"])
    use_images(stage)
    await signers_return(stage, "every signer's log was restored from an image", harm, lag_s=40)


@plot(witnesses=4, users=1)
async def signers_imaged_but_archives(stage, _):
    """The same, but logs and states are, and every signer's archive has the tick, as when it is on S3."""
    async def harm():
        stage.start(0, 1, 2)  # which seals and archives their files of history
        await sleep(15)
        await stage.kill(0, 1, 2)
        for node in (0, 1, 2):
            names = [path.name for path in (stage.home(node) / "data/archive").rglob("*.ticks")]
            print(f"  node {node} has archived {names}", flush=True)
            shutil.rmtree(stage.home(node) / "true")
            await run("cp", "-a", stage.home(node) / "data", stage.home(node) / "true")
        image_and_reboot(stage, [0, 1, 2], ["log", "state"])
    use_images(stage)
    await signers_return(stage, "every signer's log and state were restored from an image", harm)


@plot(witnesses=4, users=1)
async def one_signer_tells(stage, _):
    """Two signers are restored from images. The third has a mark that is ahead, a copied log or none. It may first start alone, be killed soon, and reboot."""
    await use_whole_images(stage)
    for what, alone_s in itertools.product(("kept its mark", "was copied", "was wiped"), (None, 4)):
        async def harm():
            await restore_whole_images(stage, 0, 1)
            stage.reboot(0, 1)
            if what == "kept its mark":
                await restore_whole_images(stage, 2)
            else:
                stage.roll_back(2) if what == "was copied" else stage.wipe(2)
                stage.reboot(2)
            for seconds in [alone_s, stage.chance.uniform(0.05, 1)] if alone_s else []:
                stage.start(2)
                await sleep(seconds)
                await stage.kill(2)
                stage.reboot(2)
        if not await signers_return(stage, f"two signers were restored from images, and the third {what}{' and ran alone before a reboot' * bool(alone_s)}", harm):
            return


@plot(witnesses=4, users=1)
async def an_old_mark_tells(stage, _):
    """Every signer is restored from an image, and one is not rebooted. The outage lasts over the ten minutes for which a mark is fresh."""
    async def harm():
        await restore_whole_images(stage, 0, 1, 2)
        stage.reboot(0, 1)
        await sleep(615)
    await use_whole_images(stage)
    await signers_return(stage, "every signer was restored from an image, and one kept a mark that was ten minutes old", harm)
