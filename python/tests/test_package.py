"""The wheel, as a stranger's project gets it."""

import subprocess
import sys
from pathlib import Path

from conftest import ROOT, Dev


def test_the_wheel_installs_in_a_new_environment_with_its_types_and_runs_the_example(dev: Dev, tmp_path: Path) -> None:
    def run(*words: str | Path) -> str:
        return subprocess.check_output(words, cwd=tmp_path, text=True, timeout=600)

    run(ROOT / "python/run", "wheel", tmp_path)
    (wheel,) = tmp_path.glob("*.whl")
    run(sys.executable, "-m", "venv", "--without-pip", "venv")
    python, pins = tmp_path / "venv/bin/python", ROOT / "python/requirements.txt"
    run(sys.executable, "-m", "pip", "--python", python, "install", "--quiet", "--constraint", pins, wheel)
    licences = {path.name for path in tmp_path.glob("venv/**/hollowmere-*/licenses/*") if path.stat().st_size > 1000}
    assert licences == {"LICENSE-APACHE", "LICENSE-MIT"}

    (tmp_path / "bot.py").write_text((ROOT / "python/examples/woodcutter.py").read_text())
    run(sys.executable, "-m", "mypy", "--strict", "--python-executable", python, "bot.py")
    *chops, sale = run(python, "bot.py", dev.url).splitlines()
    assert "Gathered(good='wood'" in "".join(chops) and sale.startswith("Traded(side='sell', good='wood'")
