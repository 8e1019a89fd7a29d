"""`tally explain` against the attackers' own record of their harm, in congested runs and on real routers."""
import json
import re
import subprocess
from pathlib import Path
from typing import Any

import pytest
import yaml
from labs import BIN, ROOT
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Stream

Row = dict[str, Any]
ATTACKS: dict[str, Row] = {
    "lie": {"action": "drop", "cover": "lie"},
    "no excuse": {"action": "drop", "cover": "none"},
    "everything": {"action": "drop", "cover": "lie", "rate": 1},
    "wire": {"action": "drop", "cover": "wire"},
    "alter": {"action": "alter", "cover": "lie"},
    "misroute": {"action": "misroute", "cover": "lie"},
    "two in a row": {"action": "drop", "cover": "lie", "routers": [{"stream": "acme", "hop": hop} for hop in (2, 3)]},
}


def tally(*words: str | Path) -> str:
    done = subprocess.run([BIN / "tally", *words], capture_output=True, text=True, check=False)
    assert done.stdout, done.stderr
    return done.stdout


def damage(harm: Row) -> int:
    return int(harm["dropped"] + harm["altered"] + harm["invented"] + harm["duplicated"])


def run_congested(folder: Path, seed: int, attack: Row) -> Path:
    victim = {"routers": [{"stream": "acme", "hop": 2}], "rate": 0.02, "customer": "acme"}
    scenario = {
        "seed": seed, "duration_s": 30, "topology": str(ROOT / "examples/topologies/abilene.yaml"),
        "protocol": {"k": 2, "max_compromised": 2},
        "network": {"clock_skew_ms": 50, "congestion_loss": 0.02, "wire_loss": 0.01},
        "traffic": {"pps_per_router": 1000, "customers": 100, "burstiness": 3,
                    "streams": [{"name": "acme", "from": "seattle", "to": "new-york", "pps": 200}]},
        "events": [{"at_s": 6, "attack": victim | attack}],
    }
    (folder / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    tally("sim", "run", folder / "scenario.yaml", "--out", folder / "run")
    return folder / "run"


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("attack", ATTACKS)
def test_in_a_congested_mesh_only_the_victim_is_called_hurt(tmp_path: Path, attack: str, seed: int) -> None:
    run = run_congested(tmp_path, seed, ATTACKS[attack])
    assert json.loads((run / "report.json").read_text())["totals"]["queue_drops"] > 1000
    truth = [json.loads(line) for line in (run / "harm.jsonl").read_text().splitlines()]
    attackers = set(json.loads((run / "run.json").read_text())["compromised"])
    harmed = sum(line["packets"] for line in truth)
    stories = [story for story in json.loads(tally("explain", "--json", "--run", run))["verdicts"]
               if attackers & set(story["routers"]) and story["verdict"] != "congested"]
    # What a queue owns up to may be the truth, which the attacker does not record.
    tied = [[harm for harm in story["harm"] if harm["cause"] != "OVERFLOW"] for story in stories]
    # The egress traces forgeries by itself, and the route may be barred before it can report one. Then nobody knows.
    counts = json.loads((run / "routers/seattle/status.json").read_text())["harm"]
    is_known = attack != "alter" or any(harm["cause"] == "FORGERY" for harm in counts)
    assert {harm["customer"] for harms in tied for harm in harms} == ({"acme"} if is_known else set())
    assert all(sum(map(damage, harms)) <= harmed for harms in tied)
    told = [[harm for harm in story["harm"] + story["untied_harm"] if harm["customer"] == "acme"] for story in stories]
    assert max(sum(damage(harm) + harm["unreported"] for harm in harms) for harms in told) >= harmed


def test_a_convict_is_not_said_to_have_hurt_the_victim_of_an_earlier_one_nearby(tmp_path: Path) -> None:
    drop = ATTACKS["no excuse"] | {"rate": 0.05}
    crimes = [(3, "kansas-city", "acme", "seattle"), (9, "chicago", "shop", "indianapolis")]
    scenario = {
        "duration_s": 20, "topology": str(ROOT / "examples/topologies/abilene.yaml"),
        "protocol": {"k": 2, "max_compromised": 2},
        "traffic": {"pps_per_router": 0, "streams": [{"name": victim, "from": ingress, "to": "new-york", "pps": 200}
                                                     for _, _, victim, ingress in crimes]},
        "events": [{"at_s": at, "attack": drop | {"routers": [router], "customer": victim}}
                   for at, router, victim, _ in crimes],
    }
    (tmp_path / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    tally("sim", "run", tmp_path / "scenario.yaml", "--out", tmp_path / "run")
    stories = json.loads(tally("explain", "--json", "--run", tmp_path / "run"))["verdicts"]
    hurt = {story["id"]: {harm["customer"] for harm in story["harm"]} for story in stories}
    assert hurt == {"convicted:kansas-city": {"acme"}, "convicted:chicago": {"shop"}}


def test_a_run_that_ends_with_a_full_link_is_said_to_have_one(tmp_path: Path) -> None:
    links = [{"ends": ["a", "b"], "cost": 1, "delay_ms": 1},
             {"ends": ["b", "c"], "cost": 1, "delay_ms": 1, "capacity_mbps": 1}]
    scenario = {
        "duration_s": 20, "topology": {"routers": [{"name": name} for name in "abc"], "links": links},
        "traffic": {"pps_per_router": 0, "streams": [{"name": "acme", "from": "a", "to": "c", "pps": 400}]},
    }
    (tmp_path / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    tally("sim", "run", tmp_path / "scenario.yaml", "--out", tmp_path / "run")
    said = tally("explain", "--run", tmp_path / "run")
    assert re.search(r"Customers now lose [1-9]\d", said)
    assert "No link is full" not in said
    assert re.search(r"Full until a moment ago: b to c \(\d s ago\)\.", " ".join(said.split()))


class LargeStream(Stream):
    @staticmethod
    def payload(number: int) -> bytes:
        return b"%8d" % number * 125


@needs_root
def test_the_loss_in_a_router_that_swallows_large_datagrams_is_not_called_none(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "c-d": 1}, customers={"acme": ["10.1.0.0/16"]}) as mesh:
        mesh.start()
        a = mesh["a"]
        sockets = [word for router in mesh for word in ("--socket", router.folder / "control.sock")]
        with LargeStream(a, mesh["d"]) as stream:
            chain = "type filter hook postrouting priority 0; udp dport 7475 udp length > 900 drop;"
            mesh["b"].host.run(f"nft 'add table ip t; add chain ip t c {{ {chain} }}'")
            eventually(a.excluded, "a verdict", 90)
            mesh["b"].host.run("nft delete table ip t")
            stream.flows()
        eventually(lambda: stream.collect()[-1] == stream.payload(stream.sent - 1), "the last packet")
        # While the link was down the ingress had no route, and those packets never entered the mesh.
        lost = stream.sent - len(stream.arrived) - sum(a.status()["counters"]["drops"].values())

        def bounds() -> tuple[int, int]:
            story = json.loads(tally("explain", "c", "--json", *sockets))["verdicts"][0]
            told = [harm for harm in story["harm"] + story["untied_harm"] if harm["customer"] == "acme"]
            return sum(map(damage, told)), sum(damage(harm) + harm["unreported"] for harm in told)

        eventually(lambda: bounds()[1] >= lost > 0, f"explain to allow for the {lost} packets that were lost")
        assert bounds()[0] <= lost
        assert re.search(r"Hurt +acme: (up to )?[1-9]", tally("explain", "c", *sockets))


def test_what_overflows_at_a_link_that_has_failed_and_slowed_down_is_allowed_for(tmp_path: Path) -> None:
    """Ten customers lose alike, so none is protected."""
    links = [{"ends": list(ends), "cost": 1, "delay_ms": 2} for ends in ("ab", "bc", "cd")]
    cuts = [{"at_s": at, "cut": [["b", "c"]], "for_s": 0.4} for at in range(3, 13, 2)]
    scenario = {
        "duration_s": 45, "topology": {"routers": [{"name": name} for name in "abcd"], "links": links},
        "traffic": {"pps_per_router": 0, "streams": [
            {"name": f"c{n}", "from": "a", "to": "d", "pps": 100, "size": 1000, "stop_s": 20} for n in range(10)]},
        "events": [*cuts, {"at_s": 14, "impair": {"links": [["b", "c"]], "capacity_mbps": 4}, "for_s": 3}],
    }
    (tmp_path / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    tally("sim", "run", tmp_path / "scenario.yaml", "--out", tmp_path / "run")
    drops = {name: json.loads((tmp_path / f"run/routers/{name}/status.json").read_text())["counters"]["drops"]
             for name in "ab"}
    assert drops["b"]["overflow"] > 1000
    streams = [json.loads(line) for line in (tmp_path / "run/streams.jsonl").read_text().splitlines()]
    lost = sum(row["sent"] - row["delivered"] for row in streams) - sum(drops["a"].values())
    story, = [story for story in json.loads(tally("explain", "--json", "--run", tmp_path / "run"))["verdicts"]
              if story["id"] == "unstable:b:c"]
    told = story["harm"] + story["untied_harm"]
    assert sum(map(damage, told)) <= lost <= sum(damage(harm) + harm["unreported"] for harm in told)


CUT: Row = {"at_s": 5, "cut": [["de", "pl"]], "for_s": 12}
EARLIER_FAULTS: dict[str, Row] = {
    "cuts here and elsewhere": {
        "topology": str(ROOT / "examples/topologies/geant.yaml"), "protocol": {"k": 2, "max_compromised": 1},
        "events": [CUT, {"at_s": 50, "partition": ["pt", "es"], "for_s": 8}]},
    "a cut that makes a report overdue before the link is down": {
        "topology": {"routers": [{"name": name} for name in ("pt", "es", "de", "pl")],
                     "links": [{"ends": ends.split(), "cost": 1, "delay_ms": 3}
                               for ends in ("pt es", "es de", "de pl")]},
        "protocol": {"k": 1, "max_compromised": 1, "dead_time_ms": 1000}, "events": [CUT]},
}


@pytest.mark.parametrize("faults", EARLIER_FAULTS)
def test_an_earlier_cut_on_the_victims_route_is_not_counted_into_the_incident(tmp_path: Path, faults: str) -> None:
    attack = {"routers": ["de"], "action": "drop", "rate": 0.02, "customer": "acme", "cover": "none"}
    scenario = EARLIER_FAULTS[faults] | {
        "duration_s": 100, "events": [*EARLIER_FAULTS[faults]["events"], {"at_s": 91, "attack": attack}],
        "traffic": {"pps_per_router": 0, "streams": [{"name": "acme", "from": "pt", "to": "pl", "pps": 1000}]}}
    (tmp_path / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    tally("sim", "run", tmp_path / "scenario.yaml", "--out", tmp_path / "run")
    attacked = json.loads((tmp_path / "run/run.json").read_text())["started_at"] + 91
    story = json.loads(tally("explain", "de", "--json", "--run", tmp_path / "run"))["verdicts"][0]
    assert story["id"] == "convicted:de" and story["harm"]
    assert min(harm["first_at"] for harm in story["harm"]) >= attacked
    sent_since = 1000 * (story["spread"] - attacked)
    assert sum(damage(harm) + harm["unreported"] for harm in story["harm"]) <= sent_since
    assert all("de" in harm["found_at"] for harm in story["untied_harm"] if harm["cause"] == "LINK_FAILURE")
