"""Sixteen seats that share their history as in docs/reference/shared-history.md, with chapters of 12 s and days of 18 s, and lose it."""

import asyncio
import shutil
import time
from asyncio import sleep
from collections.abc import Callable
from pathlib import Path

import protocol
import world as audit
from growth import remove, see_all_off
from handovers import until_tick
from packs import shared_ticks
from plots import Nemesis, plot
from stage import Stage

CHAPTER_TICKS, NEEDED, QUORUM, MAY_LOSE = 20, 4, 11, 5 + 3


def archive(stage: Stage, node: int) -> Path:
    return stage.home(node) / "data/archive"


def whole_from(stage: Stage, node: int) -> int:
    try:
        return max((int.from_bytes(note.read_bytes()[-8:], "little") for note in archive(stage, node).glob("fragments/whole-from.*.note")), default=0)
    except FileNotFoundError:
        return 0


def lacking(stage: Stage, nodes: list[int], end: int) -> list[tuple[int, int]]:
    """Each seat and chapter before `end` without that seat's own fragment."""
    seats = {int(card["name"][1:]): seat for seat, card in enumerate(stage.founding["witnesses"])}
    return [(node, first) for node in nodes for first in range(0, end, CHAPTER_TICKS) if not any(archive(stage, node).glob(f"fragments/{first or 1:012}/{NEEDED}-{seats[node]}-*.fragment"))]


async def comes_true(holds: Callable[[], object], patience: float) -> bool:
    end = time.time() + patience
    while not holds() and time.time() < end:
        await sleep(1)
    return bool(holds())


async def vote(stage: Stage, nodes: list[int], *flags: str) -> None:
    for code, words in await asyncio.gather(*(stage.command(node, "share-history", *flags) for node in nodes)):
        assert code == 0, words


async def begin_to_share(stage: Stage) -> int:
    """Returns a tick before which every seat has deleted its whole copy."""
    terms = f"--chapter-ticks={CHAPTER_TICKS}", "--day-ticks=30"
    await vote(stage, stage.witnesses[:QUORUM - 1], *terms)
    await sleep(8)
    stage.expect("P115", not any(stage.folder.glob("w*/data/archive/fragments/*/*")), "one vote short of a quorum, nothing is coded")
    await vote(stage, stage.witnesses[QUORUM - 1:], *terms)
    await sleep(25)
    stage.expect("P115", max(whole_from(stage, node) for node in stage.witnesses) <= 1, "during the notice, nothing is deleted")
    assert await comes_true(lambda: all(whole_from(stage, node) >= 2 * CHAPTER_TICKS for node in stage.witnesses), 120), "some seat has not deleted two chapters"
    return min(whole_from(stage, node) for node in stage.witnesses)


async def expect_decoded(stage: Stage, nodes: list[int], end: int, when: str) -> None:
    """From copies of those seats' fragments alone, by the second decoder and by `replay`."""
    copies = [stage.folder / f"left/{node}" for node in nodes]
    for node, copy in zip(nodes, copies):
        for folder in (it for it in archive(stage, node).glob("fragments/[0-9]*") if int(it.name) < end):
            shutil.copytree(folder, copy / "fragments" / folder.name, ignore=shutil.ignore_patterns("*#*"))
    try:
        last = (await asyncio.to_thread(list, shared_ticks(stage.founding, copies)))[-1]
        stage.note("decoded", tick=last.number, hash=last.state_hash.hex())
        result = last.number
    except (protocol.Invalid, IndexError) as error:
        result = repr(error)
    code, words = await stage.command(0, "replay", *(f"--from={it}" for it in copies if it.exists()), "--to", end - 1, "--work", stage.folder / "left/work")
    stage.expect("P116 P117", (result, code) == (end - 1, 0), f"{when}, the fragments of {nodes} must give the ticks up to {end - 1}: {result}, and `replay` exits with {code} {words[-200:] * bool(code)}")
    shutil.rmtree(stage.folder / "left")


async def expect_repaired(stage: Stage, end: int, after: str) -> None:
    began = time.time()
    await comes_true(lambda: not lacking(stage, stage.witnesses, end), 120)
    stage.expect("P117", not (left := lacking(stage, stage.witnesses, end)), f"{time.time() - began:.0f} s after {after}, these seats lack fragments of chapters before tick {end}: {left}")


@plot(witnesses=16, users=1)
async def lost_fragments(stage: Stage, _: float) -> None:
    """Eight of 16 seats lose their fragments at once: by wipes, deletion and rot. The world halts. Then all others are wiped, four at a time. The follower is down."""
    end = await begin_to_share(stage)
    await stage.kill(stage.follower)
    stage.nodes.remove(stage.follower)
    seats = stage.chance.sample(stage.witnesses, len(stage.witnesses))
    await stage.kill(*seats[:4])
    for node in seats[:4]:
        stage.wipe(node)
    for node in seats[4:6]:
        stage.note("fault", fault="delete fragments", node=node)
        shutil.rmtree((archive(stage, node) / "fragments").rename(stage.home(node) / "lost"))
    for node in seats[6:MAY_LOSE]:
        stage.note("fault", fault="rot fragments", node=node)
        for path in archive(stage, node).glob("fragments/*/*.fragment"):
            with open(path, "r+b") as file:
                audit.rot(file, path.stat().st_size, stage.chance)
    await expect_decoded(stage, seats[-NEEDED:], end, "after the loss")

    await stage.kill(*(halters := seats[MAY_LOSE:MAY_LOSE + 2]))
    await sleep(3)
    code, words = await stage.command(0, "replay", f"--from={stage.url(seats[-1])}", "--to", end - 1, "--work", stage.folder / "in-a-halt")
    stage.expect("P117", code == 0, f"in a halt, `replay` of the shared ticks from one witness exits with {code} {words[-200:] * bool(code)}")
    stage.start(*halters, *seats[:4])
    for wiped in (seats[8:12], seats[12:], seats[4:8], []):
        if not await stage.recover_with_help("four wipes", 90):
            break
        stage.forgetful.clear()
        await expect_repaired(stage, end := max(whole_from(stage, node) for node in seats), "the wiped seats signed again")
        await stage.kill(*wiped)
        for node in wiped:
            stage.wipe(node)
        stage.start(*wiped)
    await expect_decoded(stage, stage.chance.sample(seats, NEEDED), end, "after every seat has lost its disk")
    stage.wipe(stage.follower)
    stage.nodes.append(stage.follower)
    stage.start(stage.follower)
    await stage.recover("the follower's return on an empty disk")


@plot(witnesses=16, users=1)
async def shared_storms(stage: Stage, minutes: float) -> None:
    """The storms on 16 seats while they delete. After each, the fragments must give all that any seat has deleted. Then six seats stop the deleting."""
    await stage.back_up(*stage.nodes)
    end, nemesis, deadline = await begin_to_share(stage), Nemesis(stage), time.time() + 60 * minutes
    while time.time() < deadline:
        await nemesis.storm(30, gap=stage.chance.choice([0.7, 1, 2]), longest=25)
        await expect_decoded(stage, stage.witnesses, end := max(end, *(whole_from(stage, node) for node in stage.witnesses)), "after a storm")
        if not await nemesis.recover("a storm"):
            return
        await expect_repaired(stage, end, "a storm")
    await vote(stage, stage.chance.sample(stage.witnesses, 6), "--stop")
    await sleep(3)
    end = max(whole_from(stage, node) for node in stage.witnesses)
    await sleep(26)
    stage.expect("P115", end == (later := max(whole_from(stage, node) for node in stage.witnesses)), f"after the stop, deleting went from tick {end} to {later}")


@plot(witnesses=16, users=1)
async def sharing_ends(stage: Stage, _: float) -> None:
    """Two low seats of 16 are removed, and of two that they renumber, one loses its disk at the switch and one its log. Each seat must then hold all history whole again."""
    await begin_to_share(stage)
    await stage.kill(stage.follower)
    stage.nodes.remove(stage.follower)
    await until_tick(stage, await remove(stage, leavers := stage.chance.sample(range(10, 16), 2)))  # seats go by name: w0, w1, w10 and so on, to w9
    end = max(whole_from(stage, node) for node in stage.witnesses)
    await stage.kill(8, 9)
    stage.wipe(8)
    stage.wipe(9, ["log"])  # a log keeps its newest 64 MiB, so only this leaves the seat without the ticks that it has given up
    stage.start(8, 9)
    await stage.recover_with_help("two wipes at the switch", 60)
    for node, (code, words) in zip(leavers, await asyncio.gather(*(stage.step(node, "holders") for node in leavers))):
        stage.expect("P69 P117", code == 0, f"`holders` of node {node} exits with {code}: {words[-200:]!r}")
    await see_all_off(stage, leavers)
    await sleep(25)
    for node in stage.witnesses:
        code, words = await stage.command(node, "replay", "--from=data/archive", "--from=data/log", "--to", end - 1, "--threads=1", "--work", stage.home(node) / "replayed")
        stage.expect("P117", code == 0, f"below 16 seats, `replay` of node {node}'s disk alone exits with {code} {words[-200:] * bool(code)}")
    stage.nodes.append(stage.follower)
    stage.start(stage.follower)
    await stage.recover("the follower's return")
