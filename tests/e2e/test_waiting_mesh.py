"""What real routers tell while they wait for the history, and whose word ends that wait."""

import json

import pytest
from labs import tally, wait_until
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401
from test_behind import start_with_metrics
from test_resume import Line, line  # noqa: F401


def cut_power(mesh: SmallMesh) -> None:
    for name in NAMES:
        mesh.switch_off(name)


@pytest.mark.usefixtures("either_reboot")
def test_no_date_that_a_liar_gives_to_blame_hides_it_from_the_alerts_or_makes_it_new(mesh: SmallMesh) -> None:
    mesh.plant("e", ahead_s=15)
    mesh.await_blame("convicted:e")
    cut_power(mesh)
    scrape = start_with_metrics(mesh, "c")
    mesh.plant("x", ahead_s=-3600)
    mesh.await_blame("convicted:e", "convicted:x", at="c")
    text = scrape()
    assert 'tallymesh_router_state{state="catching_up"} 1' in text
    assert ('culprit="x"' in text, 'culprit="e"' in text) == (True, False)
    on_the_dashboard = [line for line in text.splitlines() if line.startswith("tallymesh_excluded")]
    assert on_the_dashboard == ['tallymesh_excluded{verdict="convicted",link="x"} 1']


@pytest.mark.usefixtures("either_reboot")
def test_resume_says_that_it_helps_one_router_only_while_a_higher_f_is_away(mesh: SmallMesh) -> None:
    file = mesh.folder / "mesh.yaml"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"protocol": {"max_compromised": 3}}))
    tally("keygen", file, "--out", mesh.keys, "--no-convictions")
    mesh.install("e")
    for name in "abcdxy":
        wait_until(lambda name=name: "max_compromised is now 3" in (mesh.folder / name / "events.jsonl").read_text())
    since = mesh.status("a")["mesh_time"]
    wait_until(lambda: all(mesh.status(name)["sealed_epoch"] > since for name in "abcdxy"))
    cut_power(mesh)
    for name in "abcdxy":
        mesh.start(name)
    wait_until(lambda: mesh.status("a")["reachable_routers"] == 6)
    answer = mesh.resume("a").stdout
    assert mesh.status("b")["state"] == "catching_up"
    assert "tells the routers" not in answer
    assert "each router that waits needs its own `tally resume`" in answer


def test_two_routers_of_a_mesh_that_has_grown_to_five_are_resumed_only_despite_the_partition(line: Line) -> None:
    line.certify("abc")
    line.certify("abcde")
    for name in "ab":
        line.install(name)
    wait_until(lambda: line.status("a")["reachable_routers"] == 2)
    assert tally("resume", *line.sockets("a"), check=False).returncode == 2
    assert "only 2 of 5 routers" in line.resume("a", check=False).stderr


def test_three_routers_of_a_mesh_that_has_shrunk_to_four_are_resumed_by_its_mesh_file(line: Line) -> None:
    line.certify("abcdef")
    line.certify("abcd")
    for name in "abc":
        line.install(name)
    wait_until(lambda: line.status("a")["reachable_routers"] == 3)
    assert line.resume("a", check=False).returncode == 0
