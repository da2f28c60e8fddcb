"""Runs a broad choice of plots side by side, each once, with a new seed, lost packets, long links and a load. It ends with one line for each."""

import argparse
import os
import re
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path

# Each with about the cores that it takes. They start in this order, as cores come free.
PLOTS = {
    "lost_fragments": 3.5, "conversion": 2, "removal_in_storms": 1.75, "nemesis_machines": 1.75, "sentries": 1.5, "named_entities": 1,
    "disks_from_before_a_switch": 1.25, "power_cuts": 1, "removal": 1.75, "growth": 2, "cold_rotation": 1.25, "liars": 1.25, "faults_in_a_flood": 3,
    "cut_off_witness": 1.25, "cut_off_follower": 1.25, "archived_states": 1.25, "signers_restored_and_rebooted": 1, "key_files": 1, "calm": 1.25,
}
DOCTORED = {"calm", "named_entities"}
OF_TIME = {"on_time", "clients_keep_up", "nothing_hangs", "gets_through", "health_is_true"}


def verdict(output: str) -> str:
    if "cases in all" not in output:
        return "NOT JUDGED"
    broken = set(re.findall(r"(?m)^\| `(\w+)` \|", output))
    kind = "BROKEN" if broken - OF_TIME - {"no_operator_is_needed"} else "SLOW" if broken & OF_TIME else "needed operators" if broken else "kept"
    return " ".join([kind, *sorted(broken)])


def main() -> bool:
    parser = argparse.ArgumentParser(prog="audit/run suite", description=__doc__, epilog="Other options go to each `audit/run users`.", allow_abbrev=False)
    parser.add_argument("--plots", nargs="+", default=list(PLOTS), metavar="PLOT")
    arguments, more = parser.parse_known_args()
    if "conversion" in arguments.plots and "RELEASED" not in os.environ:
        parser.error("`conversion` needs the program of 0.1.0 in the variable RELEASED")
    (folder := Path("target/users", time.strftime("%F-%H%M%S-suite"))).mkdir(parents=True)
    waiting, running, verdicts = list(arguments.plots), {}, {}
    while waiting or running:
        if waiting and (not running or sum(PLOTS.get(it, 1) for it in [waiting[0], *(plot for plot, _ in running.values())]) <= len(os.sched_getaffinity(0))):
            plot, seed = waiting.pop(0), secrets.randbelow(10**6)
            command = [sys.executable, Path(__file__).with_name("main.py"), plot, f"--seed={seed}", "--loss=1", "--round-trip=100", "--load=100", "--minutes=2", *["--doctor"] * (plot in DOCTORED), *more]
            with open(log := folder / f"{plot}-{seed}.log", "w") as out:
                running[subprocess.Popen(command, stdout=out, stderr=out)] = plot, log
        time.sleep(2)
        for process in [it for it in running if it.poll() is not None]:
            _, log = running.pop(process)
            verdicts[log.stem] = "DOCTORED RECORD MISSED" if "\nMISSED" in log.read_text() else verdict(log.read_text())
            print(f"{log.stem:40} {verdicts[log.stem]}", flush=True)
            if not verdicts[log.stem][0].isupper():
                shutil.rmtree(next(folder.parent.glob(f"*-{log.stem}")))
    failures = sum(it[0].isupper() for it in verdicts.values())
    print(f"{failures} of {len(verdicts)} runs failed. The reports are in {folder}.")
    return bool(failures)


sys.exit(main())
