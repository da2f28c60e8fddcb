"""Draws latency.svg, the wait against the load: python3 bench/plot.py results/load-steps/REPORT.json"""

import json
import math
import pathlib
import sys

BENCH = pathlib.Path(__file__).parent
FLOOR_S = 1.09
# From a study before this repository: 64 validators, each on its own machine, its best setting at each load.
COMETBFT_64_MACHINES = [(500, 2.07), (2_000, 2.37), (5_000, 2.95), (10_000, 6.35), (15_000, 9.04)]


def hollowmere(report):
    phases = [phase for phase in json.loads((BENCH / report).read_text())["phases"] if phase["measured"]]
    return [(phase["certified_per_s"], phase["wait_ms"]["p99"] / 1000) for phase in phases if phase["wait_ms"]["p99"]]


def full_peak():
    """Its worst run."""
    return [max((point for path in (BENCH / "results/full-peak").glob("*.json") for point in hollowmere(path)), key=lambda point: point[1])]


def full_surge():
    """The measured phase and the one beyond it."""
    phases = json.loads((BENCH / "results/full-surge/2027-01-01-80d04f2.json").read_text())["phases"][1:]
    return [(phase["certified_per_s"], phase["wait_ms"]["p99"] / 1000) for phase in phases]


def cometbft(validators):
    """Its best run at each load."""
    best = {}
    for path in (BENCH / "results/cometbft").glob(f"v{validators}-*.json"):
        rate = int(next(part for part in path.stem.split("-") if part.startswith("r"))[1:])
        if p99 := json.loads(path.read_text())["wait_ms"]["p99"]:
            best[rate] = min(best.get(rate, math.inf), p99 / 1000)
    return sorted(best.items())


def side_by_side():
    """Hollowmere's worst of three runs at each load, and CometBFT's best."""
    both = json.loads((BENCH / "results/box-steps/beside-cometbft.json").read_text())
    waits = lambda runs: [(run["wait_ms"]["p99"] or math.inf) / 1000 for run in runs]
    ours = [(runs[0]["certified_per_s"], max(waits(runs))) for runs in zip(*(run["phases"] for run in both["hollowmere"]))]
    return ours, [(runs[0]["offered_per_s"], min(waits(runs))) for runs in zip(*both["cometbft"])]


def x(rate):
    return round(60 + 620 * math.log(rate / 400) / math.log(200_000 / 400))


def y(seconds):
    return round(330 - 300 * math.log(seconds) / math.log(12))


def text(left, top, words, colour="#444", anchor="start"):
    return f'<text x="{left}" y="{top}" fill="{colour}" text-anchor="{anchor}">{words}</text>'


lines = [
    ("#000000", "Hollowmere, 64 witnesses on 4-core machines, 20 GB, worst of 3", full_peak()),
    ("#8a3fa0", "Hollowmere, 64 witnesses on 8-core machines, 20 GB, 120,000 online, one run", full_surge()),
    ("#1a7f4b", "Hollowmere, 32 witnesses on 4-core machines, 20 GB", hollowmere(sys.argv[1])),
    ("#5fb88a", "Hollowmere, 64 witnesses on one quiet machine, worst of 3", side_by_side()[0]),
    ("#c2571a", "CometBFT, 64 validators on 2-core machines (earlier study)", COMETBFT_64_MACHINES),
    ("#b08a00", "CometBFT, 64 validators on that quiet machine, best of 3 (at 5,000/s it fell behind)", side_by_side()[1]),
    ("#5566bb", "CometBFT, 4 validators on one busy machine", cometbft(4)),
]
svg = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 700 520" font-family="sans-serif" font-size="13">']
svg += ['<rect width="700" height="520" fill="white"/>', text(8, 18, "The slowest 1%'s wait for a certified result, at 200 ms round trips")]
for seconds in (1, 2, 3, 5, 10):
    svg += [f'<path d="M60 {y(seconds)}H680" stroke="#e4e4e4"/>', text(52, y(seconds) + 4, f"{seconds} s", anchor="end")]
svg += [text(x(rate), 348, f"{rate:,}", anchor="middle") for rate in (500, 2_000, 5_000, 10_000, 30_000, 90_000, 150_000)]
svg += [text(680, 368, "actions a second", anchor="end"), text(680, y(FLOOR_S) - 4, f"our floor, {FLOOR_S} s", "#777", "end")]
svg += [f'<path d="M60 {y(FLOOR_S)}H680" stroke="#777" stroke-dasharray="5 4"/>']
for row, (colour, name, points) in enumerate(lines):
    places = [(x(rate), y(min(wait, 12))) for rate, wait in points]
    svg += [f'<polyline points="{" ".join(f"{a},{b}" for a, b in places)}" fill="none" stroke="{colour}" stroke-width="2"/>']
    svg += [f'<circle cx="{a}" cy="{b}" r="3.5" fill="{colour}"/>' for a, b in places]
    svg += [text(60, 388 + 19 * row, f"● {name}", colour)]
(BENCH / "latency.svg").write_text("\n".join(svg + ["</svg>\n"]))
