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


def wheel_with_a_leaf(file, as_mesh):
    """The hub has four neighbours in a ring, and a fifth that leads nowhere."""
    routers = [{"name": name} for name in ["hub", *"abcd", "leaf"]]
    ends = [["hub", router["name"]] for router in routers[1:]] + [list(pair) for pair in ["ab", "bc", "cd", "da"]]
    content = {"routers": routers, "links": [{"ends": pair, "cost": 1, "delay_ms": 1} for pair in ends]}
    if as_mesh:
        content["protocol"] = {"max_compromised": 2}
        for number, router in enumerate(routers, 1):
            router["address"] = f"192.0.2.{number}"
    file.write_text(json.dumps(content))
    return file


@pytest.mark.parametrize("as_mesh", [False, True])
@pytest.mark.parametrize("f, nameable", [("1", ["hub", *"abcd"]), ("2", ["hub"]), ("3", []), ("32", [])])
def test_a_router_can_be_named_if_two_more_neighbours_than_f_lead_on(tmp_path, as_mesh, f, nameable):
    file = wheel_with_a_leaf(tmp_path / "map.yaml", as_mesh)
    rows = json.loads(tally("topology", "check", file, "--max-compromised", f, "--json").stdout)["routers"]
    assert [row["router"] for row in rows if row["nameable"]] == nameable
    assert (len(rows), rows[0]["links"], rows[0]["witnesses"]) == (6, 5, 4)


def test_the_check_takes_f_from_a_mesh_file_and_asks_for_it_otherwise(tmp_path):
    said = tally("topology", "check", wheel_with_a_leaf(tmp_path / "mesh.yaml", True)).stdout
    assert "1 of 6 routers can be named: with max_compromised 2 that takes 4 neighbours" in said
    for words in [[], ["--max-compromised", "33"]]:
        refused = tally("topology", "check", wheel_with_a_leaf(tmp_path / "map.yaml", False), *words)
        assert refused.returncode == 2 and "--max-compromised" in refused.stderr
