"""Runs a trial of a world that shares its history, and destroys most of its fragments as the last phase begins.

As many seats lose theirs as may cheat, and as many more as the slack allows: 35 of 64. This exits with 0 only if the trial kept
its promises, old history was small enough, what was left gave every tick, and repair restored all that was lost.
"""

import json
import shutil
import subprocess
import sys
import time
import tomllib
from argparse import ArgumentParser
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from packs import shared_ticks


def first_whole_tick(archive: Path) -> int:
    """A segment may reach back before the tick that the seat has noted. With none, the newest ticks are in its log."""
    noted = [int.from_bytes(note.read_bytes()[-8:], "little") for note in archive.glob("fragments/whole-from.*.note")]
    return min([int(path.name[:12]) for path in archive.glob("[0-9]*/[0-9]*")] + (noted or [0]))


def chapters_before(archive: Path, end: int) -> list[Path]:
    return [folder for folder in archive.glob("fragments/[0-9]*") if int(folder.name) < end]


def first_fragments(archive: Path, seat: int, end: int) -> dict[Path, bytes]:
    return {path: path.read_bytes() for folder in chapters_before(archive, end) for path in folder.glob(f"*-{seat}-*.fragment")}


def read_ms(url: str) -> int:
    began = time.monotonic()
    build_opener(ProxyHandler({})).open(url, timeout=30).read()
    return round(1000 * (time.monotonic() - began))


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
        if not end:
            sys.exit("Some seat has deleted no chapter yet.")
        kept_bytes = max(sum(path.stat().st_size for folder in chapters_before(it, end) for path in folder.iterdir()) for it in archives)
        lost = [first_fragments(archives[seat], seat, end) for seat in range(loser_count)]
        left = [args.out / "left" / str(seat) for seat in range(loser_count, seats)]
        for archive, copy in zip(archives[loser_count:], left):
            for folder in chapters_before(archive, end):
                shutil.copytree(folder, copy / "fragments" / folder.name)
        for archive in archives[:loser_count]:
            shutil.rmtree((archive / "fragments").rename(archive.parent / "lost"))
        lost_at = time.monotonic()

        urls = [line.split()[2] for line in (archives[0].parent / "addresses.txt").read_text().splitlines()]
        reads = sorted(read_ms(f"{urls[-1 - at]}/v1/ticks/{end - 1 - 3 * at}/receipts/7") for at in range(8))
        repair_s = None
        while repair_s is None and trial.poll() is None:
            time.sleep(1)
            if all(first_fragments(archives[seat], seat, end) == files for seat, files in enumerate(lost)):
                repair_s = round(time.monotonic() - lost_at)

    sources = [word for copy in left for word in ("--from", copy)]
    replay = subprocess.run([args.programs / "hollowmere", "replay", "--founding", run / "founding.json", "--to", str(end - 1),
                             "--work", args.out / "replayed", *sources], check=False)
    ticks = list(shared_ticks(json.loads((run / "founding.json").read_bytes()), left))
    saving, saving_min = sum(it.plain_bytes for it in ticks) / kept_bytes, 25 * seats / 64
    print(f"For ticks 1 to {end - 1}, the fullest seat kept {kept_bytes:,} bytes: 1/{saving:.1f} of their plain size (limit 1/{saving_min:g}).")
    print(f"{loser_count} of {seats} seats lost their fragments. The rest gave {len(ticks)} ticks, up to {ticks[-1].state_hash.hex()}.")
    print(f"Old receipts then took {reads} ms.")
    print("Repair did not end." if repair_s is None else f"Every lost fragment was back, bit for bit, after {repair_s} s.")
    return trial.returncode == replay.returncode == 0 and len(ticks) == end - 1 and saving >= saving_min and repair_s is not None and all(lost)


if __name__ == "__main__":
    sys.exit(not main())
