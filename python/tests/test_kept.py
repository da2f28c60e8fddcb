"""A kept chain of hand-overs that is not all there is not taken for none."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from hollowmere.kept import keep_chain, keep_chain_at_home


@pytest.fixture
def founding(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Mock:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    return Mock(id=b"\xaa", handovers=[])


def test_a_chain_with_a_hole_is_refused(tmp_path: Path, founding: Mock) -> None:
    (folder := tmp_path / "hollowmere/aa.chain").mkdir(parents=True)
    (folder / "2.new").touch()
    keep_chain_at_home(founding)
    (folder / "2").touch()
    with pytest.raises(FileNotFoundError, match="chain/1"):
        keep_chain_at_home(founding)


@pytest.mark.parametrize("link", ["hollowmere", "hollowmere/aa.chain"])
def test_a_chain_behind_a_dangling_link_is_refused(tmp_path: Path, founding: Mock, link: str) -> None:
    (tmp_path / link).parent.mkdir(exist_ok=True)
    (tmp_path / link).symlink_to(tmp_path / "volume")
    with pytest.raises(FileNotFoundError, match=link):
        keep_chain_at_home(founding)
    with pytest.raises(FileNotFoundError, match=link):
        keep_chain(founding, tmp_path / link / "own")
    (tmp_path / "volume").mkdir()
    keep_chain_at_home(founding)
    keep_chain(founding, tmp_path / link / "own")
