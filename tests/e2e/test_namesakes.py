"""A new router that has the name of a convict, which the operator's backup lacks."""
import json
import shutil

import pytest
from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import NAMES, mesh  # noqa: F401
from test_proven_blame import blame_shown, claiming, keep_only_the_public_key, told


def rename(mesh, *accusations, verdict="convicted:z"):
    file = mesh.folder / "mesh.yaml"
    without = json.loads(file.read_text())
    address = without["routers"][0]["address"].split(":")[0]
    routers = without["routers"] + [{"name": "z", "address": address}]
    with_z = without | {"routers": routers, "links": without["links"] + [{"ends": ["z", "b"]}]}

    def change_to(description):
        file.write_text(json.dumps(description))
        tally("keygen", file, "--out", mesh.keys)
        mesh.install("b")

    shutil.copytree(mesh.keys, mesh.folder / "backup")
    change_to(with_z)
    mesh.install("z")
    mesh.plant(*accusations)
    mesh.await_blame(verdict)
    mesh.kill("z")
    shutil.rmtree(mesh.folder / "z")
    change_to(without)
    shutil.rmtree(mesh.keys)
    shutil.copytree(mesh.folder / "backup", mesh.keys)
    for name in NAMES:
        shutil.copy(mesh.folder / name / "router.cert", mesh.keys / "routers" / name)
    change_to(with_z)
    mesh.install("z")
    wait_until(lambda: all(mesh.status(name)["links_up"] == len(with_z["links"]) for name in "abcd"))


@pytest.fixture
def renamed(mesh):
    rename(mesh, "z")
    return mesh


def test_a_new_router_is_not_shown_with_the_verdict_of_a_namesake_that_a_backup_lacks(renamed, monkeypatch):
    assert renamed.blamed("a") == {"convicted:z#7"}
    evidence = bytes.fromhex(ask(renamed.socket("a"), "evidence", id="convicted:z#7")["evidence"])
    liar = renamed.liar("a", claiming("convicted:z", evidence))
    assert "convicted" not in told("explain", "z", *renamed.sockets(*"acd")).replace("z#7 is convicted", "")
    assert blame_shown(renamed.sockets(liar), status=3) == set()  # it lacks the true conviction
    keep_only_the_public_key(renamed, monkeypatch)
    assert blame_shown(renamed.sockets(liar, "c")) == {"convicted:z#7"}


def test_each_is_convicted_and_pardoned_by_itself(renamed):
    mesh = renamed
    mesh.plant("z")
    mesh.await_blame("convicted:z", "convicted:z#7")
    assert blame_shown(mesh.sockets(*"acd")) == {"convicted:z", "convicted:z#7"}
    assert "--retire z#7" in tally("pardon", "z#7", *mesh.sockets("d"), check=False).stderr
    for wrong in ("z#3", "z#8", "z#9", "z#", "w#7"):
        assert tally("keygen", "--retire", wrong, "--out", mesh.keys, check=False).returncode == 2
    tally("keygen", "--retire", "z#7", "--uphold", "z", "--out", mesh.keys)
    tally("pardon", "--file", *mesh.keys.glob("pardons/z#7-*.pardon"), *mesh.sockets("d"))
    mesh.await_blame("convicted:z")
    assert [one["id"] for one in ask(mesh.socket("d"), "events")["events"] if one["event"] == "readmitted"] == ["convicted:z#7"]
    tally("pardon", "z", *mesh.sockets("d"))
    mesh.await_blame()


def test_a_pardon_upholds_the_conviction_of_the_earlier_one(mesh):
    rename(mesh, "az", "bz", "cz")
    for wrong in ("z#3", "z#8", "z#7:0", "w#7"):
        assert tally("keygen", "--replace", "a", "--uphold", wrong, "--out", mesh.keys, check=False).returncode == 2
    tally("keygen", "--replace", "a", "--uphold", "z#7", "--out", mesh.keys)
    tally("pardon", "--file", mesh.keys / "pardons/a-2.pardon", *mesh.sockets(*"bcd"))
    mesh.install("a")
    mesh.await_blame("convicted:z#7")
    mesh.plant("c")
    mesh.await_blame("convicted:c", "convicted:z#7", at="abd")
    assert "upholds the conviction of z#7" in tally("pardon", "c", *mesh.sockets(*"abd")).stdout
    mesh.await_blame("convicted:z#7", at="abd")


def test_the_two_are_told_apart_by_routers_that_have_never_reached_the_later_one(renamed, monkeypatch):
    for name in "z" + NAMES:
        renamed.kill(name)
    for name in NAMES:
        renamed.start(name)
    renamed.await_blame("convicted:z#7")
    keep_only_the_public_key(renamed, monkeypatch)
    assert blame_shown(renamed.sockets("d")) == {"convicted:z#7"}


def test_they_are_told_apart_by_a_router_that_has_restarted_and_reaches_nobody(renamed):
    for name in "z" + NAMES:
        renamed.kill(name)
    renamed.start("d")
    assert len(renamed.blamed("d")) == 1
    assert renamed.blamed("d") == {"convicted:z#7"}
