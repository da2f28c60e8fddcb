"""Audits a hollowmere program from outside: real witnesses under load and faults, judged by what their clients got."""

import argparse
import asyncio
import json
import os
import shutil
import signal
import time
from collections import Counter
from hashlib import sha256
from itertools import pairwise
from pathlib import Path

import promises
import selftest
import stories
import trial
from evidence import Evidence

AUDIT = Path(__file__).resolve().parent


def parse_arguments():
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("binary", type=Path)
    length = parser.add_mutually_exclusive_group(required=True)
    length.add_argument("--commit", help="the full run, which writes to audit/reports/: the commit that the binary was built from")
    length.add_argument("--short", action="store_true", help="4 witnesses, no check of speed, and the checker's own tests")
    parser.add_argument("--story", action="append", choices=[s.__name__ for s in stories.FULL + stories.SHORT], metavar="NAME",
                        help="act out only this one of stories.py, to look into a finding; may be repeated")
    parser.add_argument("--witnesses", type=int, choices=range(4, 11), metavar="4..10", help="with --story: this many, so that more can be spared")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, default=AUDIT.parent / "target/audit", help="where a failed run's record and logs stay")
    return parser.parse_args()


def figures(e):
    fates = Counter("forged" if event["forged"] else e.fate(action)[0] or "without a fate" for action, event in e.signed.items())
    faults = Counter(event["fault"] for event in e.events["fault"])
    refusals = Counter(reason for _, reason, _ in e.refusals)
    delays = sorted(e.delays().values()) or [float("nan")]
    yield f"- {max(e.first_seen, default=0)} ticks, {len(e.certificates)} distinct certificates, {e.answers} answers."
    for name, counts in (("Actions", fates), ("Refusals", refusals), ("Faults", faults)):
        yield f"- {name}: " + ", ".join(f"{count} {what}" for what, count in counts.most_common()) + "."
    pulses = [event["at"] for event in e.events["pulse"]]
    yield f"- {len(e.events['disk'])} logs examined after a kill. The audit itself stood still for {max(b - a for a, b in pairwise(pulses)):.2f} s at most."
    yield f"- From boundary to first client, with a healthy quorum: median {delays[len(delays) // 2]:.3f} s, most {delays[-1]:.3f} s."
    if losses := [f"{delay:.2f} s ({loss['how']} {len(loss['nodes'])})" for loss, delay, _ in e.after_a_lost_leader()]:
        yield "- The slowest tick after a leader was lost, alone or with those next in line: " + ", ".join(losses) + "."
    loads = [event["load"] for event in e.events["story"]] or [float("nan")]
    yield f"- The machine's load average was {min(loads):.0f} to {max(loads):.0f}, on {os.cpu_count()} cores."
    yield "\n| Story | Began | Lasted, s | Then all were ready in, s |\n| --- | --- | --- | --- |"
    for story in e.events["story"]:
        yield f"| {story['name']} | {story['began']:.1f} | {story['mended'] - story['began']:.1f} | {story['at'] - story['mended']:.1f} |"


def verdicts(judged):
    yield "| Check | Promise | Cases | Broken |\n| --- | --- | --- | --- |"
    for promise, (cases, complaints) in judged.items():
        yield f"| `{promise.__name__}` | {promise.__doc__} | {cases} | {len(complaints)} |"
    yield ""
    for promise, (_, complaints) in judged.items():
        yield from (f"- **{promise.__name__}**: {complaint.strip()}" for complaint in complaints[:10])


def main():
    arguments, began = parse_arguments(), time.time()
    name = time.strftime("%Y-%m-%d-%H%M%S", time.gmtime())
    folder = arguments.work.resolve() / name
    witnesses, players, plot, checks = (4, 6, stories.SHORT, promises.UNTIMED) if arguments.short else (7, 64, stories.FULL, promises.ALL)
    if arguments.story:
        witnesses, plot = arguments.witnesses or witnesses, [getattr(stories, story) for story in arguments.story]

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that no paused witness is left behind
    folder.mkdir(parents=True)
    binary = Path(shutil.copy(arguments.binary, folder))  # a build may replace the original meanwhile
    record = asyncio.run(trial.run(binary, folder, witnesses, players, plot, arguments.seed))
    with open(folder / "record.jsonl", "w") as file:
        file.writelines(json.dumps(event) + "\n" for event in record)

    evidence = Evidence(record)
    judged = {promise: promises.judge(promise, evidence) for promise in checks}
    if arguments.story:
        judged = {promise: verdict for promise, verdict in judged.items() if verdict[0]}  # a few stories may not touch them all
    results = [(promise.__name__, not complaints) for promise, (_, complaints) in judged.items()]
    if arguments.short and not arguments.story:
        results += [*selftest.vectors(), *selftest.doctored(record)]
    failed = [test for test, passed in results if not passed]

    report = "\n".join([
        f"# Audit {name}: " + ("FAILED " + ", ".join(failed) if failed else "every check passed") + "\n",
        f"- Commit {arguments.commit or 'not given'}, program's SHA-256 {sha256(binary.read_bytes()).hexdigest()}.",
        f"- {witnesses} witnesses, 1 follower, {players} players, seed {arguments.seed}, {time.time() - began:.0f} s in all.",
        *figures(evidence), "", *verdicts(judged),
    ]).replace(str(folder), ".").rstrip() + "\n"
    print(report)
    if arguments.commit:
        (AUDIT / "reports" / f"{name}-{arguments.commit[:8]}.md").write_text(report)
    if failed:
        print(f"The record and the logs are in {folder}")
    else:
        shutil.rmtree(folder)
    print(f"audit: {len(results) - len(failed)} passed, {len(failed)} failed")
    return bool(failed)


if __name__ == "__main__":
    raise SystemExit(main())
