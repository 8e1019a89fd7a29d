"""Three routers in a ring peer between addresses that lie in their own prefixes, and then the wire from a to b goes."""
import re
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Router

pytestmark = needs_root


def peering_address(router: Router, ipv6: bool) -> str:
    return str(router.address6 if ipv6 else router.address)[:-1] + "9"


def state(router: Router, neighbor: str) -> str:
    return str(next(one["state"] for one in router.status()["neighbors"] if one["name"] == neighbor))


def faults(router: Router) -> set[tuple[str, str]]:
    return {(fault["neighbor"], fault["kind"]) for fault in router.status()["process"]["underlay"]}


def stopped(router: Router, comment: str) -> int:
    rules = router.host.run("nft list ruleset")
    return sum(map(int, re.findall(rf'packets (\d+) bytes \d+ drop comment "a link\'s datagram that {comment}', rules)))


@pytest.fixture(params=[False, True], ids=["ipv4", "ipv6"])
def ring(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Mesh]:
    links = {"a-b": 1, "a-c": 1, "b-c": 1}
    with Mesh(tmp_path, links, over_ipv6=links if request.param else ()) as mesh:
        for router in mesh:
            router.peers_at = mesh.entry(router.name)["address"] = peering_address(router, request.param)
            router.host.run(f"ip address add {router.peers_at} dev lo")
            wires = [f"to-{other.name}" for other in mesh if other is not router]
            mesh.entry(router.name)["settings"] = {"underlay_devices": wires}
        for link in mesh.description["links"]:
            ends = list(zip(link["ends"], link.pop("addresses")))
            for (near, _), (far, gateway) in (ends, ends[::-1]):
                mesh[near].host.run(f"ip route add {mesh[far].peers_at} via {gateway}")
        mesh.start()
        yield mesh


def test_a_link_whose_address_falls_to_the_route_into_the_mesh_is_down_and_the_alarm_says_why(ring: Mesh) -> None:
    a, b, _ = ring
    a.host.run("ip link set to-b down")
    eventually(lambda: state(a, "b") == "down" and faults(a) == {("b", "loop")}, "the link to be down, with its fault")
    tries = stopped(a, "would enter")
    eventually(lambda: stopped(a, "would enter") >= tries + 3, "more handshakes to be stopped")
    a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address} {b.address}")
    assert state(a, "b") == state(b, "a") == "down"
    alarms = [alarm["detail"] for alarm in a.events("alarm")]
    assert any(f"{b.peers_at}, into the mesh itself" in alarm for alarm in alarms)
    assert not any("MTU" in alarm for alarm in alarms)


def test_no_datagram_reaches_a_routers_port_through_the_mesh(ring: Mesh) -> None:
    """As it would if the host of a router in between had routed it there."""
    _, b, c = ring
    ipv6 = ":" in b.peers_at
    c.host.run(f"ip route add {b.peers_at} dev tally0 table 7; ip -{6 if ipv6 else 4} rule add sport 5000 table 7")
    with c.host.socket(socket.AF_INET6 if ipv6 else socket.AF_INET, socket.SOCK_DGRAM) as out:
        out.bind((c.address6 if ipv6 else c.address, 5000))
        eventually(lambda: out.sendto(b"datagram", (b.peers_at, 7475)) and stopped(b, "came through"), "a drop")


def test_a_link_whose_table_is_chosen_by_its_source_is_no_loop(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        a = mesh["a"]
        mesh.start()
        a.host.run("ip route add 198.18.1.0/24 dev to-b table 7; ip rule add from 198.18.1.1 table 7")
        a.host.run("ip route add 198.18.1.2 dev tally0")
        said = a.host.run(f"{BIN}/tallyd --check --config {a.config}")
        assert "is valid" in said and "into the mesh itself" not in said and "MTU of" not in said
