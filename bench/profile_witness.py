#!/usr/bin/env python3
"""Runs a trial with phantoms, and profiles its real witness through the measured phase.

    bench/profile_witness.py target/release/hollowmere-lab trial workloads/box-record.toml --out DIR

Needs `perf`, and the right to sample the kernel. Prints the profile, and leaves it in DIR/profile.txt
with each stage's busiest functions.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

HERTZ = 499
SAMPLE_MS = 1000 / HERTZ

# A sample belongs to the first name that its innermost matching frame has.
STAGES = {
    "lab's wrappers": r"hollowmere_lab::(faults::(links|sockets|cards|wire)|tap)",
    "votes, certificates": r"commonware_consensus|ordering::engine|attester|blst|replica::signer",
    "signatures": r"checker::check|add_signatures|keys::verify_all|cryptography_curve25519",
    "reading pages ahead": r"::prefetch$|read_ahead|feeds::prefetch",
    "checkpoints, spills": r"state::store|housekeeper|::scrub",
    "dropping old ticks": r"Patch::absorb|drop_in_place<\S*(Executed|SavedTick|Scenes|World)",
    "history": r"hollowmere_history|history_writer|ZSTD|TickRecord|Inputs::outcomes",
    "log": r"host::wal|commonware_runtime::storage",
    "unpacking batches": r"lanes::packing|Batch::parse",
    "ordering": r"hollowmere_ordering",
    "replica": r"hollowmere_witness",
}
BY_THREAD = {
    "state": "execution",
    "leisure": "checks at leisure",
    "links": "links",
    "gateway": "gateway",
    "door": "door",
}
STEPS = {
    "sort the inputs": r"inputs_on|protocol::sort",
    "hash the inputs": r"root_on",
    "plan": r"^<?hollowmere_state::turns::plan",
    "serial turns, settlement": r"turns::serial::(Serial|settle)",
    "turns in windows": r"turns::windows",
    "turns": r"turns::Turns::run",
    "gather the changes": r"Played::|keep_up",
    "receipts": r"protocol::receipt",
    "scenes": r"state::scenes|protocol::scene",
    "entities and their tree": r"entities::update|next_world",
    "free the drafts": r"drop_in_place<(alloc::vec::Vec<)?hollowmere_state::turns",
    "the rest of a tick": r"execute_on|Job::run",
}
# For a stolen task, whose stack does not say who began it.
STOLEN_STEPS = {
    "turns": r"turns::runner",
    "entities and their tree": r"state::(entities|sights)",
    "trees' tops": r"state::tree",
}
STEAL = r"wait_until_cold|work_while"
IDLE = r"sched_yield|rayon_core::sleep|crossbeam_(deque|epoch)|find_work"
CAUSES = {
    "page faults": r"exc_page_fault",
    "reading pages": r"sys_pread",
    "locks": r"parking_lot|Entities::lock",
    "the allocator": r"^_?mi_",
}


@cache
def name_of(frame: str, patterns: tuple[tuple[str, str], ...]) -> str | None:
    return next((name for name, pattern in patterns if re.search(pattern, frame)), None)


@dataclass
class Sample:
    thread: str
    at_ms: float
    frames: list[str]  # the innermost first
    is_kernel: bool

    def named(self, names: dict[str, str]) -> str | None:
        patterns = tuple(names.items())
        return next(filter(None, (name_of(frame, patterns) for frame in self.frames)), None)

    @cached_property
    def stage(self) -> str:
        by_frames = self.named(STAGES)
        if by_frames == "lab's wrappers" and self.thread == "links" and self.is_kernel:
            return "links"
        if by_frames in ("lab's wrappers", "checkpoints, spills"):
            return by_frames
        return BY_THREAD.get(self.thread) or by_frames or "other"

    def step(self) -> str | None:
        """None while the thread only looks for work."""
        steal = [at for at, frame in enumerate(self.frames) if re.search(STEAL, frame)]
        own = Sample(self.thread, self.at_ms, self.frames[: min(steal, default=None)], False)
        if steal and not any("execute" in frame or "hollowmere" in frame for frame in own.frames):
            return None
        if own.named({"idle": IDLE}):
            return None
        return own.named(STEPS) or own.named(STOLEN_STEPS) or "unnamed tasks"


def samples_in(data: Path) -> Iterator[Sample]:
    script = ["perf", "script", "-i", str(data), "--no-inline", "-F", "comm,tid,time,ip,sym"]
    text = subprocess.run(script, capture_output=True, text=True, check=True).stdout
    last: dict[str, list[str]] = {}
    for block in text.split("\n\n"):
        head, *lines = block.strip().split("\n")
        if lines:
            thread, number, seconds = head.rstrip(": ").rsplit(maxsplit=2)
            frames = [line.strip().partition(" ")[2] for line in lines]
            # Assembly code cannot be unwound, so it counts for what its thread did just before.
            if len(frames) <= 2:
                frames = frames[:1] + last.get(number, [])[1:]
            last[number] = frames
            is_kernel = lines[0].strip().startswith("ffff")
            yield Sample(re.sub(r"-\d+$", "", thread), float(seconds) * 1000, frames, is_kernel)


def waited_ms(pid: int) -> float:
    """How long the threads that execute have been ready to run without a core."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    total = 0
    for task in tasks:
        try:
            if (task / "comm").read_text().startswith("state-"):
                total += int((task / "schedstat").read_text().split()[1])
        except (FileNotFoundError, ProcessLookupError):
            continue  # a passing thread has ended
    return total / 1e6


def witness_of(trial: int) -> int:
    children = subprocess.run(
        ["pgrep", "-P", str(trial), "-f", "^hollowmere-lab witness"],
        capture_output=True,
        check=True,
    )
    return int(children.stdout)


def by_stage(samples: list[Sample], seconds: float, actions: float) -> Iterator[str]:
    yield f"{'stage':22} cores  µs/action  of it kernel"
    stages: defaultdict[str, list[Sample]] = defaultdict(list)
    for sample in samples:
        stages[sample.stage].append(sample)
    for name, own in [*sorted(stages.items(), key=lambda it: -len(it[1])), ("all", samples)]:
        cores, each = len(own) / HERTZ / seconds, 1e6 / HERTZ / actions
        kernel = sum(sample.is_kernel for sample in own)
        yield f"{name:22} {cores:5.2f} {len(own) * each:7.2f} {kernel * each:7.2f}"


def inside_execution(
    samples: list[Sample], spans: list[tuple[float, float]], waited: float
) -> Iterator[str]:
    """All figures are means for one tick. Each moment is shared among the threads that work in it."""
    starts = [start for start, _ in spans]
    within = [
        it
        for it in samples
        if it.at_ms > starts[0] and it.at_ms < spans[bisect(starts, it.at_ms) - 1][1]
    ]
    per_tick = SAMPLE_MS / len(spans)
    own = [(it, it.step()) for it in within if it.stage == "execution"]
    working = [(it, step) for it, step in own if step]
    times = [it.at_ms for it, _ in working]
    wall: defaultdict[str, float] = defaultdict(float)
    alone: defaultdict[str, float] = defaultdict(float)
    for it, step in working:
        busy = bisect(times, it.at_ms + SAMPLE_MS / 2) - bisect(times, it.at_ms - SAMPLE_MS / 2)
        wall[step] += per_tick / busy
        alone[step] += per_tick / busy if busy <= 2 else 0
    mean_ms = sum(end - start for start, end in spans) / len(spans)
    yield (
        f"execution takes {mean_ms:.0f} ms. Its threads work {len(working) * per_tick:.0f} ms, spin "
        f"{(len(own) - len(working)) * per_tick:.0f}, and wait for a core {waited / len(spans):.0f}"
    )
    yield f"{'step':25} wall  of it on 1-2 threads  processor"
    counts = Counter(step for _, step in working)
    for step in sorted(wall, key=lambda it: -wall[it]):
        yield f"{step:25} {wall[step]:5.1f} {alone[step]:5.1f} {counts[step] * per_tick:6.1f}"
    yield f"{'no thread works':25} {mean_ms - sum(wall.values()):5.1f}"
    causes = Counter(it.named(CAUSES) for it, _ in working if it.named(CAUSES))
    yield "of the work: " + ", ".join(f"{it} {n * per_tick:.0f}" for it, n in causes.most_common())
    others = Counter(it.stage for it in within if it.stage != "execution")
    yield "meanwhile: " + ", ".join(f"{it} {n * per_tick:.0f}" for it, n in others.most_common(6))


def busiest_functions(samples: list[Sample], actions: float) -> Iterator[str]:
    """Each leaf with the innermost of our own functions above it."""
    functions: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for it in samples:
        ours = next((frame for frame in it.frames if "hollowmere" in frame), "")
        leaf = "kernel" if it.is_kernel else it.frames[0]
        name = leaf if leaf == ours else f"{leaf} < {ours}"
        functions[it.stage][re.sub(r"(\w+::)+(?=\w+::\w+)|hollowmere_", "", name)] += 1
    for stage, counts in sorted(functions.items(), key=lambda it: -it[1].total()):
        yield f"{stage}, µs/action:"
        for name, count in counts.most_common(14):
            yield f" {count * 1e6 / HERTZ / actions:.2f} {name[:90]}"


def main(command: list[str]) -> int:
    out = Path(command[command.index("--out") + 1])
    (out / "run.json").unlink(missing_ok=True)
    trial = subprocess.Popen(command)
    while not (out / "run.json").exists():
        if trial.poll() is not None:
            return trial.returncode
        time.sleep(0.2)
    phases = tomllib.loads((out / "workload.toml").read_text())["phase"]
    number = next(at for at, phase in enumerate(phases) if phase.get("measured"))
    begin_s = json.loads((out / "run.json").read_text())["start_ms"] / 1000
    begin_s += sum(phase["for_s"] for phase in phases[:number])
    time.sleep(max(0, begin_s - time.time()))

    # In memory, so that the witness has its disk to itself.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        data, pid = Path(scratch) / "perf.data", witness_of(trial.pid)
        for_s = phases[number]["for_s"] - 1
        record = f"perf record -q -B -k CLOCK_REALTIME -e cpu-clock -F {HERTZ} -m 4096 -p {pid}"
        record += f" --call-graph dwarf,16384 -o {data} -- sleep {for_s}"
        with subprocess.Popen(record.split()):
            waited = -waited_ms(pid)
            time.sleep(for_s)
            waited += waited_ms(pid)
        status = trial.wait()
        samples = sorted(samples_in(data), key=lambda it: it.at_ms)

    founding = json.loads((out / "founding.json").read_text())
    spans = []
    for line in (out / "witnesses/0/stages.jsonl").read_text().splitlines():
        tick, stages = json.loads(line)
        due_ms = founding["founded_at_ms"] + tick * founding["tick_ms"]
        if (
            stages["executed"]
            and samples[0].at_ms < due_ms < samples[-1].at_ms - stages["executed"]
        ):
            spans.append((due_ms + stages["executing"], due_ms + stages["executed"]))
    seconds = (samples[-1].at_ms - samples[0].at_ms) / 1000
    per_s = json.loads((out / "report.json").read_text())["phantoms"][number]["world_per_s"]
    if not spans:
        sys.exit("the witness executed no tick of the measured phase")
    summary = [
        *by_stage(samples, seconds, per_s * seconds),
        *inside_execution(samples, spans, waited),
    ]
    print("\n".join(summary))
    details = busiest_functions(samples, per_s * seconds)
    (out / "profile.txt").write_text("\n".join([*summary, *details, ""]))
    return status


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
