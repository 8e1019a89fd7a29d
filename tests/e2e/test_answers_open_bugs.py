"""Open bugs in what `tally explain` says of verdicts and of customers."""
import json

from known_bug import known_bug
from labs import ROOT, scenario_file, tally
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Stream
from test_complaint import figures, send_as_acme
from test_flooded_egress import slow_the_host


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
    with known_bug("customer-counts-off"):
        assert conviction["harm"] == []


@needs_root
def test_an_ingress_that_is_asked_alone_counts_what_its_egress_dropped(tmp_path):
    with Mesh(tmp_path, {"a-z": 1}, dead_time_ms=2000, customers={"acme": ["10.1.7.0/24"]}) as mesh:
        a, z = mesh
        a.host.run("ip address add 10.1.7.2 dev lo")
        slow_the_host(z, tmp_path)
        mesh.start()
        eventually(lambda: send_as_acme(a, z, 3000) or z.status()["process"]["kernel_drops"]["egress_drop"] > 1000,
                   "the egress to drop packets")
        with Stream(a, z):  # behind all of those
            answer = figures(a, "acme")
        assert answer["sent"] > 1000
        told = answer["undelivered"] + sum(loss["lost"] for loss in answer["losses"] if loss["cause"] == "egress")
        with known_bug("egress-drop-unreported"):
            assert told > 1000
