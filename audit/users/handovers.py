"""Plots of lost disks and kills around hand-overs, and of a leaver that does what the guide says."""

import asyncio
import json
import os
import re
import shlex
import shutil
import signal
import time
from asyncio import sleep
from contextlib import suppress

import protocol
from losses import expect_no_fork, new_receipt, run
from operators import TIMED_OUT
from plots import NEED_AN_HONEST_ADDRESS, plot
from stage import PEER_PORT, Bot, Shell, strace

# The reasons of Python, TypeScript and the command line for refusing a tick of an earlier committee.
HANDED_OVER = "after it had handed over|by another committee than its tick|names epoch 0, which no known hand-over gives that tick"


async def until_tick(stage, tick):
    await sleep(protocol.boundary(stage.founding, tick) - time.time())


async def return_on_bad_disks(stage, cases, absent):
    """One at a time, after an outage in which all stop. A witness that keeps its disk returns 6 s after the rest, who are a quorum only with the bad disk."""
    for node, harm in cases:
        await stage.kill(*stage.nodes)
        for it in (node, stage.follower):
            harm(it)
            stage.reboot(it)
        stage.start(*(it for it in stage.nodes if it != absent))
        await sleep(6)
        stage.start(absent)
        await stage.recover_with_help(f"`{harm.__name__}` of node {node} and the follower")
        stage.forgetful.clear()
        await sleep(3)


@plot(witnesses=4, users=1, newcomers=1)
async def disks_from_before_a_switch(stage, _):
    """After a hand-over one witness at a time, the successor too, returns with the follower on an empty disk, or on one from before the nomination or the switch."""
    await stage.back_up(0, stage.follower)
    successor = await stage.hand_over(3, follow=1)
    await until_tick(stage, stage.first_ticks[successor] - 10)
    await stage.back_up(1, successor)
    await stage.see_off(3, successor)
    cases = [(successor, stage.roll_back), (0, stage.roll_back), (1, stage.roll_back), (successor, stage.wipe), (0, stage.wipe)]
    await return_on_bad_disks(stage, [*cases, *cases[:3]], absent=2)


async def forgotten_switch(stage, pick_forgetters):
    """One witness and the leaver stop just before the switch, and keep their disks. They return beside two whose backups are as old, and the holder comes later."""
    successor = await stage.hand_over(leaver := 0, follow=1)
    first, behind, forgetters = stage.first_ticks[successor], 3, pick_forgetters(successor)
    (holder,) = {1, 2, successor} - {*forgetters}
    await until_tick(stage, first - 8)
    await stage.kill(behind)
    await stage.back_up(*forgetters)
    async with asyncio.timeout(60):
        while not (await stage.get(1, f"/v1/ticks/{first - 1}")).get("state_hash"):
            await sleep(0.02)
    await stage.kill(leaver)
    await sleep(3)
    _, before = await new_receipt(stage, "cli-ada")
    await stage.kill(holder, *forgetters, stage.follower)
    for node in forgetters:
        stage.roll_back(node)
        stage.reboot(node)
    stage.start(*forgetters, behind, leaver)
    await sleep(25)
    await expect_no_fork(stage, before, f"the nodes {forgetters} were restored to before the switch at tick {first}")
    stage.start(holder, stage.follower)
    await stage.recover_with_help("the holder's return")
    await stage.see_off(leaver, successor, patience=30)
    await sleep(5)


@plot(witnesses=4, users=1, newcomers=1)
async def old_disks_at_a_switch(stage, _):
    """Two who stay are restored to just before a switch, and rebooted. With the leaver and a third they are the whole old committee, and only the successor has the new ticks."""
    await forgotten_switch(stage, lambda successor: [1, 2])


@plot(witnesses=4, users=1, newcomers=1)
async def old_successor_at_a_switch(stage, _):
    """The same, but one of the two is the successor, whose backup has no vote at all."""
    await forgotten_switch(stage, lambda successor: [1, successor])


@plot(witnesses=4, users=1, newcomers=2)
async def two_switches_with_kills(stage, _):
    """Two seats change hands without a pause. All are killed at each acceptance, and again and again at each switch. Then disks from before both return."""
    async def outage():
        await stage.kill(*stage.nodes)
        for node in stage.chance.sample(stage.nodes, len(stage.nodes)):
            stage.start(node)
            await sleep(stage.chance.uniform(0, 0.4))

    await stage.back_up(0, stage.follower)
    for leaver in (3, 2):
        successor = await stage.hand_over(leaver, follow=0)
        await stage.back_up(successor)
        await outage()
        await until_tick(stage, stage.first_ticks[successor] - stage.chance.choice([0, 1]) + 0.05)
        for _ in range(3):
            await outage()
            await sleep(stage.chance.uniform(1, 4))
        await stage.recover("outages at a switch")
        await stage.see_off(leaver, successor)
    first, second = stage.newcomers
    await return_on_bad_disks(stage, [(0, stage.roll_back), (first, stage.roll_back), (second, stage.wipe), (0, stage.wipe)], absent=1)


async def leave_as_the_only_holder(stage):
    async def holders():
        return [node for node in stage.witnesses if (await stage.get(node, "/v1/ticks/5")).get("state_hash")]

    successor = await stage.hand_over(leaver := 3, follow=0)
    await until_tick(stage, stage.first_ticks[successor] - 110)
    await stage.kill(*(others := [node for node in stage.nodes if node != leaver]), gently=True)
    stage.start(*others)  # each begins a new file of history
    code, words = await stage.step(leaver, "retire", seconds=200)
    stage.expect("P87", code == 0 and not (stage.home(leaver) / "witness.key").exists(), f"`retire` exits with {code}, and erases the key: {words[-100:]}")
    stage.nodes.remove(leaver)
    stage.witnesses[leaver] = successor
    await sleep(25)
    mark = bytes.fromhex((await stage.get(0, "/v1/ticks/5"))["header"]["previous"])
    await stage.kill(*stage.nodes, gently=True)
    for node in stage.nodes:
        stage.wipe(node, ["archive"])
        for path in stage.log_files(node, "history"):
            if mark in path.read_bytes():
                assert path != stage.log_files(node, "history")[-1], "the first ticks are in the open file"
                path.unlink()
    stage.start(*stage.nodes)
    code, words = await stage.step(leaver, "holders", seconds=45)
    held = await holders()
    stage.expect("P3 P24", code == TIMED_OUT or code == 0 and len(held) > 1, f"`holders` exits with {code} while the witnesses {held} give tick 5: {words[-200:]}")
    stage.expect("P3 P26 P73", len(held) > 1, f"45 s later, beside a retired leaver that runs and has all history, the witnesses {held} give tick 5")
    await stage.kill(leaver, gently=True)
    if code:
        shutil.copytree(stage.home(leaver) / "data/archive", stage.home(0) / "data/archive", dirs_exist_ok=True, ignore=shutil.ignore_patterns("label"))
    code, words = await stage.step(leaver, "holders", seconds=90)
    held = await holders()
    stage.expect("P3 P24 P69", code == 0 and len(held) > 1, f"with the leaver stopped, and its archive copied if need be, `holders` exits with {code}, and {held} give tick 5: {words[-200:]}")
    if code:
        await stage.kill(0, gently=True)
        stage.start(0)
        code, words = await stage.step(leaver, "holders", seconds=120)
        held = await holders()
        stage.expect("P3 P24", code == 0 and len(held) > 1, f"after a restart of the witness with the copy, `holders` exits with {code}, and {held} give tick 5: {words[-200:]}")
    code or stage.wipe(leaver)
    await stage.recover("the leaver had gone")


@plot(witnesses=4, users=1, newcomers=1, age_s=900)
async def leaver_by_the_guide(stage, _):
    """A leaver takes the steps `retire` and `holders`, and then erases its disk. In between, all others lose the first ticks, which it has in its archive."""
    await leave_as_the_only_holder(stage)


@plot(witnesses=4, users=1, newcomers=1)
async def leaver_with_a_short_history(stage, _):
    """The same, but the leaver has those ticks in a log file that it has not archived."""
    await leave_as_the_only_holder(stage)


def half_copy(path, data, at):
    path.write_bytes(data[:at])


def bad_copy(path, data, at):
    path.write_bytes(data[:at] + bytes(16) + data[at + 16:])


def bad_copy_with_its_times(path, data, at):
    """As by `cp -a`."""
    times = path.stat()
    bad_copy(path, data, at)
    os.utime(path, ns=(times.st_atime_ns, times.st_mtime_ns))


def bad_copy_by_a_rename(path, data, at):
    """As by `rsync -a`."""
    bad_copy_with_its_times(draft := shutil.copy2(path, path.with_suffix(".part")), data, at)
    draft.replace(path)


def lost_file(path, *_):
    path.unlink()


@plot(witnesses=4, users=1, newcomers=1, age_s=6000)
async def retire_is_slow(stage, _):
    """The leaver's `retire` stands still for 15 s whenever it has listed the state's files, while the witness, which has made over 21 checkpoints, removes the oldest."""
    successor = await stage.hand_over(leaver := 3, follow=0)
    slowly = strace("getdents64:delay_exit=15s", [stage.home(leaver) / "data/state/files"])
    code, output = await stage.shell(leaver, shlex.join([*slowly, "hollowmere", "retire"]), seconds=240)
    stage.expect("P69", code == 0, f"`retire` exits with {code} at tick {stage.due()}, and the switch is at {stage.first_ticks[successor]}: {output[-200:]!r}")
    if code:
        stage.expect("P25", (stage.home(leaver) / "witness.key").exists(), "the key is still there")
        code, output = await stage.step(leaver, "retire", seconds=200)
        stage.expect("P69", code == 0, f"given again, it exits with {code}: {output[-200:]!r}")
    await stage.see_off(leaver, successor)


@plot(witnesses=4, users=1, newcomers=1, age_s=900)
async def bad_copies_beside_a_leaver(stage, _):
    """All who stay have checked their archives. Then half or bad copies overwrite a file in each, while they run, and the leaver asks `holders`."""
    def files(node, folder):
        with_mark = []
        for path in (stage.home(node) / "data" / folder).rglob("*"):
            with suppress(FileNotFoundError, IsADirectoryError):
                with_mark += [path] * (mark in path.read_bytes())
        return with_mark

    def holders():
        """By their disks, since a question would make them notice."""
        return [node for node in stage.witnesses if files(node, "archive") or files(node, "log/files/history")]

    async def all_mend():
        end = time.time() + 30
        while time.time() < end:
            if all(it.get("state_hash") for it in await asyncio.gather(*(stage.get(node, "/v1/ticks/700") for node in stage.nodes))) and holders() == stage.witnesses:
                return True
            await sleep(1)

    successor = await stage.hand_over(leaver := 3, follow=0)
    await stage.step(leaver, "retire", must=True, seconds=200)
    stage.nodes.remove(leaver)
    stage.witnesses[leaver] = successor
    mark = bytes.fromhex((await stage.get(0, "/v1/ticks/700"))["header"]["previous"])  # in the record of tick 700 alone
    for harm in (half_copy, bad_copy, bad_copy_with_its_times, bad_copy_by_a_rename, lost_file):
        if any(files(node, "log/files/history") for node in stage.nodes):  # as when the log has moved on by 64 MiB
            await stage.kill(*stage.nodes, gently=True)
            for path in (it for node in stage.nodes for it in files(node, "log/files/history")):
                path.unlink()
            stage.start(*stage.nodes)
            await stage.recover("a stop")
        await sleep(12)
        code, words = await stage.step(leaver, "holders", seconds=60)
        stage.expect("P69 P74", code == 0 and len(holders()) > 1, f"before a `{harm.__name__}`, `holders` exits with {code}, and {holders()} hold tick 700: {words[-100:]}")
        for path in (it for node in stage.nodes for it in files(node, "archive")):
            harm(path, data := path.read_bytes(), data.index(mark))
        stage.expect("", not holders(), f"after it, {holders()} hold tick 700")
        code, words = await stage.step(leaver, "holders", seconds=20)
        stage.expect("P3 P24", code == TIMED_OUT or code == 0 and len(holders()) > 1, f"after a `{harm.__name__}`, `holders` exits with {code} while {holders()} hold tick 700: {words[-200:]}")
        stage.expect("P3 P73 P74", is_mended := await all_mend(), f"after a `{harm.__name__}`, beside a leaver that runs and has it, {holders()} have got tick 700 again")
        if not is_mended:
            for node in stage.witnesses:
                await stage.shell(node, f"cp -rn {stage.home(leaver)}/data/archive/. data/archive; sync -f data/archive")
            stage.expect("P69 P74", is_mended := await all_mend(), f"after the guide's copy of its archive, which overwrites nothing, {holders()} have tick 700")
        if not is_mended:
            for node in stage.witnesses:
                await stage.shell(node, f"cp -r {stage.home(leaver)}/data/archive/0* data/archive; sync -f data/archive")
            assert await all_mend(), "not even a copy that overwrites mends them"
    await stage.recover("the bad copies")


async def back_up_at_one_moment(stage):
    """Of copies that are made one after the other, the first may be found to be old, and then they all wait."""
    await stage.kill(*stage.witnesses)
    for node in stage.witnesses:
        await run("cp", "-a", stage.home(node) / "data", stage.home(node) / "backup")
    stage.start(*stage.witnesses)
    await stage.recover("the backups")


async def start_copies(stage, copies):
    """From their backups, as a world of their own."""
    for copy, node in copies.items():
        shutil.copytree(stage.home(node), stage.home(copy), ignore=shutil.ignore_patterns("data", "output.log"))
        (stage.home(copy) / "backup").rename(stage.home(copy) / "data")
        (stage.home(copy) / "addresses.txt").write_text("".join(f"w{node} {stage.host(it)}:{PEER_PORT} {stage.url(it)}\n" for it, node in copies.items()))
        stage.note("twin", node=copy, of=node)
    await stage.kill(*stage.nodes)
    stage.start(*copies)
    async with asyncio.timeout(60):  # a copy has no mark, so their keepers vouch, falsely
        while waiting := [copy for copy in copies if await stage.phase(copy) != "signing"]:
            for copy in waiting:
                await stage.step(copy, "vouch", seconds=10)
            await sleep(0.5)


@plot(witnesses=4, users=0, newcomers=1)
async def old_committee_goes_on(stage, _):
    """Copies of all four founders, from before a hand-over, go on as a second world. Clients that have seen the hand-over then reach only those."""
    stage.note("not judged", checks=NEED_AN_HONEST_ADDRESS)
    await back_up_at_one_moment(stage)
    copies = {20 + node: node for node in stage.witnesses}
    false = [stage.url(copy) for copy in copies]
    successor = await stage.hand_over(3, follow=0)
    for name in (bots := ("py0", "py1", "ts0", "ts1")):
        stage.add(Bot(stage, name, [0, 1, *copies]))
    await (ada := Shell(stage, "cli-ada")).join()
    await stage.see_off(3, successor)
    await ada.command("act", "say", "CALL")
    await sleep(5)

    await start_copies(stage, copies)
    await sleep(20)
    tick = (await stage.get(20, "/v1/status")).get("newest") or 0
    stage.expect("", tick > stage.first_ticks[successor] + 10, f"the copies have reached tick {tick}")
    commands = [("look", "tick"), ("look", "me"), ("look", "tick", stage.first_ticks[successor] + 2), ("act", "say", "CALL")]
    answers = await asyncio.gather(*(ada.command(*words, at=false, kill_after=60) for words in commands))
    for words, (code, answer, error) in zip(commands, answers):
        reasons = [line.strip() for line in error.splitlines() if re.search(HANDED_OVER, line) and any(url in line for url in false)]
        stage.expect("P55 P87", code == 1 and not answer and reasons, f"`{' '.join(map(str, words))}` at the copies exits with {code}, and gives its reason: {answer or reasons[:1] or error[-200:]}")
    # A control. It leaves no trace in the record, which is of the first world.
    code, words = await stage.shell(stage.follower, f"HOME=$PWD/new XDG_STATE_HOME=$PWD/new hollowmere look tick --as new/nobody.json --at {false[0]}", 15)
    stage.expect("", code == 0, f"a client that has seen no hand-over is served by the copies: {words[:100]}")
    for name in bots:
        lines = [line for path in stage.folder.glob(f"record/{name}.*.jsonl") for line in path.read_text().splitlines()]
        lies = [event for event in map(json.loads, lines) if event["kind"] == "lie" and any(url in str(event) for url in false)]
        stage.expect("P55 P87", any(re.search(HANDED_OVER, str(it)) for it in lies), f"{name} names a copy as a liar, and gives its reason: {lies[-1:]}")
    await stage.kill(*copies)
    stage.start(*stage.nodes)
    await stage.recover("the copies were stopped")
    await sleep(15)


@plot(witnesses=4, users=0, newcomers=1)
async def two_chains(stage, _):
    """The same, but the copies give the seat to another card. Every client that meets both chains must say so, and show nothing more."""
    stage.note("not judged", checks=NEED_AN_HONEST_ADDRESS)
    await back_up_at_one_moment(stage)
    copies, bots = {20 + node: node for node in stage.witnesses}, ("py0", "py1", "ts0", "ts1")
    false = [stage.url(copy) for copy in copies]
    successor = await stage.hand_over(3, follow=0)
    for name in bots:
        stage.add(Bot(stage, name, [0, 1, *copies]))
    await (ada := Shell(stage, "cli-ada")).join()
    await stage.see_off(3, successor)
    await ada.command("act", "say", "CALL")
    await sleep(5)
    lives = [f"{name}.{stage.users[name].process.pid}" for name in bots]

    for name in bots:  # or they would shun the copies as liars before those have a chain to show
        stage.users[name].signal("pause", signal.SIGSTOP)
    stage.nodes.remove(rival := await stage.add_newcomer(0))
    await start_copies(stage, copies)
    shutil.copy(stage.card(rival), stage.shared)
    shutil.copy(stage.home(20) / "addresses.txt", stage.home(rival))
    stage.start(rival, more=[f"--follow={false[0]}"])
    async with asyncio.timeout(90):
        while await stage.phase(rival) != "following":
            await sleep(0.5)
        for copy in copies:
            await stage.nominate(copy, 3, rival)
        while not await stage.get(20, "/v1/handovers"):
            await sleep(0.5)
    for name in bots:
        stage.users[name].signal("resume", signal.SIGCONT)
    commands = [("look", "tick"), ("look", "me"), ("act", "say", "CALL")]
    for words, (code, answer, error) in zip(commands, await asyncio.gather(*(ada.command(*words, at=false, kill_after=20) for words in commands))):
        stage.expect("P55", code == 1 and not answer and "has forked" in error, f"`{' '.join(words[:2])}` at the copies exits with {code}: {answer or error[-150:]}")
    await sleep(30)
    stage.start(*stage.nodes)
    await stage.recover("the return of the first world")
    for words in (["replay", "--to=5", f"--work={stage.folder}/both"], ["verify", "--tick=5"]):
        code, output = await stage.command(0, *words, f"--from={stage.url(0)}", f"--from={false[0]}")
        stage.expect("P55 P88 P89", code != 0 and "has forked" in output, f"`{words[0]}` from both worlds exits with {code}: {output.strip()[-150:]}")
    await stage.kill(*copies, rival)
    await sleep(15)
    for life in lives:
        lines = (stage.folder / f"record/{life}.jsonl").read_text().splitlines()
        said = next((number for number, line in enumerate(lines) if "two_chains" in line or "TwoChains" in line), len(lines))
        shown = [event["tick"] for event in map(json.loads, lines[said:]) if event.get("hash")]
        stage.expect("P55", said < len(lines) and not shown, f"{life} {'said' if said < len(lines) else 'never said'} that there are two chains, and then showed {len(shown)} ticks")
    for name in bots:  # one that has ended, and stays, would never finish its calls
        stage.users[name].signal("kill", signal.SIGKILL)
