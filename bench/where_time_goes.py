#!/usr/bin/env python3
"""Prints where the time went in one phase of a trial on many machines, as Markdown.

    bench/where_time_goes.py GATHERED SAMPLES --phase 1

GATHERED is the folder that `hollowmere-lab gather` made. SAMPLES holds, at any depth, what
`sample_machine.py` printed on each witness's machine, as witness-N.samples.gz.
"""

import argparse
import gzip
import json
import tomllib
from bisect import bisect
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from statistics import median
from typing import Any

from sample_machine import COUNTERS

# Each step's name, and the stages at which it begins and ends.
STEPS = [
    ("The 600 ms before the boundary", "tick before", "boundary"),
    ("The proposal arrives, with its batches", "boundary", "proposed"),
    ("Execution, beside the votes", "executing", "executed"),
    ("Two rounds of votes", "proposed", "ordered"),
    ("Previews match, and it signs", "ordered", "attested"),
    ("The certificate", "attested", "certified"),
    ("The record is synced", "certified", "saved"),
    ("The round to players", "saved", "delivered"),
]
STATES = ("computing", "sending", "disk", "waiting")


@dataclass
class Machine:
    number: int
    about: dict[str, Any]
    stages: dict[int, dict[str, int]]  # by tick, in ms after its boundary
    times: list[int]
    totals: dict[str, list[int]]  # the counters, and the ms that it spent in each state

    def risen(self, counter: str, begin: float, end: float) -> float:
        return self.reading(counter, end) - self.reading(counter, begin)

    def reading(self, counter: str, at: float) -> float:
        after = min(max(bisect(self.times, at), 1), len(self.times) - 1)
        (early, late), totals = self.times[after - 1 : after + 1], self.totals[counter]
        share = min(max((at - early) / max(late - early, 1), 0), 1)
        return totals[after - 1] + share * (totals[after] - totals[after - 1])


def state_of(sample: dict[str, int], ms: int, cores: int, link_mbit_s: int) -> str:
    """The first resource of which it used at least half."""
    shares = {
        "computing": sample["busy_us"] / 1000 / cores,
        "sending": max(sample["sent_bytes"], sample["received_bytes"]) * 8 / link_mbit_s / 1000,
        "disk": sample["disk_ms"],
    }
    return next((state for state, used_ms in shares.items() if used_ms >= ms / 2), "waiting")


def lines(path: Path) -> Iterator[Any]:
    return map(json.loads, path.read_text().splitlines() if path.exists() else [])


def read_machine(run: Path, samples: Path, due: dict[int, int], link_mbit_s: int) -> Machine:
    number = int(samples.name.removeprefix("witness-").partition(".")[0])
    head, *text = gzip.decompress(samples.read_bytes()).decode().splitlines()
    about, rows = json.loads(head), [list(map(int, row.split())) for row in text]
    times = [row[0] for row in rows]
    columns: dict[str, list[int]] = {it: [] for it in [*COUNTERS, *STATES]}
    for before, (at, *counts) in zip([times[0], *times], rows, strict=False):
        sample = dict(zip(COUNTERS, counts, strict=True))
        sample[state_of(sample, at - before, about["cores"], link_mbit_s)] = at - before
        for name, column in columns.items():
            column.append(sample.get(name, 0))

    records, tick_ms = run / "witnesses" / str(number), due[min(due) + 1] - due[min(due)]
    stages = {
        tick: {"tick before": -tick_ms, "boundary": 0} | {name: ms for name, ms in own.items() if ms is not None}
        # A witness that restarts notes ticks again, and the first note counts.
        for tick, own in reversed([*lines(records / "stages.jsonl")])
        if tick in due
    }
    for tick, streams, at in lines(records / "rounds.jsonl"):
        if tick in stages and "delivered" not in stages[tick]:
            stages[tick] |= {"delivered": at - due[tick], "streams": streams}
    totals = {name: list(accumulate(column)) for name, column in columns.items()}
    return Machine(number, about, stages, times, totals)


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * share), len(ordered) - 1)]


def row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def in_order(machines: list[Machine], tick: int, begin: str, end: str) -> list[Machine]:
    """Those that took part in that step, the first to finish it first."""
    took_part = [it for it in machines if {begin, end} <= it.stages.get(tick, {}).keys()]
    return sorted(took_part, key=lambda it: it.stages[tick][end])


def steps(machines: list[Machine], due: dict[int, int], link_mbit_s: int) -> Iterator[str]:
    yield row("Step", "Half", "90%", "Last", "Computing", "Sending", "Disk", "Waiting", "Cores", "Link out")
    yield row("---", *["---:"] * 9)
    for name, begin, end in STEPS:
        finished: dict[float, list[float]] = {0.5: [], 0.9: [], 1.0: []}
        used: dict[str, float] = dict.fromkeys([*COUNTERS, *STATES], 0)
        for tick, due_ms in due.items():
            order = in_order(machines, tick, begin, end)
            for share, times in finished.items() if order else ():
                times.append(rank((it.stages[tick][end] for it in order), share))
            for machine in order[: round(len(order) * 0.9)]:
                span = [due_ms + machine.stages[tick][stage] for stage in (begin, end)]
                for counter in used:
                    used[counter] += machine.risen(counter, *span)
        if ms := sum(used[state] for state in STATES):
            yield row(
                name,
                *(f"{median(it):,.0f} ({max(it):,.0f})" if any(it) else "" for it in finished.values()),
                *(f"{used[state] / ms:.0%}" for state in STATES),
                f"{used['busy_us'] / 1000 / ms:.1f}",
                f"{used['sent_bytes'] * 8 / link_mbit_s / 1000 / ms:.0%}",
            )


def last_ones(machines: list[Machine], due: dict[int, int]) -> Iterator[str]:
    """The machines that were most often among the last tenth, beside the middle one."""
    span = min(due.values()), max(due.values())
    last: dict[str, Counter[int]] = {}
    for _, begin, end in (STEPS[1], STEPS[2], STEPS[-1]):
        orders = (in_order(machines, tick, begin, end) for tick in due)
        last[end] = Counter(it.number for order in orders for it in order[round(len(order) * 0.9) :])

    def cells(machine: Machine) -> list[object]:
        def typical(stage: str, since: str = "boundary") -> str:
            own = [it for it in machine.stages.values() if {stage, since} <= it.keys()]
            return f"{median(it[stage] - it[since] for it in own):,.0f}" if own else ""

        def mean(counter: str) -> float:
            return machine.risen(counter, *span) / 1000 / (span[1] - span[0])

        return [
            machine.about["processor"] + ("" if machine.about["ifma"] else ", no IFMA"),
            *(f"{counts[machine.number] / len(due):.0%}" for counts in last.values()),
            typical("executed", "executing"),
            typical("streams"),
            *(f"{mean(counter):.2f}" for counter in ("witness_us", "busy_us", "stolen_us")),
            f"{mean('sent_bytes') * 8:,.0f}",
        ]

    yield row(
        "Witness", "Processor", "Last to hold", "to execute", "to deliver", "Execution, ms",
        "Streams", "Its cores", "The machine's", "Stolen", "Mbit/s out",
    )  # fmt: skip
    yield row("---", "---", *["---:"] * 9)
    named = {number for counts in last.values() for number, _ in counts.most_common(3)}
    by_cores = sorted(machines, key=lambda it: it.risen("witness_us", *span))
    for machine in by_cores:
        if machine.number in named:
            yield row(machine.number, *cells(machine))
    for name, share in (("Least processor time", 0), ("The middle one", 0.5)):
        yield row(name, *cells(by_cores[int(len(by_cores) * share)]))
    cores = sum(it.risen("witness_us", *span) for it in machines) / 1000 / (span[1] - span[0])
    yield f"\nThe mean witness used {cores / len(machines):.2f} cores."


def actions(phase: dict[str, Any]) -> Iterator[str]:
    legs = next(it for it in phase["legs"] if it["witness"] is None)
    yield row("An action, ms", "Typical", "Slowest 1%")
    yield row("---", "---:", "---:")
    for name, waits in (
        ("Until its tick's boundary", legs["inclusion_ms"]),
        ("From there until it is verified", legs["delivery_ms"]),
        ("**The wait**", phase["wait_ms"]),
    ):
        yield row(name, *("never" if waits[it] is None else f"{waits[it]:,}" for it in ("p50", "p99")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gathered", type=Path)
    parser.add_argument("samples", type=Path)
    parser.add_argument("--phase", type=int, required=True, help="counted from 0")
    args = parser.parse_args()
    run: Path = args.gathered
    founding = json.loads((run / "founding.json").read_text())
    phase = json.loads((run / "report.json").read_text())["phases"][args.phase]
    network = tomllib.loads((run / "workload.toml").read_text())["network"]
    link_mbit_s = network.get("link_mbit_s") or network["witness_mbit_s"]

    founded_ms, tick_ms = founding["founded_at_ms"], founding["tick_ms"]
    begin_ms = json.loads((run / "run.json").read_text())["start_ms"] + phase["from_s"] * 1000
    first, count = int((begin_ms - founded_ms) / tick_ms) + 1, int(phase["for_s"] * 1000 / tick_ms)
    due = {tick: founded_ms + tick * tick_ms for tick in range(first, first + count)}
    files = args.samples.rglob("witness-*.samples.gz")
    machines = [read_machine(run, path, due, link_mbit_s) for path in files]
    if not machines:
        parser.error(f"{args.samples} holds no witness-N.samples.gz")
    for table in (actions(phase), steps(machines, due, link_mbit_s), last_ones(machines, due)):
        print("\n".join(table), end="\n\n")


if __name__ == "__main__":
    main()
