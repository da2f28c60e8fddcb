"""Runs a trial of a world that shares its history, and destroys most of its fragments as the last phase begins.

As many seats lose theirs as may cheat, and as many more as the slack allows: 35 of 64. This exits with 0 only if the trial kept
its promises, old history was small enough, what was left gave every tick, repair restored all that was lost, every seat pledged
it again, and the slowest 1% of the players meanwhile waited no more than 5% longer than before.
"""

import json
import shutil
import subprocess
import sys
import time
import tomllib
from argparse import ArgumentParser
from contextlib import suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from packs import shared_ticks
from protocol import FIRST_PLEDGER, EntityProof, Reader, decode



def given_up_before(archive: Path) -> int:
    return min((int.from_bytes(note.read_bytes()[-8:], "little") for note in archive.glob("fragments/whole-from.*.note")), default=0)


def first_whole_tick(archive: Path) -> int:
    """A segment may reach back before the tick that the seat has noted. With none, the newest ticks are in its log."""
    return min([int(path.name[:12]) for path in archive.glob("[0-9]*/[0-9]*")] + [given_up_before(archive)])


def chapters_before(archive: Path, end: int) -> list[Path]:
    return [folder for folder in archive.glob("fragments/[0-9]*") if int(folder.name) < end]


def first_fragments(archive: Path, seat: int, end: int) -> dict[Path, bytes]:
    return {path: path.read_bytes() for folder in chapters_before(archive, end) for path in folder.glob(f"*-{seat}-*.fragment")}


def get(url: str) -> dict:
    return json.load(build_opener(ProxyHandler({})).open(url, timeout=30))


def read_ms(url: str) -> int:
    began = time.monotonic()
    get(url)
    return round(1000 * (time.monotonic() - began))


def pledge_of(url: str, seat: int) -> tuple[int, range]:
    """The tick of the seat's certified pledge, and the chapters of which that names its first fragment."""
    r = Reader(decode(EntityProof.read, bytes.fromhex(get(f"{url}/v1/entities/{FIRST_PLEDGER + seat}")["proof"])).record)
    r.take(1 + 8)
    r.option(lambda r: (r.take(8 + 8), r.option(lambda r: r.take(8))))
    _, tick, _ = r.take(1 + 8), r.uint(8), r.take(8 + 4)
    holdings = r.list(lambda r: (r.take(1 + 4 + 32), range(r.uint(4), r.uint(4)), r.take(8)))
    return tick, holdings[0][1] if holdings else range(0)


def main() -> bool:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder with hollowmere and hollowmere-lab")
    parser.add_argument("workload", type=Path)
    parser.add_argument("out", type=Path, help="a new folder")
    args = parser.parse_args()
    workload = tomllib.loads(args.workload.read_text())
    seats, chapter_ticks = workload["world"]["witnesses"], workload["world"]["share_history"]["chapter_ticks"]
    loser_count, run, scratch = (seats - 1) // 3 + 7 * seats // 32, args.out / "run", args.out / "disks"
    scratch.mkdir(parents=True)

    # The trial ends by itself, and leaving this block waits for that.
    with subprocess.Popen([args.programs / "hollowmere-lab", "trial", args.workload, "--out", run, "--scratch", scratch]) as trial:
        while not (run / "run.json").exists() and trial.poll() is None:
            time.sleep(1)
        start_s = json.loads((run / "run.json").read_bytes())["start_ms"] / 1000
        time.sleep(start_s + sum(phase["for_s"] for phase in workload["phase"][:-1]) - time.time())

        archives = [next(scratch.glob(f"*/{seat}/archive")) for seat in range(seats)]
        end = min(map(first_whole_tick, archives)) // chapter_ticks * chapter_ticks
        shared_end = min(map(given_up_before, archives))
        if not end:
            sys.exit("Some seat has deleted no chapter yet.")
        kept_bytes = max(sum(path.stat().st_size for folder in chapters_before(it, end) for path in folder.iterdir()) for it in archives)
        lost = [first_fragments(archives[seat], seat, shared_end) for seat in range(loser_count)]
        left = [args.out / "left" / str(seat) for seat in range(loser_count, seats)]
        for archive, copy in zip(archives[loser_count:], left):
            for folder in chapters_before(archive, shared_end):
                shutil.copytree(folder, copy / "fragments" / folder.name)
        for archive in archives[:loser_count]:
            shutil.rmtree((archive / "fragments").rename(archive.parent / "lost"))
        lost_at = time.monotonic()

        urls = [line.split()[2] for line in (archives[0].parent / "addresses.txt").read_text().splitlines()]
        reads = sorted(read_ms(f"{urls[-1 - at]}/v1/ticks/{end - 1 - 3 * at}/receipts/7") for at in range(8))
        repair_s = None
        while repair_s is None and trial.poll() is None:
            time.sleep(1)
            if all(first_fragments(archives[seat], seat, shared_end) == files for seat, files in enumerate(lost)):
                repair_s = round(time.monotonic() - lost_at)

        # A pledge from before the loss names the same chapters, so only a later one counts.
        unpledged, chapters = set(range(seats)), set(range(shared_end // chapter_ticks))
        with suppress(OSError):
            repaired_in = int(get(f"{urls[-1]}/v1/status")["newest"])
            while unpledged and trial.poll() is None:
                time.sleep(1)
                pledges = {seat: pledge_of(urls[seat], seat) for seat in unpledged}
                unpledged = {seat for seat, (tick, held) in pledges.items() if tick < repaired_in or chapters - set(held)}
        pledged_s = round(time.monotonic() - lost_at)

    sources = [word for copy in left for word in ("--from", copy)]
    replay = subprocess.run([args.programs / "hollowmere", "replay", "--founding", run / "founding.json", "--to", str(shared_end - 1),
                             "--work", args.out / "replayed", *sources], check=False)
    ticks = list(shared_ticks(json.loads((run / "founding.json").read_bytes()), left))
    saving, saving_min = sum(it.plain_bytes for it in ticks[:end - 1]) / kept_bytes, 25 * seats / 64
    print(f"For ticks 1 to {end - 1}, the fullest seat kept {kept_bytes:,} bytes: 1/{saving:.1f} of their plain size (limit 1/{saving_min:g}).")
    print(f"{loser_count} of {seats} seats lost their fragments. The rest gave {len(ticks)} ticks, up to {ticks[-1].state_hash.hex()}.")
    print(f"Old receipts then took {reads} ms.")
    print("Repair did not end." if repair_s is None else f"Every lost fragment was back, bit for bit, after {repair_s} s.")
    print(f"After {pledged_s} s, {seats - len(unpledged)} of {seats} seats had pledged every shared chapter anew.")
    before_ms, during_ms = (phase["wait_ms"]["p99"] or float("inf") for phase in json.loads((run / "report.json").read_bytes())["phases"][-2:])
    print(f"The slowest 1% waited {before_ms} ms before the loss, and {during_ms} ms after it (limit {1.05 * before_ms:.0f}).")
    is_kept = trial.returncode == replay.returncode == 0 and len(ticks) == shared_end - 1 and saving >= saving_min
    return is_kept and all(lost) and repair_s is not None and not unpledged and during_ms / before_ms <= 1.05


if __name__ == "__main__":
    sys.exit(not main())
