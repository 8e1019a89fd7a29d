"""The lab offers only the settings that its routers take."""

from pathlib import Path

import pytest
from labs import ROOT, tally


@pytest.mark.parametrize(
    "words", ["run --dead-time-ms 2001", "run --datagram-bytes 1351", "bundle --mtu 1379 --hosts 127.0.0.1"]
)
def test_a_setting_that_no_router_takes_is_refused_before_any_starts(tmp_path: Path, words: str) -> None:
    command, option, *rest = words.split()
    scenario = ROOT / "tests/data/sanitized-lab.yaml"
    answer = tally("lab", command, scenario, option, *rest, "--out", tmp_path / "lab", check=False)
    assert answer.returncode == 2 and option in answer.stderr and not (tmp_path / "lab").exists()
