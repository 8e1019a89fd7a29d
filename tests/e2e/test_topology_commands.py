"""From a published map to a drawing and a rehearsal, as an operator would go."""
import json
import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
ORIGINALS = ROOT / "examples" / "topologies" / "originals"
FRR = ROOT / "tests" / "data" / "topologies" / "frr-ospf.json"


def tally(*arguments):
    return subprocess.run([TALLY, *arguments], capture_output=True, text=True)


@pytest.mark.parametrize(
    "source, routers, links",
    [(ORIGINALS / "Geant2012.graphml", 40, 61), (ORIGINALS / "rocketfuel-1239.weights.intra", 315, 972), (FRR, 5, 6)],
    ids=["graphml", "rocketfuel", "frr"],
)
def test_graphviz_reads_the_export_of_an_imported_map(tmp_path, source, routers, links):
    imported = tally("topology", "import", source, "--out", tmp_path / "map.yaml")
    assert f"{routers} routers, {links} links" in imported.stdout
    dot = tally("topology", "export", tmp_path / "map.yaml").stdout
    counts = subprocess.run(["gc", "-n", "-e"], input=dot, capture_output=True, text=True, check=True).stdout
    assert counts.split()[:2] == [str(routers), str(links)]


def test_an_attack_can_be_rehearsed_on_a_map_from_frr(tmp_path):
    tally("topology", "import", FRR, "--out", tmp_path / "map.yaml")
    scenario = {
        "duration_s": 25,
        "topology": "map.yaml",
        "traffic": {"pps_per_router": 0, "streams": [{"name": "s", "from": "10.255.0.1", "to": "10.255.0.4", "pps": 99}]},
        "events": [{"at_s": 1, "attack": {"routers": ["10.255.0.2"], "action": "drop", "rate": 0.1}}],
    }
    (tmp_path / "drill.yaml").write_text(json.dumps(scenario))
    assert tally("sim", "run", tmp_path / "drill.yaml", "--out", tmp_path / "run").returncode == 0
    assert (tmp_path / "run" / "evidence" / "convicted_10.255.0.2.evidence").exists()


def test_a_damaged_map_gets_one_line_and_status_2(tmp_path):
    (tmp_path / "cut.graphml").write_bytes((ORIGINALS / "Abilene.graphml").read_bytes()[:5000])
    result = tally("topology", "import", tmp_path / "cut.graphml")
    assert result.returncode == 2 and result.stderr.count("\n") == 1 and "cut.graphml:" in result.stderr
