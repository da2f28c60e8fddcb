"""Keeps the chain of hand-overs between runs, so that none goes back to an earlier committee."""

import os
import secrets
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from .borsh import Lie, check
from .founding import Founding
from .layouts import Handover

T = TypeVar("T")


def keep_chain(founding: Founding, file: Path) -> None:
    """The file has one hand-over in hex on each line, and is only ever made longer."""

    def lines() -> list[str]:
        return (_read(file) or b"").decode().split()

    def save() -> None:
        try:
            # Another program may share the file.
            if len(lines()) < len(founding.handovers):
                _replace(file, "".join(f"{it.encode().hex()}\n" for it in founding.handovers).encode())
        except OSError as error:
            # The caller would take it for the witness's failure.
            warnings.warn(f"cannot keep the chain of hand-overs in {file}: {error}", stacklevel=1)

    for line in lines():
        founding.learn(Handover.decode(bytes.fromhex(line)))
    founding.on_handover = save


def keep_chain_at_home(founding: Founding) -> None:
    """The other clients and the command line use this folder too. Runs side by side only ever add files to it."""
    state = Path(os.environ.get("XDG_STATE_HOME", ""))
    state = state if state.is_absolute() else Path(os.path.expanduser("~/.local/state"))
    if not state.is_absolute():
        return warnings.warn("cannot keep the chain of hand-overs: this user has no home", stacklevel=1)
    folder = state / "hollowmere" / f"{founding.id.hex()}.chain"

    def save() -> None:
        try:
            folder.mkdir(parents=True, exist_ok=True)
            for epoch, handover in enumerate(founding.handovers, 1):
                if _read(folder / str(epoch)) is None:
                    _replace(folder / str(epoch), handover.encode())
            _sync(folder.parent)
        except OSError as error:
            warnings.warn(f"cannot keep the chain of hand-overs in {folder}: {error}", stacklevel=1)

    for epoch in range(len(founding.handovers) + 1, _last_kept(folder) + 1):
        kept = (folder / str(epoch)).read_bytes()
        try:
            check(founding.learn(Handover.decode(kept)), "it repeats a hand-over")
        except Lie as error:
            raise Lie(f"the chain of hand-overs in {folder} is refused: {error}") from error
    founding.on_handover = save


def _last_kept(folder: Path) -> int:
    """Every file up to this one is needed."""
    names = _unless_absent(folder, lambda path: os.listdir(path)) or []
    return max((int(name) for name in names if name.isdecimal()), default=0)


def _read(file: Path) -> bytes | None:
    return _unless_absent(file, Path.read_bytes)


def _unless_absent(path: Path, read: Callable[[Path], T]) -> T | None:
    """To go on without a file that cannot be read would be to trust the keys that its hand-overs retired."""
    try:
        return read(path)
    except (FileNotFoundError, NotADirectoryError):
        # A link that leads nowhere may stand for a volume that is not mounted.
        if any(it.is_symlink() and not it.exists() for it in (path, *path.parents)):
            raise
        return None


def _replace(file: Path, contents: bytes) -> None:
    """A kill or a loss of power leaves the old contents or the new."""
    draft = file.with_name(f"{secrets.token_hex(8)}.new")
    with draft.open("wb") as out:
        out.write(contents)
        out.flush()
        os.fsync(out.fileno())
    draft.replace(file)
    _sync(file.parent)


def _sync(folder: Path) -> None:
    """Makes the names in it durable. Windows cannot open a folder."""
    if os.name == "nt":
        return
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
