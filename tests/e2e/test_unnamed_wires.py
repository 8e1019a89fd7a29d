"""A wire is guarded, or else the operator is asked to name it."""
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Router
from test_egress_host import customer_of, send_through, settle, tally, udp

pytestmark = needs_root


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """Not yet started. The host of a would send 192.0.2.0/24 onto the wire."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh["a"].host.run("sysctl -qw net.ipv4.ip_forward=1; ip route add 192.0.2.0/24 via 198.18.1.2")
        yield mesh


def check(router: Router) -> str:
    return str(router.host.run(f"{BIN}/tallyd --check --config {router.config} 2>&1 || echo status $?"))


def unguarded(router: Router) -> list[str]:
    return [fault["detail"] for fault in router.status()["process"]["underlay"] if fault["kind"] == "unguarded"]


def leaked(mesh: Mesh) -> int:
    a, b = mesh
    count = tally(a.host, "postrouting", "oifname to-b udp dport 4784")
    send_through(a, b, udp(b.address, "192.0.2.9"))
    return int(count())


def behind_a_gateway(mesh: Mesh) -> str:
    mesh["b"].host.run("ip address add 192.0.2.1 dev lo")
    mesh.description["links"][0]["addresses"][1] = "192.0.2.1"
    return "b is on no subnet of this host, but is reached by to-b"


def behind_a_gateway_though_on_another_subnet(mesh: Mesh) -> str:
    behind_a_gateway(mesh)
    mesh["a"].host.cable("other", ["192.0.0.1/16"], mesh["b"].host, "other", [])
    return "b is on the subnet of other, but is reached by to-b"


def without_arp(mesh: Mesh) -> str:
    for router, device in zip(mesh, ("to-b", "to-a")):
        router.host.run(f"ip link set {device} arp off address 02:00:00:00:00:01")
    return "b is on the subnet of to-b, which has no ARP"


@pytest.mark.parametrize("answer", [["to-b"], []], ids=["named", "none"])
@pytest.mark.parametrize("way", [behind_a_gateway, behind_a_gateway_though_on_another_subnet, without_arp])
def test_the_check_fails_and_the_router_has_a_fault_until_the_operator_answers(pair, way, answer):
    a, words = pair["a"], way(pair)
    pair.start()
    assert words in check(a) and "status 2" in check(a) and "is valid" not in check(a)
    assert words in eventually(lambda: unguarded(a), "the fault")[0]
    assert sum(words in alarm["detail"] for alarm in a.events("alarm")) == 1
    pair.entry("a")["settings"] = {"underlay_devices": answer}
    pair.keygen()
    assert "is valid" in check(a) and "status" not in check(a) and a.ask("reload") == {}
    eventually(lambda: not unguarded(a), "the fault to end")
    assert (leaked(pair) == 0) == bool(answer)


def test_so_it_does_when_a_wire_moves_to_a_device_without_arp(pair: Mesh) -> None:
    a, b = pair
    pair.start()
    a.host.run("ip link delete to-b")
    a.host.cable("moved", ["198.18.1.1/23"], b.host, "moved", ["198.18.1.2/23"])
    a.host.run("ip link set moved arp off")
    eventually(lambda: any("moved, which has no ARP" in fault for fault in unguarded(a)), "the fault")
    assert "status 2" in check(a)


@pytest.mark.parametrize("outage", ["ip link set to-b down", "ip address flush to-b"])
def test_a_wire_that_is_only_down_does_not_stop_a_reload(pair: Mesh, outage: str) -> None:
    a, b = pair
    a.host.cable("out", ["203.0.113.1/24"], b.host, "out", ["203.0.113.2/24"])
    a.host.run("ip route add default via 203.0.113.2")
    pair.start()
    a.host.run(outage)
    assert "is valid" in check(a) and "status" not in check(a)


def test_another_hosts_files_are_checked_with_a_warning_of_each_address_that_this_one_lacks(pair: Mesh) -> None:
    behind_a_gateway(pair)
    del pair.description["links"][0]["addresses"]
    pair.entry("a").update(address="203.0.113.1", settings={"metrics": "[2001:db8:99::1]:9475"})
    pair.keygen()
    said = check(pair["a"])
    assert "is valid" in said and "status" not in said
    assert "'listen' is 203.0.113.1:7475, but" in said and "'metrics' is [2001:db8:99::1]:9475, but" in said


@pytest.mark.parametrize("address", ["198.18.1.1/24 label to-bvip", "198.18.1.1 peer 198.18.1.2 label to-b:1"])
def test_a_wire_is_guarded_whatever_label_its_address_has(pair: Mesh, address: str) -> None:
    pair["a"].host.run(f"ip address flush to-b; ip address add {address} dev to-b")
    pair["a"].host.run("ip route replace 192.0.2.0/24 via 198.18.1.2")
    pair.start()
    assert leaked(pair) == 0 and "status" not in check(pair["a"])


def test_a_wire_that_is_listed_by_an_alternative_name_is_guarded(pair: Mesh) -> None:
    pair["a"].host.run("ip link property add dev to-b altname enp9s0")
    pair.entry("a")["settings"] = {"underlay_devices": ["enp9s0"]}
    pair.start()
    assert leaked(pair) == 0


def test_the_check_warns_of_a_listed_device_that_is_a_bridges_port(pair: Mesh) -> None:
    pair["a"].host.run("ip link add br0 type bridge; ip link set to-b master br0")
    pair.entry("a")["settings"] = {"underlay_devices": ["to-b"]}
    pair.keygen()
    assert "names to-b, which belongs to br0" in check(pair["a"])


def delivered_beside_a_late_wire(tmp_path: Path, over_ipv6: list[str], more: str = "") -> int:
    with Mesh(tmp_path, {"a-c": 1, "a-b": 1}, over_ipv6=over_ipv6) as mesh:
        a, c, _ = mesh
        arrived = tally(customer_of(mesh, a, "10.1.7"), "prerouting", "udp dport 4784")
        a.host.run("sysctl -qw net.ipv4.ip_forward=1; ip address flush to-b")
        a.host.run("ip route add default via 10.1.7.2; ip route add default via fe80::2 dev c10.1.7")
        a.host.run(more)
        mesh.keygen()
        a.start()
        c.start()
        settle(a, c)
        send_through(a, c, udp(c.address, "10.1.7.2"))
        return int(arrived())


@pytest.mark.parametrize("over_ipv6", [[], ["a-b"]], ids=["ipv4", "ipv6"])
def test_a_wire_that_has_yet_to_get_its_address_does_not_shut_the_default_route(tmp_path, over_ipv6):
    assert delivered_beside_a_late_wire(tmp_path, over_ipv6) > 0


def test_nor_does_it_if_its_link_leaves_from_an_address_on_lo(tmp_path: Path) -> None:
    count = delivered_beside_a_late_wire(tmp_path, [], "ip address add 198.18.2.1 dev lo")
    assert count > 0


def test_nor_if_the_neighbour_is_heard_meanwhile_and_the_wire_is_guarded_once_it_works(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-c": 1, "a-b": 1}) as mesh:
        a, c, b = mesh
        customer_of(mesh, a, "10.1.7")
        a.host.run("ip address flush to-b; ip address add 198.18.2.1 dev lo; ip route add default via 10.1.7.2")
        a.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,to-b}.rp_filter=0")
        heard = tally(a.host, "input", "iifname to-b udp dport 7475")
        mesh.keygen()
        for router in mesh:
            router.start()
        eventually(lambda: heard() > 3, "b's greetings")
        c.host.run(f"ping -c 1 -i 0.1 -w 30 -I {c.address} 10.1.7.2")
        assert "c10.1.7" not in a.host.run("nft list ruleset")
        a.host.run("ip address add 198.18.2.3/24 dev to-b; ip route add 192.0.2.0/24 via 198.18.2.2")
        settle(a, b)
        count = tally(a.host, "postrouting", "udp dport 4784")
        send_through(a, c, udp(c.address, "192.0.2.9"))
        assert count() == 0 and "c10.1.7" not in a.host.run("nft list ruleset")


def test_a_link_that_comes_up_without_its_address_is_guarded(pair: Mesh) -> None:
    a, b = pair
    behind_a_gateway(pair)
    pair.description["links"][0]["addresses"][0] = "203.0.113.1"
    b.host.run("ip route add 203.0.113.1 via 198.18.1.1")
    chain = "type filter hook prerouting priority raw; ip daddr 203.0.113.1 ip daddr set 198.18.1.1;"
    a.host.run(f"nft 'table ip own {{ chain c {{ {chain} }}; }}'")
    pair.start()
    eventually(lambda: leaked(pair) == 0, "the firewall's next look")


MULTIPATH_ROUTES = {
    "plain": "ip route add 192.0.2.1 nexthop via 198.18.1.2 nexthop via 198.18.9.2",
    "by a group's id alone": "sysctl -qw net.ipv4.nexthop_compat_mode=0; ip nexthop add id 1 via 198.18.1.2 dev to-b;"
                             "ip nexthop add id 2 via 198.18.9.2 dev second; ip nexthop add id 3 group 1/2;"
                             "ip route add 192.0.2.1 nhid 3",
}


@pytest.mark.parametrize("route", MULTIPATH_ROUTES)
@pytest.mark.parametrize("gateway", ["198.18.1.2", "198.18.9.2"])
def test_each_device_of_a_multipath_route_to_a_neighbour_is_guarded(pair: Mesh, gateway: str, route: str) -> None:
    a, b = pair
    behind_a_gateway(pair)
    a.host.cable("second", ["198.18.9.1/24"], b.host, "second", ["198.18.9.2/24"])
    eventually(lambda: a.host.run("ip link").count("state UP") == 2, "the carriers, which a nexthop object needs")
    a.host.run(MULTIPATH_ROUTES[route])
    a.host.run(f"ip route replace 192.0.2.0/24 via {gateway}")
    pair.start()
    count = tally(a.host, "postrouting", "udp dport 4784")
    send_through(a, b, udp(b.address, "192.0.2.9"))
    assert count() == 0
