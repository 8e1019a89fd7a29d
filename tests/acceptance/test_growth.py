"""The dropper's run of bench/growth.py, on six sites."""
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from known_bug import known_bug

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
sys.path.append(str(ROOT / "bench"))
from growth import dropper  # noqa: E402

pytestmark = pytest.mark.scenario


def test_a_wide_victim_that_is_left_with_thin_and_full_links_loses_under_a_quarter(tmp_path):
    scenario = dropper(routers=96, seed=3)
    scenario["duration_s"] = 15
    scenario["events"][0]["at_s"] = 3
    (tmp_path / "scenario.yaml").write_text(json.dumps(scenario))
    command = [TALLY, "sim", "run", tmp_path / "scenario.yaml", "--threads", "1", "--out", tmp_path / "run"]
    run = subprocess.run(command, capture_output=True, text=True)
    assert "ok    no correct router is blamed" in run.stdout, run.stdout + run.stderr
    assert json.loads((tmp_path / "run/report.json").read_text())["figures"]["excluded_s"] < 2
    seconds = [json.loads(line) for line in (tmp_path / "run/streams.jsonl").read_text().splitlines()][5:]
    with known_bug("wide-victim"):
        assert sum(one["delivered"] for one in seconds) > 0.75 * sum(one["sent"] for one in seconds)
