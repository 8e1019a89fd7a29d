"""A cut of bench/continent.py's scenario, just large enough for a roster, and so for shared maps."""
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
sys.path.append(str(ROOT / "bench"))
from continent import continent  # noqa: E402

pytestmark = pytest.mark.scenario


def test_six_attackers_are_bypassed_excluded_and_named_while_one_of_seven_sites_is_dark(tmp_path):
    scenario = continent(routers=112, pps=50, attackers=6, dark_sites=1)
    scenario["expect"]["named_s"] = 10
    (tmp_path / "scenario.yaml").write_text(json.dumps(scenario))
    command = [TALLY, "sim", "run", tmp_path / "scenario.yaml", "--threads", "1", "--out", tmp_path / "run"]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
