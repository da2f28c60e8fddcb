"""Real witness processes, started by `hollowmere dev`. Run `cargo xtask build` first."""

import os
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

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


@pytest.fixture(scope="module")
def dev() -> Iterator[Dev]:
    with TemporaryDirectory() as folder:
        flags = ["dev", "--dir", folder, "--port", "0", "--bots", "2"]
        with subprocess.Popen([PROGRAM, *flags], stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout
            try:
                url = process.stdout.readline().split()[-1]
                next(line for line in process.stdout if line.startswith("tick"))
                # Or the pipe would fill up.
                process.stdout.close()
                yield Dev(url, folder)
            finally:
                process.send_signal(signal.SIGINT)
