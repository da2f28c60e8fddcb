"""Real witness processes, started by `hollowmere dev`. Run `cargo xtask build` first."""

import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Thread

import pytest

ROOT = Path(__file__).parents[2]
PROGRAM = os.environ.get(
    "HOLLOWMERE_BINARY", ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release/hollowmere"
)


@dataclass
class Dev:
    url: str
    folder: str

    def order(self, *words: str) -> list[str]:
        """Returns the witnesses' URLs."""
        lines = subprocess.check_output([PROGRAM, "dev", "--dir", self.folder, *words], text=True).splitlines()
        return [line.split()[-1] for line in lines]


def watched(lines: Iterable[str]) -> Iterator[str]:
    """Interrupts the tests, with its log, when a witness ends unasked."""
    for line in lines:
        if ended := re.match("A witness ended. (.*) ends with", line):
            print(Path(ended[1]).read_text(), file=sys.__stderr__)
            os.kill(os.getpid(), signal.SIGINT)
        yield line


@pytest.fixture(scope="module")
def dev() -> Iterator[Dev]:
    with TemporaryDirectory() as folder:
        flags = ["dev", "--dir", folder, "--port", "0", "--bots", "2"]
        with subprocess.Popen([PROGRAM, *flags], stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout
            try:
                url = process.stdout.readline().split()[-1]
                lines = watched(process.stdout)
                next(line for line in lines if line.startswith("tick"))
                # Reading on also keeps the pipe from filling up.
                Thread(target=list, args=[lines], daemon=True).start()
                yield Dev(url, folder)
            finally:
                process.send_signal(signal.SIGINT)
