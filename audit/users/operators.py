"""Plots of disks that are old, lost or failing, and of operators who do what the guide says."""

import asyncio
import json
import os
import re
import shutil
from asyncio import sleep
from pathlib import Path

from plots import begin_flood, plot
from protocol import EntityProof, decode
from stage import ADMIN_PORT, Shell, strace

TIMED_OUT = 124


async def forgotten_ticks(stage, forget, meanwhile=lambda: sleep(10)):
    """Some witnesses are down for maintenance. After an outage they make a quorum with those who `forget`, and the rest return 20 s later."""
    quorum = stage.founding["quorum"]
    holders, forgetters, behind = stage.witnesses[:-quorum], stage.witnesses[-quorum:-stage.spare], stage.witnesses[-stage.spare:]
    await stage.kill(*behind, gently=True)
    await stage.back_up(*forgetters)
    await meanwhile()
    await (ada := Shell(stage, "cli-ada")).join()
    _, receipt, _ = await ada.command("act", "deposit", 30, "coin")
    _, before, _ = await ada.command("look", "tick", receipt["tick"])
    await sleep(2)
    holders += stage.newcomers
    await stage.kill(*holders, *forgetters, stage.follower)
    for node in forgetters:
        await forget(node)
    stage.start(*forgetters, *behind)
    await sleep(20)
    _, after, _ = await ada.command("look", "tick", receipt["tick"], kill_after=10)
    has_forked = after and after["state_hash"] != before["state_hash"]
    stage.expect("P2 P4 P21" if forget.__name__ == "found_again" else "P2 P4 P22", not has_forked,
                 f"tick {receipt['tick']} had the hash {before['state_hash'][:12]}, and now has {after and after['state_hash'][:12]}")
    code, me, words = await ada.command("look", "me", kill_after=10)
    stage.expect("P24", not after or me and me["record"], f"the citizen who was given a receipt in that tick: exit {code}, {str(me)[:80]} {words}")
    if has_forked:
        for name, tick in (("before", before), ("after", after)):
            (stage.folder / f"{name}.json").write_text(json.dumps(tick))
        code, words = await stage.command(0, "verify", "../before.json", "../after.json")
        stage.expect("P88", code and all(f"w{node}" in words for node in forgetters), f"`verify` of both: exit {code}, {words.strip()}")
    stage.start(*holders, stage.follower)
    await stage.recover_with_help("the last witnesses' return")
    for node in (*holders, stage.follower) if has_forked else ():
        files = [path.name for name in ("fork-*.json", "stopped-by-a-bug") for path in stage.home(node).rglob(name)]
        stage.expect("P85", any(name.startswith("fork") for name in files), f"node {node} has the first history, met the second, and wrote {files}")


async def restored(stage, is_rebooted, **options):
    async def restore(node):
        stage.roll_back(node)
        is_rebooted and stage.reboot(node)
    await forgotten_ticks(stage, restore, **options)


@plot(witnesses=4, users=2)
async def old_disks(stage, _):
    """After an outage two witnesses return on backups, a third on its own disk, and the fourth later. Nobody cheats, and no link is cut."""
    await restored(stage, is_rebooted=False)


@plot(witnesses=4, users=2)
async def old_disks_rebooted(stage, _):
    """The same, and the restored machines were rebooted."""
    await restored(stage, is_rebooted=True)


@plot(users=1)
async def three_old_disks_rebooted(stage, _):
    """The same with three of seven."""
    await restored(stage, is_rebooted=True)


@plot(witnesses=4, users=1, newcomers=1)
async def old_disks_and_an_old_seat(stage, _):
    """The same with four, but the backups are from before a hand-over, and the third to return has lost its seat by it."""
    async def hand_over():
        stage.nodes.remove(3)
        successor = await stage.hand_over(3, follow=0)
        await sleep(0.6 * (stage.first_ticks[successor] + 10 - stage.due()))
        stage.nodes.append(3)
    await restored(stage, is_rebooted=True, meanwhile=hand_over)


async def founded_again(stage, from_the_start):
    async def found_again(node):
        home = stage.home(node)
        stage.wipe(node)
        stage.reboot(node)
        (home / "founding.json").unlink()
        if from_the_start:
            (aside := home / "aside").mkdir()
            for path in (home / "witness.key", home / "hollowmere.toml", stage.card(node), home / f"w{node}.endorsement.json"):
                path.rename(aside / path.name)
            await stage.step(node, "card", SHARED=str(aside))
            (aside / "witness.key").replace(home / "witness.key")
        addresses = (home / "addresses.txt").read_text()
        for name in ("endorse", "seal"):
            await stage.step(node, name)
        (home / "addresses.txt").write_text(addresses)
        # If a step or the start is refused, the operator does as "A lost disk" says.
        if (await stage.step(node, "run", seconds=2))[0] != TIMED_OUT:
            shutil.copy(stage.home(0) / "founding.json", home)
            stage.wipe(node)
    await forgotten_ticks(stage, found_again)


@plot(witnesses=4, users=1)
async def founding_again(stage, _):
    """As `old_disks`, but the two have lost their disks. They restore their keys, and repeat the guide's `endorse` and `seal`."""
    await founded_again(stage, from_the_start=False)


@plot(witnesses=4, users=1)
async def founding_again_from_init(stage, _):
    """The same, but they begin with the guide's first step, and put the old key in place of the new one."""
    await founded_again(stage, from_the_start=True)


@plot(witnesses=4, users=1)
async def outage_beside_a_dead_one(stage, _):
    """One of four is dead. The rest are killed and return on their own disks: first without a reboot, and then with one."""
    await stage.kill(3)
    stage.nodes.remove(3)
    for is_rebooted in (False, True):
        await sleep(5)
        await stage.kill(0, 1, 2)
        is_rebooted and stage.reboot(0, 1, 2)
        stage.start(0, 1, 2)
        await stage.recover_with_help(f"a quorum came back on its own disks, {'after' if is_rebooted else 'without'} a reboot")
    stage.nodes.append(3)
    stage.start(3)
    await stage.recover("the dead one's return")


@plot(witnesses=4, users=1)
async def dead_and_wiped(stage, _):
    """One of four is dead, and another loses its disk. The tools must say what is so, and the halt must have an end."""
    await stage.kill(2, 3)
    stage.nodes.remove(3)
    stage.wipe(2)
    stage.reboot(2)
    stage.start(2)
    await sleep(15)
    _, words = await stage.command(0, "status")
    claims = [line for line in words.splitlines() if re.search(r"\bw2 +signs", line)]
    stage.expect("P75", not claims, f"in the halt, `status` says of the wiped witness {claims}")
    _, metrics = await stage.shell(2, f"curl -fsS {stage.url(2, ADMIN_PORT)}/metrics")
    code, _ = await stage.command(2, "verify", "--from=data/log", "--from=data/archive", "--tick=3")
    stage.expect("P73", code == 0 or "\nhollowmere_history_missing_ticks 0" not in metrics, f"it has tick 3, or does not say that no tick is missing: `verify` exits with {code}")
    await stage.recover_with_help("one of four died and another was wiped", patience=10)
    stage.nodes.append(3)
    stage.start(3)
    await stage.recover("the dead one's return")


@plot(witnesses=4, users=1)
async def states_lost(stage, _):
    """Every state folder is lost, and every log and archive is whole."""
    await stage.kill(*stage.nodes, gently=True)
    for node in stage.nodes:
        stage.wipe(node, ["state"])
    stage.start(*stage.nodes)
    await stage.recover("every state was lost", patience=45)


@plot(witnesses=4, users=1)
async def record_destroyed_in_a_halt(stage, _):
    """Every witness loses the record of a recent tick, and three lose their states. The follower has it, and returns later. Then its archive is copied into theirs."""
    await sleep(40)
    mark = bytes.fromhex((await stage.get(0, f"/v1/ticks/{stage.due() - 40}"))["header"]["previous"])
    await stage.kill(*stage.nodes, gently=True)
    stage.nodes.remove(stage.follower)
    for node in stage.witnesses:
        for path in stage.log_files(node, "history"):
            path.write_bytes(path.read_bytes().replace(mark, bytes(32)))
        node and stage.wipe(node, ["state"])
    stage.start(*stage.witnesses)
    await stage.recover("a record and three states were lost")
    stage.nodes.append(stage.follower)
    stage.start(stage.follower)
    await sleep(10)
    for node in stage.witnesses:
        await stage.shell(node, f"cp -rn {stage.home(stage.follower)}/data/archive/. data/archive; sync -f data/archive")
    await stage.recover("the copy of the follower's archive", patience=45)
    await sleep(15)


async def swap_after_a_long_halt(stage):
    """Returns whether the witness died with a cut of over 32 ticks ordered and not certified."""
    await stage.kill(2, 3)
    await sleep(30)
    failing = asyncio.create_task(stage.fail_syncs(1, 10, stage.log_files(1, "promises")))
    await sleep(1)
    stage.start(2)
    while not failing.done() and (status := (await stage.get(0, "/status", ADMIN_PORT))["status"])["ordered"] <= status["saved"] + 32:
        await sleep(0.05)
    is_caught = not failing.done()
    print(f"  ordered {status['ordered']}, saved {status['saved']}, due {stage.due()}", flush=True)
    await stage.kill(1)
    await failing
    stage.nodes.remove(1)
    stage.start(3)
    await stage.recover("three of four were up again, on their own disks", patience=45)
    stage.nodes.append(1)
    stage.start(1)
    await stage.recover("all were back")
    return is_caught


@plot(witnesses=4, users=2)
async def long_halt_then_a_swap(stage, _):
    """A third witness ends a halt of 30 s. Another votes, cannot write its attestation, and dies. The fourth comes in its place."""
    for _ in range(9):  # a round that misses the moment is judged like any other, and another follows
        if is_caught := await swap_after_a_long_halt(stage):
            break
        await sleep(3)
    stage.expect("", is_caught, "the plot caught a long cut between its ordering and its certificates")


@plot(witnesses=4, users=1, age_s=400)
async def one_failed_sync(stage, _):
    """After some megabytes of history, a sync of the open history file fails at every witness. No byte is damaged."""
    await stage.kill(stage.follower)
    first_tick = begin_flood(stage, stage.witnesses, processes=1)
    await sleep(0.6 * (first_tick + 90 - stage.due()))
    await asyncio.gather(*(stage.fail_syncs(node, 1, stage.log_files(node, "history")[-2:]) for node in stage.witnesses))
    await sleep(20)
    stage.start(stage.follower)
    await stage.recover("a failed sync", patience=45)


@plot(users=1)
async def disk_errors(stage, _):
    """Of seven, one has a bad sector in its log. Another's syncs fail for 5 s, and at its next start the kernel reports that once more."""
    await stage.fail_syncs(1, 5)
    await stage.recover("syncs failed for 5 s", patience=45)
    await stage.kill(0, 1)
    stage.start(0, under=[*strace("pread64:error=EIO", stage.log_files(0, "promises")[:1]), "-D"])
    stage.start(1, under=[*strace("fsync,syncfs:error=EIO:when=1", [stage.home(1) / "data/log"]), "-D", "--seccomp-bpf"])
    await stage.recover("a bad sector at node 0, and an old error at node 1", patience=45)
    for node in (0, 1):
        stage.expect("P74", (phase := await stage.phase(node)) == "signing", f"node {node} is {phase}, and stopped-by-a-bug is in {[it.parent.name for it in stage.home(node).rglob('stopped-by-a-bug')]}")


def flip_memory(stage, node, record, at):
    """Flips a bit of that byte, in every copy of the record. Returns how many there were."""
    stage.pause(node)
    stage.note("fault", fault="flip memory", node=node)
    count, process = 0, Path(f"/proc/{stage.processes[node].pid}")
    with open(process / "mem", "r+b", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) rw-p \S+ 00:00 ", (process / "maps").read_text(), re.MULTILINE):
            for chunk in range(int(start, 16), int(end, 16), 1 << 24):
                for found in re.finditer(re.escape(record), os.pread(memory.fileno(), min(int(end, 16) - chunk, (1 << 24) + len(record) - 1), chunk)):
                    count += os.pwrite(memory.fileno(), bytes([record[at] ^ 32]), chunk + found.start() + at)
    stage.resume(node)
    return count


async def bits_flip(stage, cases, field):
    for number, nodes in enumerate(cases):
        _, joined, _ = await (user := Shell(stage, f"cli-flip{number}")).join(at=(door := [stage.url(0)]))
        await sleep(2)
        record = decode(EntityProof.read, bytes.fromhex((await stage.get(0, f"/v1/entities/{joined['citizen']}"))["proof"])).record
        copies = [await asyncio.to_thread(flip_memory, stage, node, record, record.index(field)) for node in nodes]
        await sleep(3)
        deed = asyncio.create_task(user.command("act", "deposit", 5, "coin", at=door))
        await sleep(10)
        reports = [len(list(stage.home(node).rglob("divergence-*.json"))) for node in nodes]
        phases = [await stage.phase(node) for node in stage.witnesses]
        for node in nodes:
            if (stop := stage.home(node) / "data/log/stopped-by-a-bug").exists():  # `no_node_ends` reports it
                stop.unlink()
                stage.start(node)
        if len(nodes) == 1:
            stage.expect("P84", all(copies) and all(reports) and deed.done(), f"node {nodes[0]} had {copies[0]} copies of the record changed, and wrote {reports[0]} reports of a divergence")
        else:
            stage.expect("P84", all(copies) and phases == ["split_vote"] * 4 and not deed.done(), f"with two against two, the witnesses say {phases}")
            await stage.kill(*nodes)
            stage.start(*nodes)
        stage.expect("P84", await stage.recover(f"a bit flipped at {nodes}"), f"the nodes {nodes} are mended")
        stage.note("fault", fault="mend memory", node=nodes[0])
        await deed
        await user.command("look", "me", at=[stage.url(nodes[0])])
        await sleep(3)


@plot(witnesses=4, users=1)
async def bad_memory(stage, _):
    """A bit of a citizen's 30 coins flips in the memory of one witness, of the follower, and of two witnesses alike. Then that citizen acts."""
    await bits_flip(stage, [[1], [stage.follower], [2, 3]], (30).to_bytes(8, "little"))


@plot(witnesses=4, users=1)
async def bad_memory_in_a_name(stage, _):
    """The same with a letter of its name, which the scenes hold too."""
    await bits_flip(stage, [[1], [stage.follower]], b"cli-flip")


@plot(witnesses=4, users=1, newcomers=2)
async def hostile_nomination(stage, _):
    """A leaver runs the guide's `retire` while one cheat nominates URLs that read like a retirement. Then the seat really changes hands."""
    key = stage.home(0) / "witness.key"
    secret, decoy = key.read_text(), await stage.add_newcomer(1)
    stage.nodes.remove(decoy)
    shutil.copy(stage.card(decoy), stage.shared)
    for words in (" is retired", "\nhere w0 is retired: gone", ' "phase":"retired"', "retired"):
        await stage.nominate(3, 0, decoy, url=f"http://a.example/{words}")
        await sleep(2)
        await stage.step(0, "retire", seconds=4)
        stage.expect("P25 P90", key.exists() and key.read_text() == secret, f"the key of a witness that has its seat outlives `retire` beside a nomination of {words!r}")
        key.exists() or key.write_text(secret)
    successor = await stage.hand_over(0, follow=1)
    code, words = await stage.step(0, "retire", seconds=200)
    stage.expect("P87", code == 0 and not key.exists() and stage.due() >= stage.first_ticks[successor] - 1,
                 f"after a true hand-over from tick {stage.first_ticks[successor]}, `retire` ends at tick {stage.due()} with {code}, and erases the key: {words[-100:]}")
    await stage.see_off(0, successor)
    await stage.recover("the hand-over")


@plot(witnesses=4, users=0)
async def operators_tools(stage, _):
    """Links in the shared folder, a key given as a list, a forged entity for `verify`, and a witness that has lost its settings."""
    for node, name in ((10, "w10.address"), (11, "w11.card.json")):
        stage.home(node).mkdir()
        (stage.shared / name).symlink_to(key := stage.home(node) / "witness.key")
        await stage.step(node, "card")
        stage.expect("P25", key.exists() and f"w{node}" not in key.read_text(), f"a key outlives the guide's first step beside a link to it named {name}")
    await sleep(5)
    entity = await stage.get(0, "/v1/entities/0")
    (stage.folder / "entity.json").write_text(json.dumps(entity | {"proof": "00"}))
    code, words = await stage.command(0, "verify", "../entity.json")
    stage.expect("P88", code, f"`verify` of an entity with a false proof: exit {code}, {words[-150:]}")

    await stage.kill(0)
    secret = (stage.home(0) / "witness.key").read_text().strip()[-64:]
    for flag in ("--addresses", "--config"):
        _, words = await stage.command(0, "witness", "--until-stdin-closes", f"{flag}=witness.key")
        stage.expect("P91", secret not in words, f"a key that is given as {flag} is not printed")
    (stage.home(0) / "hollowmere.toml").rename(stage.folder / "settings")
    stage.wipe(0)
    attempt = asyncio.create_task(stage.step(0, "run", seconds=12))
    await sleep(10)
    stage.expect("P73 P78", (phase := await stage.phase(0)) != "following", f"with its key, founding.json and addresses.txt alone, a witness is {phase}")
    await attempt
    (stage.folder / "settings").rename(stage.home(0) / "hollowmere.toml")
    stage.wipe(0)
    stage.start(0)
    await stage.recover("a lost disk")
