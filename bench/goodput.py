"""Goodput as the load grows fourfold, short of processor and short of link.

    python3 bench/goodput.py run LAB SEED [TRIAL OPTIONS]   eight trials side by side, as root on 32 cores; prints a line for each
    python3 bench/goodput.py plot                           draws goodput.svg from results/goodput.json
"""

import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile

BENCH = pathlib.Path(__file__).parent
# A title, the players, and the least load. A bot sends at most 2 actions a tick, which is about four times that.
SHORTAGES = {
    "cores": ("Seven witnesses on one core", 2_400, 2_000),
    "link": ("Links of 12 Mbit/s, declared as 40", 1_900, 1_500),
}
CORES_EACH = 4


def loads(shortage: str) -> list[int]:
    return [SHORTAGES[shortage][2] * times for times in (1, 2, 3, 4)]


def workload(shortage: str, load: int, seed: int) -> str:
    text = (BENCH.parent / f"workloads/box-overload-{shortage}.toml").read_text()
    text = re.sub(r"(?m)^seed = .*", f"seed = {seed}", text)
    _, online, least = SHORTAGES[shortage]
    head, calm = text.split("[[phase]]")[:2]
    for key, value in {"for_s": 14, "online": online, "actions_per_s": least // 2}.items():
        calm = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", calm)
    rush = f"for_s = 22\nmeasured = true\nactions_per_s = {load}\n"
    return "[[phase]]\n".join([head, calm, rush, f"for_s = 16\nactions_per_s = {least // 2}\n"])


def summary(out: pathlib.Path) -> dict[str, object]:
    if not (out / "report.json").exists():
        return {}
    report = json.loads((out / "report.json").read_text())
    rush = report["phases"][1]
    return {
        "goodput": round(rush["in_time_per_s"]),
        "certified": round(rush["certified_per_s"]),
        "connections": round(rush["connections_per_s"]),
        "late": report["ticks_late"],
        "normal_s": [row["wait_normal_s"] for row in report["comebacks"]],
        "broken": [name for name, is_kept in report["promises"].items() if is_kept is False],
    }


def run(lab: str, seed: int, options: list[str]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        trials = []
        for index, (shortage, load) in enumerate((shortage, load) for shortage in SHORTAGES for load in loads(shortage)):
            out = pathlib.Path(folder, f"{shortage}-{load}")
            out.with_suffix(".toml").write_text(workload(shortage, load, seed))
            own = ",".join(map(str, cores[index * CORES_EACH :][:CORES_EACH]))
            words = ["taskset", "-c", own, lab, "trial", f"{out}.toml", "--out", str(out), *options]
            trials.append((out, subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)))
        for out, trial in trials:
            trial.wait()
            print(out.name, *summary(out).values())


def text(left: float, top: float, words: str, colour: str = "#444", anchor: str = "start") -> str:
    return f'<text x="{left:.0f}" y="{top:.0f}" fill="{colour}" text-anchor="{anchor}">{words}</text>'


def plot() -> None:
    builds = json.loads((BENCH / "results/goodput.json").read_text())["builds"]
    most = max(run["goodput"] for build in builds for runs in build["runs"].values() for run in runs)
    scale = 200 / (most // 1_000 * 1_000 + 1_000)
    svg = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 700 360" font-family="sans-serif" font-size="13">']
    svg += ['<rect width="700" height="360" fill="white"/>', text(8, 18, "Actions verified within 2 s, per second. Each dot is a run")]
    for left, (shortage, (title, _, _)) in zip((60, 410), SHORTAGES.items()):
        svg.append(text(left, 44, title))
        for goodput in range(0, most + 1_000, 1_000):
            top = 260 - goodput * scale
            svg += [f'<path d="M{left} {top:.0f}h270" stroke="#e4e4e4"/>', text(left - 6, top + 4, f"{goodput:,}", anchor="end")]
        lefts = {load: left + 15 + 80 * index for index, load in enumerate(loads(shortage))}
        svg += [text(at, 278, f"{load:,}", anchor="middle") for load, at in lefts.items()]
        svg.append(text(left + 270, 296, "offered, per second", anchor="end"))
        for build in builds:
            tops = {at: sorted(260 - run["goodput"] * scale for run in build["runs"][f"{shortage}-{load}"]) for load, at in lefts.items()}
            medians = " ".join(f"{at},{each[len(each) // 2]:.0f}" for at, each in tops.items())
            svg.append(f'<polyline points="{medians}" fill="none" stroke="{build["colour"]}" stroke-width="2"/>')
            svg += [f'<circle cx="{at}" cy="{top:.0f}" r="3" fill="{build["colour"]}"/>' for at, each in tops.items() for top in each]
    svg += [text(60, 316 + 17 * row, build["name"], build["colour"]) for row, build in enumerate(builds)]
    (BENCH / "goodput.svg").write_text("\n".join([*svg, "</svg>\n"]))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["run", lab, seed, *options]:
            run(lab, int(seed), options)
        case ["plot"]:
            plot()
        case _:
            sys.exit(__doc__)
