"""Packets reach no router that the mesh file does not give them to, whichever routers are down or behind."""
import select
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from labs import tally
from namespaces import eventually, needs_root
from plain_mesh import Anycast, Mesh, Router
from test_routing_tables import TO_BLUE, Sites

pytestmark = needs_root
PREFIX, WITHIN, CUSTOMER = "10.9.0.0/16", "10.9.0.0/24", "10.9.0.5"


def await_certificate(holder: Router, of: Router) -> None:
    latest = (of.folder / "router.cert").read_bytes().hex()
    eventually(lambda: latest in holder.ask("signed")["certificates"], f"{holder.name} to have the new certificate")


@pytest.mark.parametrize("fate", ["crashed", "pardoned", "forgotten"])
def test_a_tenants_packets_reach_no_other_site_while_its_egress_is_down(tmp_path: Path, fate: str) -> None:
    with Mesh(tmp_path, {"a-red": 1, "a-blue": 1}) as mesh:
        a, red, blue = mesh
        sites = Sites(mesh)
        red.prefixes.append("10.2.0.0/15")  # an aggregate that covers blue's address
        mesh.start()
        blue.kill()
        if fate == "pardoned":
            mesh.keygen("--replace", "blue")
            assert a.ask("pardon", pardon=(tmp_path / "pardons/blue-2.pardon").read_bytes().hex()) == {}
            eventually(lambda: a.ask("signed")["pardons"], "a to hold the pardon")
        if fate == "forgotten":
            for step in (a.kill, red.kill, a.start, red.start):
                step()
        eventually(lambda: a.status()["reachable_routers"] == 2 and a.egress_for(red.address), "a to reach only red")
        sites.marker = "blue"  # each change is then confirmed by a route to red
        sites.begin(4)
        sites.marker = "blue"
        sites.ip("route add unreachable {P} metric 9999 table 1020", "rule add pref 100 iif from-blue table 1020",
                 TO_BLUE)
        a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address} {red.address}")
        sites.send_burst()
        seen = set()
        while ready := select.select(sites.anycast.sockets, [], [], 1)[0]:
            seen.add((ready[0].recv(100).decode(), sites.anycast.sockets[ready[0]]))
        assert seen == {("red", "red")}


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[Mesh]:
    """a - b - c, so b is the nearer."""
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        yield mesh


def give(mesh: Mesh, reloaded: str, **owners: list[str]) -> None:
    for name in "bc":
        mesh[name].prefixes[2:] = owners.get(name, [])
    mesh.keygen()
    for name in reloaded:
        assert mesh[name].ask("reload") == {}
        await_certificate(mesh["a"], mesh[name])


def start_at_b(mesh: Mesh, at_b: list[str], at_c: list[str]) -> Anycast:
    give(mesh, "", b=at_b, c=at_c)
    anycast = Anycast([mesh["b"], mesh["c"]], PREFIX)
    mesh.start()
    anycast.expect(mesh["a"], [CUSTOMER], "b")
    return anycast


def assert_all_reach(mesh: Mesh, anycast: Anycast, name: str) -> None:
    assert mesh["a"].egress_for(CUSTOMER) == name
    anycast.expect(mesh["a"], [CUSTOMER], name)
    assert {anycast.reached(mesh["a"], CUSTOMER) for _ in range(20)} <= {name, None}


@pytest.mark.parametrize("at_b, at_c", [([PREFIX], []), ([PREFIX], [PREFIX]), ([WITHIN], [PREFIX]), ([WITHIN], [])],
                         ids=["moved", "shared", "nested", "widened"])
def test_a_prefix_leaves_an_owner_that_does_not_reload(mesh: Mesh, at_b: list[str], at_c: list[str]) -> None:
    anycast = start_at_b(mesh, at_b, at_c)
    give(mesh, "c", c=[PREFIX])
    assert_all_reach(mesh, anycast, "c")


def test_that_owner_does_not_inherit_it_either(mesh: Mesh) -> None:
    anycast = start_at_b(mesh, [PREFIX], [])
    give(mesh, "c", c=[WITHIN])
    mesh["c"].kill()
    eventually(lambda: mesh["a"].status()["reachable_routers"] == 2, "a to miss c")
    assert anycast.reached(mesh["a"], CUSTOMER) is None


def test_a_prefix_moves_back(mesh: Mesh) -> None:
    anycast = start_at_b(mesh, [PREFIX], [])
    give(mesh, "c", c=[PREFIX])
    give(mesh, "b", b=[PREFIX])
    assert_all_reach(mesh, anycast, "b")


def test_a_key_that_is_replaced_from_a_backup_wins_no_prefix_back(
        mesh: Mesh, tmp_path_factory: pytest.TempPathFactory) -> None:
    a, b, _ = mesh
    give(mesh, "", b=[PREFIX])
    backup = shutil.copytree(mesh.folder, tmp_path_factory.mktemp("backup"), dirs_exist_ok=True)
    anycast = start_at_b(mesh, [PREFIX], [])
    give(mesh, "bc", c=[PREFIX])
    for _ in range(3):  # so that its serial is the latest, however little time has passed
        tally("keygen", "--replace", "b", "--out", backup)
    b.kill()
    shutil.copytree(backup / "routers/b", b.folder, dirs_exist_ok=True)
    b.start()
    await_certificate(a, b)
    mesh.converge()
    assert_all_reach(mesh, anycast, "c")
