"""The operator's folder has lost routers or pardons, or has been given a thief's files."""
import json
import shutil
from pathlib import Path

import pytest
from key_folders import certificate_in, signature_id
from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_rotation import adopt_all, certify_another_cost, other_copy, rotate
from test_stale_folder import give_d_a_prefix, replan


def test_a_folder_that_has_lost_routers_gives_them_no_new_ids(mesh: SmallMesh) -> None:  # noqa: F811
    ids = [certificate_in(mesh.folder / name).id for name in NAMES]
    for name in NAMES[1:]:
        shutil.rmtree(mesh.keys / "routers" / name)
    refusal = replan(mesh, NAMES, 2)
    assert refusal.returncode == 2 and "link to b, d, x, y" in refusal.stderr
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    assert "lacks the certificate of x" in tally("pardon", "x", *mesh.sockets(*"abc"), check=False).stderr
    for name in NAMES[1:]:
        (mesh.keys / "routers" / name).mkdir()
        shutil.copy(mesh.folder / name / "router.cert", mesh.keys / "routers" / name)
    assert replan(mesh, NAMES, 2).returncode == 0
    assert [certificate_in(mesh.keys / "routers" / name).id for name in NAMES] == ids


def test_later_terms_of_two_retired_neighbours_stop_no_pardon(mesh: SmallMesh) -> None:  # noqa: F811
    certify_another_cost(mesh, other_copy(mesh))
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    for name in "cd":
        tally("keygen", "--retire", name, "--out", mesh.keys)
    assert "x is pardoned" in tally("pardon", "x", *mesh.sockets(*"abc")).stdout


def add_n(mesh: SmallMesh, keys: Path, *others: str) -> None:  # noqa: F811
    """The others come first, and so take the next ids."""
    plan = json.loads((mesh.folder / "mesh.yaml").read_text())
    for port, name in enumerate([*others, "n"], start=7000):
        plan["routers"].append({"name": name, "address": f"127.0.0.1:{port}"})
        plan["links"].append({"ends": [name, "a"]})
    (mesh.folder / "later.yaml").write_text(json.dumps(plan))
    tally("keygen", mesh.folder / "later.yaml", "--out", keys)


def test_the_adopted_pardon_of_an_earlier_router_kills_no_key_of_its_namesake(mesh: SmallMesh) -> None:  # noqa: F811
    lost = other_copy(mesh)
    add_n(mesh, lost)
    tally("keygen", "--retire", "n", "--out", lost)
    assert ask(mesh.socket("a"), "pardon", pardon=(lost / "pardons/n-2.pardon").read_bytes().hex()) == {}
    wait_until(lambda: ask(mesh.socket("a"), "signed")["pardons"])
    add_n(mesh, mesh.keys, "m")
    assert "kept: the pardon of n" in adopt_all(mesh, at=NAMES)
    tally("keygen", mesh.folder / "later.yaml", "--out", mesh.keys)
    assert certificate_in(mesh.keys / "routers/n").generation == 1


def test_a_thiefs_key_is_listed_though_keygen_has_renewed_its_certificate(mesh: SmallMesh) -> None:  # noqa: F811
    stolen = other_copy(mesh)
    tally("keygen", "--replace", "d", "--out", stolen)
    (mesh.keys / "routers/d/router.key").unlink()
    shutil.copy(stolen / "routers/d/router.cert", mesh.keys / "routers/d")
    assert replan(mesh, "abdexy", 2).returncode == 0
    refusal = rotate(mesh)
    assert refusal.returncode == 2 and "the certificate of d, generation 2" in refusal.stdout
    assert "the certificate of b" not in refusal.stdout


@pytest.mark.parametrize("has_secret", [False, True])
def test_a_folder_that_is_made_again_takes_no_certificate_for_its_own(
        mesh: SmallMesh, has_secret: bool) -> None:  # noqa: F811
    stolen = mesh.keys.rename(mesh.folder / "stolen")
    give_d_a_prefix(mesh, stolen)
    for name in NAMES:
        (mesh.keys / "routers" / name).mkdir(parents=True)
        shutil.copy(stolen / "routers" / name / "router.cert", mesh.keys / "routers" / name)
    shutil.copy(mesh.folder / "a/operator.pub", mesh.keys)
    if has_secret:
        shutil.copy(stolen / "operator.key", mesh.keys)
        tally("keygen", mesh.folder / "later.yaml", "--out", mesh.keys)
    refusal = rotate(mesh, "--no-passphrase")
    assert refusal.returncode == 2 and "10.4.0.0/16" in refusal.stdout
    codes = [line.split()[0] for line in refusal.stdout.splitlines() if "10.4.0.0/16" not in line]
    forged = signature_id(mesh.keys / "routers/d/router.cert")
    shutil.copy(mesh.folder / "d/router.cert", mesh.keys / "routers/d")
    assert rotate(mesh, "--no-passphrase", "--disown", "--adopt", *codes).returncode == 0
    assert f"kept {forged}" not in (mesh.keys / "operator.pub").read_text()
