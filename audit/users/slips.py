"""Plots in which a command is given the wrong file or folder, or meets a failing disk. No key and no tick may be lost by that."""

import asyncio
import json
import shlex
import shutil
from asyncio import sleep

from plots import plot
from stage import ADMIN_PORT, Shell, strace


@plot(witnesses=4, users=0, newcomers=1, age_s=900)
async def wrong_files(stage, _):
    """Commands that write or erase are pointed at keys, at a witness's folders, or at the other witness of a yearly rotation."""
    async def slip(node, script, keeps, seconds=6):
        before = {path: path.read_bytes() for path in keeps}
        code, words = await stage.shell(node, script, seconds)
        lost = [path for path, data in before.items() if not path.exists() or path.read_bytes() != data]
        promises = "P25" if keeps is keys else "P3 P24"
        stage.expect(promises, before and not lost, f"`{script}` exits with {code}, and destroys {[path.name for path in lost]}: {words.strip()[-130:]}")
        for path in lost:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.unlink(missing_ok=True)
            path.touch(0o600)
            path.write_bytes(before[path])

    successor = await stage.hand_over(3, follow=1)
    await Shell(stage, "cli-ada").join()
    await Shell(stage, "cli-bob").join()
    keys, url = [*stage.folder.glob("w*/witness.key"), stage.folder / "cli-bob.json"], stage.url(1)
    await stage.kill(0, gently=True)
    for target in ("witness.key", "../cli-bob.json"):
        for script in (f"verify --from {url} --tick 1 --save {target}", f"found assemble ../shared/w[0-3].card.json --name x --starts 1day --entities 2000 --state-mb 1 --out {target}",
                       f"found seal ../shared/draft.json ../shared/*.endorsement.json --out {target}", f"act grant {target} --as ../cli-ada.json", f"join Eve --at {url} --as {target}"):
            await slip(0, f"hollowmere {script}", keys)
    for script in ("init w0", "init other --dir .", f"replay --from {url} --to 3 --work ."):
        await slip(0, f"hollowmere {script}", keys)
    shutil.copytree(stage.home(0), stage.folder / "whole")
    for script in (f"replay --from {url} --to 3 --work data/archive", f"replay --from {url} --to 3 --work data/log", f"replay --from {url} --to 3 --work data",
                   "witness --state-folder data/archive", "witness --state-folder data/log --log-folder data/state", "witness --state-folder data/log", "witness --state-folder .",
                   "witness --log-folder data/archive", "witness --archive data/state --state-folder data/archive"):
        await slip(0, f"hollowmere {script}", [*(stage.home(0) / "data/archive").rglob("*.ticks"), stage.home(0) / "witness.key"], seconds=4)
        shutil.rmtree(stage.home(0))
        shutil.copytree(stage.folder / "whole", stage.home(0))
    stage.wipe(0)
    stage.start(0)
    await stage.recover("the slips")
    await stage.kill(stage.follower, gently=True)
    for folder in ("data/archive", "data", "."):
        await slip(stage.follower, f"hollowmere witness --follow {url} --index-hours 1 --index-folder {folder}", [*(stage.home(stage.follower) / "data/archive").rglob("*.ticks")], seconds=4)
    stage.start(stage.follower)

    while await stage.phase(3) != "retired":
        await sleep(1)
    leavers_port = f"--listen-admin {stage.host(3)}:{ADMIN_PORT}"
    for node, script in ((successor, ""), (successor, leavers_port), (successor, f"{leavers_port} --name w3"), (0, leavers_port), (3, f"--key ../w{successor}/witness.key")):
        await slip(node, f"hollowmere retire {script}", keys)
    await stage.see_off(3, successor)
    await stage.recover("the hand-over")


@plot(witnesses=4, users=0)
async def keys_on_a_bad_disk(stage, _):
    """`replace-key` and `join` fail, or are killed, at each sync, rename, link and removal in turn. Changes of key are also signed now and sent later, or raced from a copy."""
    async def run(name, *words, under=(), before=""):
        return await stage.shell(stage.follower, before + shlex.join([*under, "hollowmere", *words, f"--as=../{name}.json", f"--at={stage.url(0)}"]), 40)

    async def controls(name, after):
        await sleep(1.5)
        for _ in range(2):
            code, words = await run(name, "act", "say", "still here")
            if code == 0:
                break
        stage.expect("P25 P33", code == 0, f"{name} acts after {after}" + f": exit {code}, {words[-200:]}" * bool(code))
        return code == 0

    async def fail_at(calls, how):
        for number in range(1, 9):
            name, under = f"key{next(stage.numbers)}", strace(f"{calls}:{how}:when={number}{'+' * how.endswith('ENOSPC')}")
            first = await run(name, "join", name, under=under)
            await sleep(1.5)
            await run(name, "join", name)
            if await controls(name, f"`join` met {how} at its {calls} number {number}, exited with {first[0]}, and was given again"):
                code, _ = await run(name, "act", "replace-key", under=under)
                await controls(name, f"`replace-key` met {how} at its {calls} number {number}, and exited with {code}")

    async def signed_only(name, sent, between):
        await run(name, "join", name)
        actions = []
        for words in (["act", "replace-key", "--sign-only"], *between):
            code, words = await run(name, *words)
            actions += [json.loads(line) for line in words.splitlines() if line.startswith("{")][:1]
        answer = await stage.get(0, "/v1/actions", json=actions[sent]) if actions else "nothing was signed"
        await controls(name, f"`replace-key --sign-only`, {between}, and the sending of action {sent}: {str(answer)[:60]}")

    async def raced(name):
        await run(name, "join", name)
        shutil.copy(stage.folder / f"{name}.json", stage.folder / f"{name}-copy.json")
        codes = [code for code, _ in await asyncio.gather(*(run(it, "act", "replace-key") for it in (name, f"{name}-copy")))]
        works = [(await run(it, "act", "say", "still here"))[0] for it in (name, f"{name}-copy")]
        stage.expect("P25 P33", 0 in works and all(code or not it for code, it in zip(codes, works)), f"two copies replace the key at once, and exit with {codes}. Then they act, and exit with {works}")

    async def no_room(name):
        await run(name, "join", name)
        code, _ = await run(name, "act", "replace-key", before="trap '' XFSZ; ulimit -f 0; ")
        await controls(name, f"`replace-key` could write nothing, and exited with {code}")

    only = ["act", "replace-key", "--sign-only"]
    await asyncio.gather(no_room("full"), *(raced(f"race{n}") for n in range(3)), signed_only("later0", 0, []), signed_only("later1", 0, [only]), signed_only("later2", -1, [only]),
                         signed_only("later3", 0, [["look", "me"], ["act", "say", "x", "--sign-only"]]))
    for calls in ("fsync,fdatasync", "rename,renameat,renameat2", "link,linkat,unlink,unlinkat"):
        await asyncio.gather(*(fail_at(calls, how) for how in ("error=EIO", "error=ENOSPC", "signal=KILL")))
