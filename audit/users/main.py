"""Plays the shipped clients against real witnesses under faults, and judges their record against the certified history."""

import argparse
import asyncio
import os
import secrets
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

import aftermath  # noqa: F401
import attacks  # noqa: F401
import chapters  # noqa: F401
import crowds  # noqa: F401
import doubles  # noqa: F401
import freshness  # noqa: F401
import growth  # noqa: F401
import handovers  # noqa: F401
import images  # noqa: F401
import losses  # noqa: F401
import operators  # noqa: F401
import ranges  # noqa: F401
import releases  # noqa: F401
import rotations  # noqa: F401
import sentries  # noqa: F401
import slips  # noqa: F401
import wire
from plots import PLOTS
from stage import PUBLIC_PORT


async def perform(plot, folder, arguments):
    stage = plot.stage(arguments.binary.resolve(), folder, plot.witnesses, arguments.seed)
    stage.own_clocks, stage.loss, stage.delay_s = plot.own_clocks, arguments.loss / 100, arguments.round_trip / 2000
    try:
        await stage.open(plot.tick_work, plot.newcomers, plot.age_s)
        stage.note("plot", plot=plot.__name__, seed=arguments.seed, program=(await stage.command(0, "version"))[1].split()[-1])
        if arguments.load:
            stage.add_load(arguments.load)
        if plot.users:
            stage.add_users(plot.users)
            await asyncio.sleep(8)
        try:
            await plot(stage, arguments.minutes)
        except Exception as error:
            traceback.print_exc()
            stage.expect("", False, f"the plot could not go on: {error!r}")
        await stage.drain()
        await stage.gather_history()
    finally:
        await stage.shut()
        Path(os.environ["KIT"], f"bot-{os.getpid()}.mjs").unlink(missing_ok=True)


def main():
    parser = argparse.ArgumentParser(prog="audit/run users", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="plots:\n" + "\n".join(f"  {name:24} {plot.__doc__}" for name, plot in PLOTS.items()))
    parser.add_argument("plot", nargs="?", default="nemesis", choices=PLOTS, metavar="PLOT")
    parser.add_argument("--binary", type=Path, default=Path("target/release/hollowmere"), help="the program to check")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="of the faults; a new one by default. Timing differs from run to run")
    parser.add_argument("--minutes", type=float, default=10, help="of a nemesis")
    parser.add_argument("--loss", type=float, default=0, metavar="PERCENT", help="of all packets between nodes, and to and from users. Storms then have spells of heavier loss too. Needs root")
    parser.add_argument("--round-trip", type=float, default=0, metavar="MS", help="between nodes")
    parser.add_argument("--load", type=int, default=0, metavar="ACTIONS_PER_S", help="beside the users'")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="run nothing, and judge this earlier run")
    parser.add_argument("--keep", action="store_true", help="also write the report to audit/users/reports/")
    parser.add_argument("--doctor", action="store_true", help="also falsify the record in many ways, each of which must be caught")
    arguments = parser.parse_args()

    if arguments.loss:
        wire.enter(PUBLIC_PORT, arguments.loss / 100)
    for number in (signal.SIGTERM, signal.SIGINT):  # a shell's background job ignores SIGINT, and so would the commands that a plot interrupts
        signal.signal(number, signal.default_int_handler)
    if not (folder := arguments.judge):
        folder = Path("target/users", f"{time.strftime('%F-%H%M%S')}-{arguments.plot}-{arguments.seed}").resolve()
        print(f"The record and the logs go to {os.path.relpath(folder)}", flush=True)
        asyncio.run(perform(PLOTS[arguments.plot], folder, arguments))
        shutil.rmtree(folder / "replayed", ignore_errors=True)

    import judge
    failed = judge.report(folder, Path("audit/users/reports", f"{folder.name}.md") if arguments.keep else None)
    if arguments.doctor:
        import doctor
        failed |= doctor.report(folder)
    sys.exit(failed)


main()
