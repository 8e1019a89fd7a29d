"""Between a rotation and the last restart, routers still hold what a thief has signed, or lack the new key."""
import shutil

from key_folders import sign_at_once
from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import LINKS, NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_confirmations import hand_out
from test_rotation import await_running, certify_another_cost, costs_at, other_copy


def disown(mesh: SmallMesh) -> None:
    tally("key", "rotate", "--disown", *mesh.sockets(*"abc"))


def test_a_disowned_certificate_in_the_map_hides_no_router_from_the_confirmation(mesh: SmallMesh) -> None:
    certify_another_cost(mesh, other_copy(mesh))
    disown(mesh)
    for name in ("e", "x", "y"):  # so only the map shows who is behind c and d
        shutil.rmtree(mesh.keys / "routers" / name)
    hand_out(mesh, "b")
    said = tally("key", "confirm", *mesh.sockets("b"), check=False)
    assert said.returncode == 3 and "not confirmed at a, c, d, e, x and y," in said.stderr


def test_the_true_pardon_outlasts_a_thiefs_pardon_of_the_same_key(mesh: SmallMesh) -> None:
    stolen = other_copy(mesh)
    tally("keygen", "--replace", "x", "--out", stolen)
    tally("pardon", "--keys", stolen, "--file", stolen / "pardons/x-2.pardon", *mesh.sockets("a"))
    disown(mesh)
    hand_out(mesh, NAMES)
    sign_at_once(mesh.keys)
    tally("keygen", "--replace", "x", "--out", mesh.keys)
    pardon = mesh.keys / "pardons/x-2.pardon"
    tally("pardon", "--file", pardon, "--despite-partition", *mesh.sockets("a"), check=False)
    wait_until(lambda: all(len(ask(mesh.socket(name), "signed")["pardons"]) == 2 for name in "abcdey"))
    for name in NAMES:
        mesh.install(name)
    await_running(mesh, NAMES)
    assert all(ask(mesh.socket(name), "signed")["pardons"] == [pardon.read_bytes().hex()] for name in NAMES)


def test_routers_that_have_their_true_certificates_back_are_on_the_map_before_the_others_restart(
        mesh: SmallMesh) -> None:
    certify_another_cost(mesh, other_copy(mesh))
    disown(mesh)
    hand_out(mesh, "abexy")
    for name in "cd":
        mesh.install(name)
    wait_until(lambda: all(7 not in costs_at(mesh, name) and mesh.status(name)["links_up"] == len(LINKS)
                           for name in NAMES))
