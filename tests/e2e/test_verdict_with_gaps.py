"""A verdict with gaps, from the routers to each of the operator's tools."""
import json
import re
import subprocess

import pytest
from labs import BIN, tally
from small_mesh import mesh  # noqa: F401
from test_page import page  # noqa: F401
from test_proven_blame import running

GAPS = "accused:a:*:c"


@pytest.fixture
def sockets(mesh):
    mesh.plant("abc", "adc", "axc")
    mesh.await_blame(GAPS, at="abcdexy")
    return mesh.sockets(*"bdy")


def test_it_is_explained_exported_verified_and_pardoned(mesh, sockets, tmp_path):
    assert "one of a and c is faulty" in " ".join(tally("explain", *sockets, check=False).stdout.split())
    said = tally("agree", *sockets, check=False)
    assert said.returncode == 1 and f"All 3 routers heard exclude the same: {GAPS}." in said.stdout
    assert "Not asked: 4 of the mesh's routers" in said.stdout
    tally("evidence", "export", "accused_a___c", "--out", tmp_path, *sockets)  # as `explain` advises
    exported = tmp_path / "accused_a___c.evidence"
    verify = [BIN / "tally-verify", "--json", "--key", mesh.keys / "operator.pub"]
    assert json.loads(subprocess.check_output([*verify, exported]))["routers"] == ["a", "*", "c"]
    for blameless in "*b":
        assert tally("pardon", blameless, "--keys", mesh.keys, *sockets, check=False).returncode == 2
    tally("pardon", "c", "--keys", mesh.keys, *sockets)
    mesh.await_blame(at="abd")
    assert subprocess.run([*verify, "--pardon", mesh.keys / "pardons/c-2.pardon", exported]).returncode == 1


def test_the_page_marks_only_the_routers_that_it_names(sockets, page):
    with running("web", "--port", "0", *sockets) as server:
        page.open(re.search(r"http://\S+", server.stdout.readline())[0])
        assert sorted(page.names(".node.accused")) == ["a", "c"]
