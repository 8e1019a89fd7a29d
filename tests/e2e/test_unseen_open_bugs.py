"""Routers and commands that take what they have not seen, or have left out, for absent."""
import json
from pathlib import Path
from typing import Any

from known_bug import known_bug
from labs import Lab, rows, scenario_file, tally, wait_until
from pages import ATTACK, ONLY_ACME, holds
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401
from test_page_hearsay import all_but
from test_proven_blame import on_status
from test_whatif import LINKS, lab_of, losers, whatif_until


def test_explain_takes_no_made_up_link_to_an_unheard_router_for_full(mesh: SmallMesh) -> None:
    full = [{"name": name, "load": 5, "full": True, "state": "up"} for name in "bc"]  # a has no link to c
    liar = mesh.liar("a", on_status(lambda reply: reply.update(neighbors=full)))
    links: list[str] = []

    def is_told_of_the_true_link() -> bool:
        said = tally("explain", "--json", *mesh.sockets(liar, *all_but("ac")), check=False).stdout
        links[:] = [one["to"] for one in json.loads(said or "{}").get("crowding", {}).get("full_links", [])]
        return "b" in links

    wait_until(is_told_of_the_true_link)
    with known_bug("explain-made-up-full-link"):
        assert "c" not in links


def test_a_router_that_is_back_in_time_for_the_signatures_is_not_called_cut_off(mesh: SmallMesh) -> None:
    for neighbour in "ac":
        mesh.kill(neighbour)
    wait_until(lambda: mesh.status("d")["joined_routers"] == 1)
    while_cut_off = mesh.status("d")
    for neighbour in "ac":
        mesh.start(neighbour)
    mesh.await_running(NAMES)
    asked: list[str] = []
    warnings: list[str] = []

    def return_just_before_the_signatures(request: Any, reply: Any) -> None:
        if request["command"] == "status" and "canvass" not in asked:
            reply.update(while_cut_off)
        asked.append(request["command"])

    def is_answered_at_the_first_try() -> bool:
        """If signatures are late, the command begins again, and reads the present status."""
        asked.clear()
        said = tally("show", "exclusions", *socket, check=False)
        warnings.append(said.stderr)
        return said.returncode == 0 and "status" not in asked[asked.index("canvass"):]

    socket = mesh.sockets(mesh.liar("d", return_just_before_the_signatures))
    wait_until(is_answered_at_the_first_try)
    with known_bug("false-cut-off-warning"):
        assert "cut off" not in warnings[-1]


def test_whatif_counts_the_traffic_of_a_lost_edge_as_lost(tmp_path: Path) -> None:
    with lab_of(tmp_path, LINKS) as lab:
        answer = whatif_until(["--lab", lab.folder, "--lose", "g"], lambda one: "dg" in losers(one))
    with known_bug("whatif-says-room"):
        assert answer["lost_mbps"] > 0


def alarms(mesh: SmallMesh, router: str) -> list[str]:
    events = rows(mesh.folder / router / "events.jsonl")
    return [one["detail"] for one in events if one["event"] == "alarm" and "cost" in one["detail"]]


def test_a_link_whose_ends_are_certified_different_costs_is_noticed(mesh: SmallMesh) -> None:
    file = mesh.folder / "mesh.yaml"
    described = json.loads(file.read_text())
    described["links"][0]["cost"] = 90  # between a and b
    file.write_text(json.dumps(described))
    tally("keygen", file, "--out", mesh.keys)
    (mesh.folder / "a/router.cert").write_bytes((mesh.keys / "routers/a/router.cert").read_bytes())
    assert ask(mesh.socket("a"), "reload") == {}
    everyone = mesh.sockets(*NAMES)
    wait_until(lambda: any(link["cost"] == 90 for link in ask(mesh.socket("b"), "status", full=True)["links"]))
    wait_until(lambda: tally("agree", *everyone, check=False).returncode == 0)
    with known_bug("half-rolled-change-unseen"):
        wait_until(lambda: any(alarms(mesh, name) for name in "ab") or "differ" in tally(
            "show", "links", *everyone, check=False).stderr, patience_s=5)


def is_named_once_the_mesh_enforces(folder: Path) -> bool:
    folder.mkdir()
    with Lab(scenario_file(folder, traffic=ONLY_ACME), folder / "lab", "--observe-only") as lab:
        lab.do(ATTACK)
        wait_until(lambda: all(holds(lab, name, "accused") for name in "acdef"))
        for router in (lab.folder / "routers").iterdir():
            settings = router / "tallyd.yaml"
            settings.write_text(settings.read_text().replace("observe_only: true", "observe_only: false"))
            assert ask(router / "control.sock", "reload") == {}
        assert not lab.status("a")["observe_only"]
        try:
            wait_until(lambda: holds(lab, "a", "convicted:b"), patience_s=60)
        except AssertionError:
            return False
        return True


def test_an_attacker_that_was_accused_while_the_mesh_observed_is_named_once_it_enforces(tmp_path: Path) -> None:
    """Harm that is reported just after the reload gets it named, so one run in which it is proves nothing."""
    is_always_named = all(is_named_once_the_mesh_enforces(tmp_path / str(run)) for run in range(8))
    with known_bug("observed-not-convicted"):
        assert is_always_named
