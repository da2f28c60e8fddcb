#!/usr/bin/env python3
"""Notes every 10 ms what one machine of a trial is doing, for `where_time_goes.py`.

    bench/sample_machine.py --device eth0 --for-s 300 > witness-7.samples &

The first line describes the machine. Each other line has the wall clock's milliseconds, and then
by how much each of COUNTERS has risen.
"""

import argparse
import json
import os
import re
import time
from functools import cache
from pathlib import Path

PERIOD_S = 0.01
COUNTERS = ("witness_us", "busy_us", "stolen_us", "sent_bytes", "received_bytes", "disk_ms")
US_PER_JIFFY = 1_000_000 // os.sysconf("SC_CLK_TCK")
DISK = re.compile(r"[sv]d[a-z]|nvme\d+n\d+")


@cache
def opened(path: str) -> int:
    return os.open(path, os.O_RDONLY)


def words(path: str) -> list[bytes]:
    """Without opening the file each time, which would take a tenth of a core."""
    return os.pread(opened(path), 200, 0).split()


def processor_us() -> tuple[int, int]:
    """The whole machine's busy time, and the time that its host took away."""
    user, nice, system, _, _, irq, soft, stolen = map(int, words("/proc/stat")[1:9])
    return (user + nice + system + irq + soft) * US_PER_JIFFY, stolen * US_PER_JIFFY


def link_bytes(device: str, way: str) -> int:
    return int(words(f"/sys/class/net/{device}/statistics/{way}_bytes")[0])


def disk_ms(disks: list[str]) -> int:
    """For how long they have had a request in flight."""
    return sum(int(words(f"/sys/block/{disk}/stat")[9]) for disk in disks)


def find_witness() -> int | None:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "cmdline").read_bytes().startswith(b"hollowmere-lab\0witness\0"):
                return int(process.name)
        except OSError:
            continue  # it has just ended
    return None


class Witness:
    """The processor time of the machine's witness, through its restarts."""

    def __init__(self) -> None:
        self.pid: int | None = None
        self.earlier_us = self.own_us = 0
        self.search_at = 0.0

    def used_us(self) -> int:
        if self.pid is None and time.monotonic() > self.search_at:
            self.pid, self.search_at = find_witness(), time.monotonic() + 1
        if self.pid is not None:
            try:
                # What clock_getcpuclockid(3) returns, which Python does not offer.
                self.own_us = time.clock_gettime_ns(~self.pid << 3 | 2) // 1000
            except OSError:
                self.pid, self.earlier_us, self.own_us = None, self.earlier_us + self.own_us, 0
        return self.earlier_us + self.own_us


def describe() -> dict[str, object]:
    about = Path("/proc/cpuinfo").read_text()
    model = re.findall(r"model name\s*: (.*)", about)
    return {"processor": "".join(model[:1]), "ifma": "avx512ifma" in about, "cores": os.cpu_count()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", required=True, help="the network device that the trial uses")
    parser.add_argument("--for-s", type=float, required=True)
    args = parser.parse_args()
    witness, disks = Witness(), list(filter(DISK.fullmatch, os.listdir("/sys/block")))

    def read() -> tuple[int, ...]:
        sent, received = link_bytes(args.device, "tx"), link_bytes(args.device, "rx")
        return witness.used_us(), *processor_us(), sent, received, disk_ms(disks)

    print(json.dumps(describe()))
    before, until = read(), time.monotonic() + args.for_s
    while time.monotonic() < until:
        time.sleep(PERIOD_S)
        now = read()
        risen = (new - old for new, old in zip(now, before, strict=True))
        print(time.time_ns() // 1_000_000, *risen)
        before = now


if __name__ == "__main__":
    main()
