"""What a router and the operator's tools say after a restart, also from an old image of the disk."""
import json
import shutil
import time

import pytest
from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import mesh  # noqa: F401


def is_drained(mesh, name, at):
    return next(one for one in ask(mesh.socket(at), "status", full=True)["routers"] if one["name"] == name)["drained"]


@pytest.mark.parametrize("change", [{}, {"protocol": {"max_compromised": 3}}], ids=["cost", "f"])
def test_a_router_that_comes_back_with_an_older_certificate_is_heard_again(mesh, change):
    mesh.kill("d")
    shutil.copytree(mesh.folder / "d", mesh.folder / "image", ignore=shutil.ignore_patterns("*.sock"))
    terms = json.loads((mesh.folder / "mesh.yaml").read_text()) | change
    next(link for link in terms["links"] if link["ends"] == ["d", "a"])["cost"] = 21
    (mesh.folder / "mesh.yaml").write_text(json.dumps(terms))
    tally("keygen", mesh.folder / "mesh.yaml", "--out", mesh.keys, "--no-convictions")
    mesh.install("d")
    ask(mesh.socket("d"), "drain", drained=True)
    wait_until(lambda: is_drained(mesh, "d", at="b"))

    mesh.kill("d")
    shutil.rmtree(mesh.folder / "d")
    (mesh.folder / "image").rename(mesh.folder / "d")
    mesh.start("d")
    wait_until(lambda: not is_drained(mesh, "d", at="b"))
    assert "later certificate" in (mesh.folder / "d/events.jsonl").read_text()
    ask(mesh.socket("d"), "drain", drained=True)
    wait_until(lambda: is_drained(mesh, "d", at="b"))


def test_a_restart_neither_redates_a_conviction_nor_loses_the_convicts_name(mesh):
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    epoch = mesh.status("d")["exclusions"][0]["epoch"]
    for name in list(mesh.processes):
        mesh.kill(name)
    time.sleep(max(0, epoch + 1 - time.time()))
    for name in "abcdey":
        mesh.start(name)
    wait_until(lambda: mesh.status("d")["state"] == "running")

    def is_complete():
        """d may run before most of the mesh has joined it. Every answer must have the date, whatever its status."""
        said = tally("explain", "x", "--json", *mesh.sockets("d"), check=False)
        assert said.returncode in (0, 3), said.stdout + said.stderr
        [story] = json.loads(said.stdout)["verdicts"]
        assert story["from"] <= epoch
        return said.returncode == 0

    wait_until(is_complete)
