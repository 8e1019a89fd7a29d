"""A host's route that is meant for the time when the mesh's is gone does not take the mesh's traffic."""
from collections.abc import Iterator
from pathlib import Path

import pytest
from bgp import Frr
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Stream
from test_egress_host import customer_of, tally
from test_own_routes import own_routes, way

pytestmark = needs_root
FAMILIES = pytest.mark.parametrize("prefix, address, gateway", [("10.0.0.0/8", "10.2.0.1", "198.18.1.2"),
                                                                ("2001:db8::/32", "2001:db8:2::1", "fe80::2")])


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """Not yet started."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        yield mesh


@FAMILIES
def test_a_hosts_route_wins_only_if_its_metric_is_below_2048(
    pair: Mesh, prefix: str, address: str, gateway: str
) -> None:
    a, _ = pair
    a.host.run(f"ip route add blackhole {prefix} metric 2049")
    pair.start()
    eventually(lambda: "tally0" in way(a, address), "the mesh to win")
    a.host.run(f"ping -c 1 -i 0.1 -w 30 {address}")
    a.host.run(f"ip route add {prefix} via {gateway} dev to-b metric 2047")
    assert "to-b" in way(a, address)
    a.host.run(f"ip route delete {prefix} metric 2047; ip route delete blackhole {prefix} metric 2049")
    eventually(lambda: "metric 2048" not in own_routes(a), "the second route to go")
    a.host.run(f"ip route add {prefix} via {gateway} dev to-b metric 9999 proto dhcp")
    eventually(lambda: "tally0" in way(a, address), "the mesh to win again")


@FAMILIES
def test_a_null_route_of_frr_loses_and_a_route_that_replaces_it_wins(
    pair: Mesh, prefix: str, address: str, gateway: str
) -> None:
    a, _ = pair
    pair.start()
    route = f"{'ipv6' if ':' in prefix else 'ip'} route {prefix}"
    frr = Frr(a, [], 100)
    frr.start("staticd", [f"{route} Null0 200"])
    eventually(lambda: "blackhole" in a.host.run("ip route; ip -6 route"), "FRR to install its route")
    eventually(lambda: "tally0" in way(a, address), "the mesh to win")
    a.host.run(f"ping -c 1 -i 0.1 -w 30 {address}")
    a.host.run(f"vtysh --vty_socket {frr.folder} -c configure -c '{route} {gateway} to-b'")
    eventually(lambda: "to-b" in way(a, address), "FRR's other route to win")


@FAMILIES
def test_the_null_route_of_a_bgp_aggregate_loses(pair: Mesh, prefix: str, address: str, gateway: str) -> None:
    a, _ = pair
    pair.start()
    frr = Frr(a, [], 100)
    frr.announce(*a.prefixes)
    lines = ["configure", "router bgp 64500", f"address-family ipv{6 if ':' in prefix else 4} unicast",
             f"aggregate-address {prefix}"]
    a.host.run(f"vtysh --vty_socket {frr.folder} " + " ".join(f"-c '{line}'" for line in lines))
    eventually(lambda: f"blackhole {prefix}" in a.host.run("ip route; ip -6 route"), "FRR to install its route")
    eventually(lambda: "tally0" in way(a, address), "the mesh to win")
    a.host.run(f"ping -c 1 -i 0.1 -w 30 {address}")


@FAMILIES
def test_a_last_resort_loses_until_the_last_of_its_metric_has_gone(
    pair: Mesh, prefix: str, address: str, gateway: str
) -> None:
    a, _ = pair
    one, another = (f"{prefix} via {hop} dev to-b metric 9999" for hop in (gateway, gateway + "2"))
    other_prefix = "2001:db8::/32" if ":" not in prefix else "10.0.0.0/8"
    a.host.run(f"ip route add {one}; ip route append {another}")
    pair.start()
    eventually(lambda: "tally0" in way(a, address), "the mesh to win")
    a.host.run(f"ip route delete {one}; ip route add blackhole {other_prefix} metric 9999")
    eventually(lambda: "metric 2048" in a.host.run(f"ip -{6 if ':' in other_prefix else 4} route show {other_prefix}"),
               "the router to have heard of both")
    assert a.ask("reload") == {}  # which waits for that look to end
    assert "tally0" in way(a, address)
    a.host.run(f"ip route delete {another}; ip route delete blackhole {other_prefix} metric 9999")
    eventually(lambda: "metric 2048" not in own_routes(a), "the second routes to go")


@FAMILIES
def test_a_backup_of_birds_loses_too_but_not_its_route_into_the_mesh(
    pair: Mesh, prefix: str, address: str, gateway: str
) -> None:
    a, b = pair
    pair.start()
    a.host.run(f"ip route add {prefix} via {gateway} dev to-b metric 9999 proto bird")
    eventually(lambda: "metric 2048" in own_routes(a) and "tally0" in way(a, address), "the mesh to win")
    egress = b.address6 if ":" in prefix else b.address
    a.host.run(f"ip route replace {prefix} via {egress} dev tally0 onlink metric 9999 proto bird")
    eventually(lambda: f"via {egress} " in way(a, address), "BIRD's route to win")


def test_a_restart_lets_no_packet_take_a_last_resort(pair: Mesh) -> None:
    a, b = pair
    a.host.run("ip route add 10.0.0.0/8 via 198.18.1.2 metric 9999")
    pair.keygen()
    a.start(as_service=True)
    b.start()
    eventually(lambda: "tally0" in way(a, b.address), "the mesh to win")
    leaked = tally(a.host, "postrouting", f"oifname to-b ip daddr {b.address}")
    with Stream(a, b) as stream:
        a.crash_service()
        stream.flows()
    assert leaked() == 0


def test_an_aggregate_leaves_a_router_the_customers_that_it_reaches_by_a_last_resort(pair: Mesh) -> None:
    a, b = pair
    del pair.description["settings"]["routes"]
    b.prefixes.append("10.0.0.0/8")
    customer_of(pair, a, "192.0.2")
    a.host.run("ip route add 10.0.0.0/8 via 192.0.2.2 metric 9999")
    pair.start()
    eventually(lambda: "tally0" in way(a, "10.200.0.1"), "the aggregate's parts")
    assert "c192.0.2" in way(a, "10.1.5.1")


def test_an_aggregate_stays_in_parts_beside_frrs_null_route_for_it(pair: Mesh) -> None:
    a, b = pair
    del pair.description["settings"]["routes"]
    b.prefixes.append("10.0.0.0/8")
    a.host.run("ip route add blackhole 10.0.0.0/8 proto 186 metric 20")
    pair.start()
    eventually(lambda: "tally0" in way(a, "10.200.0.1"), "the mesh to win")
    eventually(lambda: "tally0" not in way(a, "10.1.5.1") and "10.128.0.0/9" in own_routes(a), "the aggregate's parts")
