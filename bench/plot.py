"""Draws latency.svg, the wait against the load, from the reports in results/: python3 bench/plot.py"""

import json
import math
import pathlib

BENCH = pathlib.Path(__file__).parent
FLOOR_S = 1.09
# A wait this long or longer is drawn hollow, at the top edge.
TOP_S = 12


def hollowmere(report, *phase_indexes):
    """The load that was certified and the wait, in those phases of one report."""
    phases = json.loads((BENCH / "results" / report).read_text())["phases"]
    chosen = [phases[index] for index in phase_indexes] or [phase for phase in phases if phase["measured"]]
    return [(phase["certified_per_s"], (phase["wait_ms"]["p99"] or math.inf) / 1000) for phase in chosen]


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
    return round(330 - 300 * math.log(seconds) / math.log(TOP_S))


def text(left, top, words, colour="#444", anchor="start"):
    return f'<text x="{left}" y="{top}" fill="{colour}" text-anchor="{anchor}">{words}</text>'


lines = [
    ("#000000", "Hollowmere, 64 witnesses on 4-core machines, 20 GB", hollowmere("full-peak/2027-01-02-046f48e.json", 1) + hollowmere("full-storm/2027-01-02-046f48e.json", 2)),
    ("#c2261a", "Hollowmere, 64 witnesses on 2-core machines, 20 GB", hollowmere("full-peak/2027-01-02-046f48e-2.json", 1)),
    ("#1a7f4b", "Hollowmere, 13 witnesses on 4-core machines, 20 GB", hollowmere("mid-triple/2027-01-02-f90a53f.json", 0, 1, 3)),
    ("#8a3fa0", "An older Hollowmere, 64 witnesses on 8-core machines, 20 GB", hollowmere("full-surge/2027-01-01-80d04f2.json", 1, 2)),
    ("#5fb88a", "An older Hollowmere, 64 witnesses on one quiet machine, worst of 3", side_by_side()[0]),
    ("#b08a00", "CometBFT, 64 validators on that quiet machine, best of 3", side_by_side()[1]),
    ("#5566bb", "CometBFT, 4 validators on one busy machine", cometbft(4)),
]
svg = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 700 540" font-family="sans-serif" font-size="13">']
svg += ['<rect width="700" height="540" fill="white"/>', text(8, 18, "The slowest 1%'s wait for a certified result, at 200 ms round trips")]
for seconds in (1, 2, 3, 5, 10):
    svg += [f'<path d="M60 {y(seconds)}H680" stroke="#e4e4e4"/>', text(52, y(seconds) + 4, f"{seconds} s", anchor="end")]
svg += [text(x(rate), 348, f"{rate:,}", anchor="middle") for rate in (500, 2_000, 5_000, 10_000, 30_000, 90_000)]
svg += [text(680, 368, "actions a second", anchor="end"), text(680, y(FLOOR_S) - 4, f"our floor, {FLOOR_S} s", "#777", "end")]
svg += [f'<path d="M60 {y(FLOOR_S)}H680" stroke="#777" stroke-dasharray="5 4"/>']
# The first line is drawn last, so that no other hides it.
for row, (colour, name, points) in reversed(list(enumerate(lines))):
    places = [(x(rate), y(min(wait, TOP_S))) for rate, wait in points]
    svg += [f'<polyline points="{" ".join(f"{a},{b}" for a, b in places)}" fill="none" stroke="{colour}" stroke-width="2"/>']
    for left, top in places:
        fill = "white" if top == y(TOP_S) else colour
        svg += [f'<circle cx="{left}" cy="{top}" r="3.5" fill="{fill}" stroke="{colour}"/>']
    svg += [text(60, 388 + 19 * row, f"● {name}", colour)]
svg += [text(60, 388 + 19 * len(lines), f"○ The slowest 1% waited over {TOP_S} s, or their actions were never certified")]
(BENCH / "latency.svg").write_text("\n".join(svg + ["</svg>\n"]))
