"""What the mesh brings for an egress's customers does not leave by its default route:  upstream - a - b."""
import select
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from known_bug import known_bug
from namespaces import Host, eventually, needs_root
from plain_mesh import Mesh
from test_discard_routes import Edge
from test_egress_host import settle

pytestmark = needs_root
ON_THE_LAN, BEYOND_IT = {"10.1.7.2", "2001:db8:1:7::2"}, {"10.1.200.2", "2001:db8:1:200::2"}


class Egress(Edge):
    """Its routes are left to `tally keygen`, so none covers its own prefixes."""

    def __init__(self, mesh: Mesh) -> None:
        super().__init__(mesh)
        del self.settings["routes"]
        self.a.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")

    def add_lan(self, *addresses: str) -> None:
        self.mesh.other_hosts.append(Host())
        self.a.host.cable("lan", addresses, self.mesh.other_hosts[-1], "up0", [])

    def start(self) -> None:
        super().start()
        b = self.mesh["b"]
        eventually(lambda: "2001:db8:1::/48" in b.host.run("ip -6 route show dev tally0"), "b's routes")
        settle(self.a, b)
        self.in_the_clear()  # which resolves the upstream's addresses

    def leaked(self) -> set[str]:
        """Of packets from b's host."""
        b = self.mesh["b"]
        for address in ON_THE_LAN | BEYOND_IT:
            with b.host.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM) as out:
                out.sendto(address.encode(), (address, 9000))
        settle(self.a, b)
        arrived = self.in_the_clear()
        while select.select([self.listener], [], [], 0)[0]:
            arrived.add(self.listener.recv(100).decode())
        return arrived

    def await_guard(self) -> None:
        eventually(lambda: self.a.host.run("nft list ruleset").count("only the default route") == 2, "the rules")


@pytest.fixture
def egress(tmp_path: Path) -> Iterator[Egress]:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        yield Egress(mesh)


def test_not_when_its_lan_is_down_nor_for_a_part_that_has_no_route(egress: Egress) -> None:
    egress.add_lan("10.1.7.1/24", "2001:db8:1:7::1/64")
    egress.start()
    egress.await_guard()
    assert egress.leaked() == set()
    egress.a.host.run("ip link delete lan")
    assert egress.a.ask("reload") == {} and egress.leaked() == set()
    assert egress.in_the_clear(*BEYOND_IT) == BEYOND_IT  # the host's own packets are its own affair


def test_not_when_the_route_to_a_router_of_theirs_has_gone(egress: Egress) -> None:
    egress.add_lan("192.0.2.1/24", "fd20::1/64")
    egress.start()
    egress.a.prefixes += ["10.1.7.0/24", "10.1.0.0/17"]  # which overlap
    egress.mesh.keygen()
    assert egress.a.ask("reload") == {}
    egress.a.host.run("ip route add 10.1.7.0/24 via 192.0.2.2; ip route add 2001:db8::/40 via fd20::2")
    egress.await_guard()
    egress.a.host.run("ip link set lan down")
    assert egress.leaked() == set()


def test_but_it_does_once_the_host_has_a_route_to_customers_that_way(egress: Egress) -> None:
    egress.add_lan("10.1.7.1/24", "2001:db8:1:7::1/64")
    egress.start()
    egress.await_guard()
    egress.a.host.run("ip route add 10.1.128.0/17 via 198.19.0.2")
    eventually(lambda: egress.leaked() == BEYOND_IT, "those packets to pass")


def test_and_if_it_has_shown_no_other_way_to_them(egress: Egress) -> None:
    egress.add_lan("10.1.0.9/32", "2001:db8:1::9/128")
    egress.start()
    assert egress.leaked() == ON_THE_LAN | BEYOND_IT


def test_not_after_a_restart_while_its_lan_has_no_address(egress: Egress) -> None:
    egress.add_lan("10.1.7.1/24", "2001:db8:1:7::1/64")
    egress.start()
    eventually(lambda: (egress.a.state / "attached_prefixes").read_text().count("/") == 2, "the prefixes' file")
    egress.a.host.run("ip address flush lan")
    for router in egress.mesh:
        router.kill()
    egress.start()
    egress.await_guard()
    assert egress.leaked() == set()


@pytest.mark.parametrize("more", ["route add default via 198.19.0.2 table 100", "address add 10.1.255.1/30 dev uplink"],
                         ids=["in-another-table", "certified"])
def test_not_by_an_uplink_that_has_more_than_the_main_default_route(egress: Egress, more: str) -> None:
    egress.add_lan("10.1.7.1/24", "2001:db8:1:7::1/64")
    egress.a.host.run(f"ip {more}")
    egress.start()
    eventually(lambda: (egress.a.state / "attached_prefixes").read_text().count("/") == 2, "the prefixes' file")
    egress.a.host.run("ip link set lan down")
    leaked = egress.leaked()
    with known_bug("egress-leaks-by-a-shared-uplink"):
        assert leaked == set()


def test_customers_behind_the_default_route_are_served_or_else_an_alarm_says_why(egress: Egress) -> None:
    egress.add_lan("10.1.0.9/24", "2001:db8:1::9/64")  # which has no customers
    egress.start()
    egress.await_guard()
    served, alarms = egress.leaked(), egress.a.events("alarm")
    with known_bug("uplink-rule-drops-in-silence"):
        assert served == ON_THE_LAN | BEYOND_IT or alarms
