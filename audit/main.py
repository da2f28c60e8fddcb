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

import game
import promises
import protocol
import seats
import selftest
import stories
import trial
from evidence import Evidence
from trial import Plan

AUDIT = Path(__file__).resolve().parent
STORIES = {"plain": stories.FULL + stories.SHORT, "flooded": stories.FULL_FLOODED + stories.SHORT_FLOODED, "handed": seats.HANDED, "shaken": seats.SHAKEN}


def parse_arguments():
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("binary", type=Path)
    length = parser.add_mutually_exclusive_group(required=True)
    length.add_argument("--commit", help="the full run, which writes to audit/reports/: the commit that the binary was built from")
    length.add_argument("--short", action="store_true", help="4 witnesses, no check of speed, and the checker's own tests")
    parser.add_argument("--story", action="append", choices=[s.__name__ for known in STORIES.values() for s in known], metavar="NAME",
                        help="act out only this one of stories.py or seats.py, to look into a finding; may be repeated")
    parser.add_argument("--world", choices=STORIES, help="only this one of the worlds; the short run has the first two")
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
    gaps = [tick - before - 1 for before, _, update, _ in e.steps if (tick := update.certificate.header.tick) > before + 1]
    yield (f"- {len(gaps)} skips, the longest over {max(gaps, default=0)} ticks; {len(e.recalled)} answers to recalls, "
           f"with {sum(len(receipts) for _, _, _, receipts, _ in e.recalled)} receipts. "
           f"{sum(not game.Citizen.read(record).sights(citizen, tick) for citizen, tick, _, record, _ in e.views if record)} updates to a resting citizen.")
    deals = [deal for _, _, its in promises.deals(e) for _, deal in its]
    yield (f"- {sum(deal.tag == game.TRADED for deal in deals)} orders, and {sum(deal.filled for deal in deals if deal.side == game.BUY)} goods bought. "
           f"{len(e.pages_of_actions)} pages of actions, {sum(first > 0 for _, first, *_ in e.pages_of_actions)} of them after a tick's first.")
    yield f"- The cap was founded as {e.founding['tick_work']} units, and the fullest tick held {max(e.work.values(), default=0)}."
    for ticks, sent in promises.floods(e):
        if works := sorted(e.work[tick] for tick in ticks):
            yield f"- A flood sent {sent // len(ticks)} units a tick for {len(ticks)} ticks, which held {works[len(works) // 2]} in the median."
    if changes := promises.successions(e)[0]:
        yield "- Seats changed hands: " + ", ".join(f"seat {change.seat} at tick {change.first_tick}" for change in changes) + "."
        yield "- Ticks aimed at, counted from a switch, and those hit: " + ", ".join(f"{aim['offset']:+} ({aim['hit']:+})" for aim in e.events["aim"]) + "."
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


def worlds(arguments):
    """(title, plan, checks) of each world that the run founds, one after the other."""
    brief, long = [trial.SHORT_ABSENCE_S], [trial.LONG_ABSENCE_S]
    if arguments.short:
        plain = Plan(witnesses=4, players=6, absences=brief * 2, idlers=0, traders=3, tick_work=None, stories=stories.SHORT), promises.UNTIMED
        flooded = Plan(witnesses=4, players=2, absences=[], idlers=0, traders=0, tick_work=512, stories=stories.SHORT_FLOODED), promises.UNTIMED_FLOODED
        plans = plain, flooded
    else:
        plain = Plan(witnesses=7, players=64, absences=brief * 8 + long, idlers=1, traders=6, tick_work=None, stories=stories.FULL), promises.ALL
        flooded = Plan(witnesses=7, players=8, absences=brief * 4, idlers=0, traders=3, tick_work=1024, stories=stories.FULL_FLOODED), promises.ALL_FLOODED
        plans = plain, flooded, *((Plan(witnesses=7, players=32, absences=brief * 4 + long, idlers=0, traders=6, tick_work=None, stories=plot), promises.ALL_SEATS)
                                  for plot in (seats.HANDED, seats.SHAKEN))
    for (title, known), (plan, checks) in zip(STORIES.items(), plans):
        if arguments.story:
            plot = [story for name in arguments.story for story in dict.fromkeys(known) if story.__name__ == name]
            plan = plan._replace(witnesses=arguments.witnesses or plan.witnesses, stories=plot)
        if plan.stories and arguments.world in (None, title):
            yield title, plan, checks


def main():
    arguments, began = parse_arguments(), time.time()
    name = time.strftime("%Y-%m-%d-%H%M%S", time.gmtime())
    folder = arguments.work.resolve() / name

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that no paused witness is left behind
    folder.mkdir(parents=True)
    binary = Path(shutil.copy(arguments.binary, folder))  # a build may replace the original meanwhile
    results, parts = [], []
    for title, plan, checks in worlds(arguments):
        record = asyncio.run(trial.run(binary, folder / title, plan, arguments.seed))
        with open(folder / title / "record.jsonl", "w") as file:
            file.writelines(json.dumps(event) + "\n" for event in record)

        evidence = Evidence(record)
        judged = {promise: promises.judge(promise, evidence) for promise in checks}
        if arguments.story:
            judged = {promise: verdict for promise, verdict in judged.items() if verdict[0]}  # a few stories may not touch them all
        results += [(f"{promise.__name__} ({title})", not complaints) for promise, (_, complaints) in judged.items()]
        if arguments.short and not arguments.story and not evidence.events["stuck"]:
            results += selftest.doctored(record, evidence, title)
        if plan.traders and not arguments.story and not evidence.events["stuck"]:
            results += selftest.doctored_facts(evidence, selftest.GAME_FACTS)
        if evidence.events["left"] and not evidence.events["stuck"]:
            results += selftest.doctored_facts(evidence, selftest.SEAT_FACTS)
        parts += [f"\n## The {title} world\n", f"- {plan.witnesses} witnesses, 1 follower, {plan.players} players, {len(plan.absences)} who skip, {plan.traders} who trade.",
                  *figures(evidence), "", *verdicts(judged)]
        del record, evidence
        protocol.forget()  # or collecting this garbage would stall the next world's links
    if arguments.short and not arguments.story:
        results += selftest.vectors()
    failed = [test for test, passed in results if not passed]

    report = "\n".join([
        f"# Audit {name}: " + ("FAILED " + ", ".join(failed) if failed else "every check passed") + "\n",
        f"- Commit {arguments.commit or 'not given'}, program's SHA-256 {sha256(binary.read_bytes()).hexdigest()}.",
        f"- Seed {arguments.seed}, {time.time() - began:.0f} s in all.", *parts,
    ]).replace(str(folder), ".").replace("\n\n\n", "\n\n").rstrip() + "\n"
    print(report)
    if arguments.commit:
        part = "-stories" if arguments.story else f"-{arguments.world}" if arguments.world else ""
        (AUDIT / "reports" / f"{name}-{arguments.commit[:8]}{part}.md").write_text(report)
    if failed:
        print(f"The records and the logs are in {folder}")
    else:
        shutil.rmtree(folder)
    print(f"audit: {len(results) - len(failed)} passed, {len(failed)} failed")
    return bool(failed)


if __name__ == "__main__":
    raise SystemExit(main())
