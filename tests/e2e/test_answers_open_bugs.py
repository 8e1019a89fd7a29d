"""Open bugs in what `tally explain` says of verdicts and of customers."""
import json

from known_bug import known_bug
from labs import ROOT, scenario_file, tally


def test_an_accomplice_that_only_lies_is_not_said_to_have_hurt_the_victim(tmp_path):
    dropper = {"routers": ["denver"], "action": "drop", "rate": 0.05, "cover": "lie"}
    accomplice = {"routers": ["kansas-city"], "action": "none", "cover": "lie"}
    scenario = scenario_file(
        tmp_path, duration_s=25, topology=str(ROOT / "examples/topologies/abilene.yaml"), network={},
        protocol={"k": 2, "max_compromised": 2}, events=[{"at_s": 3, "attack": one} for one in (dropper, accomplice)],
        traffic={"pps_per_router": 0, "streams": [{"name": "acme", "from": "seattle", "to": "new-york", "pps": 200}]})
    tally("sim", "run", scenario, "--out", tmp_path / "run")
    truth = map(json.loads, (tmp_path / "run/harm.jsonl").read_text().splitlines())
    assert {row["router"] for row in truth if row["packets"]} == {"denver"}
    stories = json.loads(tally("explain", "--json", "--run", tmp_path / "run").stdout)["verdicts"]
    [conviction] = [story for story in stories if story["id"] == "convicted:kansas-city"]
    assert conviction["hurt"]["blamed_too"] == ["denver"] and "a liar can cover for" in conviction["suspected"]
    told = " ".join(tally("explain", "kansas-city", "--run", tmp_path / "run").stdout.split())
    assert "Another verdict blames denver, where that may have been done." in told
    with known_bug("customer-counts-off"):
        assert conviction["harm"] == []
