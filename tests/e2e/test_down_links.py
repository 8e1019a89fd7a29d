"""A link that stays down says why, in `tally show neighbors` and in the log."""
import socket
import subprocess

from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh

pytestmark = needs_root


def is_told(router, words):
    command = [BIN / "tally", "show", "neighbors", "--socket", "control.sock"]
    table = subprocess.run(command, cwd=router.folder, capture_output=True, text=True)
    return words in table.stdout and words in (router.folder / "log").read_text()


def test_a_firewall_is_told_from_both_sides_and_the_link_comes_up_without_it(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.keygen()
        mesh["b"].host.run("nft 'add table inet f; add chain inet f in {type filter hook input priority 0; policy drop;}'")
        for router in mesh:
            router.start()
        eventually(lambda: is_told(mesh["a"], "our datagrams do not reach it"), "a to say that it is not heard")
        eventually(lambda: is_told(mesh["b"], "nothing comes from it"), "b to say that it hears nothing")
        mesh["b"].host.run("nft delete table inet f")
        mesh.converge()
        assert mesh["a"].status()["neighbors"][0]["why"] == ""


def test_another_operators_router_is_named_as_such(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.keygen()
        other = tmp_path / "other"
        subprocess.run([BIN / "tally", "keygen", "--out", other, tmp_path / "mesh.yaml"], check=True)
        mesh["b"].folder.rename(tmp_path / "unused")
        (other / "routers" / "b").rename(mesh["b"].folder)
        for router in mesh:
            router.start()
        for router in mesh:
            eventually(lambda: is_told(router, "not from our operator key"), f"{router.name} to name the key")


def test_a_router_of_the_first_version_is_refused_by_name(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.keygen()
        mesh["a"].start()
        old = mesh["b"].host.socket(socket.AF_INET, socket.SOCK_DGRAM)

        def greet_and_look():
            old.sendto(b"\x11\x01\x00" + bytes(130), ("198.18.1.1", 7475))
            return is_told(mesh["a"], "another version of the protocol")

        eventually(greet_and_look, "a to name the version")
