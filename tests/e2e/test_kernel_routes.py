"""The ingress follows the kernel's table, whichever way a route gets there:  a - core - east, core - west."""
import contextlib
import select
import socket
from collections import Counter
from ipaddress import ip_address

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Anycast, Mesh
from test_egress_host import ETH_P_IP, ETH_P_IPV6, too_big, udp

pytestmark = needs_root


class Family:
    def __init__(self, mesh, version):
        self.mesh, self.a, self.version = mesh, mesh["a"], version
        self.east, self.west = (getattr(mesh[n], {4: "address", 6: "address6"}[version]) for n in ("east", "west"))
        self.wide, self.narrow, self.address = {
            4: ("203.0.113.0/24", "203.0.113.0/25", "203.0.113.9"),
            6: ("3fff::/32", "3fff::/48", "3fff::9"),
        }[version]

    def ip(self, *commands):
        self.a.host.run("; ".join(f"ip -{self.version} {command}" for command in commands))

    def expect(self, name):
        """By the router's own word as well: the kernel alone could make a packet vanish."""
        eventually(lambda: self.a.egress_for(self.address) == name, f"the egress to be {name}")
        if name:
            self.mesh.anycast.expect(self.a, [self.address], name)

    def shares(self):
        return Counter(self.mesh.anycast.reached(self.a, address) for address in self.addresses(200))

    def addresses(self, count):
        return [str(ip_address(self.address) + n) for n in range(count)]


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-core": 1, "core-east": 1, "core-west": 1}) as mesh:
        mesh.anycast = Anycast([mesh["east"], mesh["west"]], "203.0.113.0/24", "3fff::/32")
        mesh.start()
        yield mesh


@pytest.fixture(params=[4, 6])
def net(request, mesh):
    net = Family(mesh, request.param)
    yield net
    net.ip("nexthop flush", f"route flush root {net.wide}")
    net.expect(None)


def test_the_longest_prefix_wins_and_then_the_lowest_metric(net):
    net.ip(f"route add {net.wide} via {net.east} metric 20")
    net.expect("east")
    net.ip(f"route add {net.wide} via {net.west} metric 10")
    net.expect("west")
    net.ip(f"route add {net.narrow} via {net.east} metric 99")
    net.expect("east")
    net.ip(f"route replace {net.narrow} via {net.west} metric 99", f"route delete {net.wide} metric 10")
    net.expect("west")
    net.ip(f"route replace {net.narrow} dev to-core metric 99")
    eventually(lambda: net.a.egress_for(net.address) == "east", "a route that leaves the mesh to be forgotten")


def test_an_ipv6_route_is_left_when_it_expires_and_not_when_the_kernel_deletes_it(mesh):
    net = Family(mesh, 6)
    interval = net.a.host.run("sysctl -n net.ipv6.route.gc_interval").strip()
    net.a.host.run("sysctl -qw net.ipv6.route.gc_interval=3600")
    try:
        net.ip(f"route add {net.wide} via {net.west} expires 3000", f"route add {net.narrow} via {net.east}")
        net.expect("east")
        net.ip(f"route replace {net.narrow} via {net.east} expires 2")
        eventually(lambda: net.a.egress_for(net.address) == "west", "the route to be left", 20)
    finally:
        net.a.host.run(f"sysctl -qw net.ipv6.route.gc_interval={interval}")
        net.ip(f"route flush root {net.wide}")
    net.expect(None)


def test_a_default_route_does_not_take_what_is_routed_straight_into_the_mesh(net):
    net.ip(f"route add default via {net.east}")
    net.expect("east")
    assert net.a.egress_for(net.west) == "west"
    net.ip("route delete default")


def test_multipath_shares_flows_by_weight_and_leaves_a_dead_egress_at_once(net):
    net.ip(f"route add {net.wide} nexthop via {net.east} weight 7 nexthop via {net.west} weight 1")
    eventually(lambda: net.a.egress_for(net.address), "the route")
    shares = net.shares()
    assert shares.keys() == {"east", "west"} and shares["east"] > 2 * shares["west"]
    net.mesh["east"].kill()
    eventually(lambda: not net.a.route_to(net.mesh["east"]), "east to be missed")
    assert net.shares().keys() == {"west"}
    net.mesh["east"].start()
    net.mesh.converge()


def test_the_fragments_of_a_flow_and_the_errors_about_it_come_out_at_its_egress(net):
    net.ip(f"route add {net.wide} nexthop via {net.east} nexthop via {net.west}")
    eventually(lambda: net.a.egress_for(net.address), "the route")
    family, client, gateway, icmp, ether = {
        4: (socket.AF_INET, net.a.address, "10.1.7.1", socket.IPPROTO_ICMP, ETH_P_IP),
        6: (socket.AF_INET6, net.a.address6, "2001:db8:1:7::1", socket.IPPROTO_ICMPV6, ETH_P_IPV6),
    }[net.version]

    def heard_at(listeners, mark):
        while mark not in (listener := select.select(listeners, [], [], 30)[0][0]).recv(9000):
            pass
        return listeners[listener]

    with contextlib.ExitStack() as held:
        errors = {held.enter_context(net.mesh[name].host.socket(family, socket.SOCK_RAW, icmp)): name for name in ("east", "west")}
        out = held.enter_context(net.a.host.socket(family, socket.SOCK_DGRAM))
        inlet = held.enter_context(net.a.host.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
        out.bind((client, 0))
        for server in net.addresses(20):
            mark = ip_address(server).packed * 2
            out.sendto(mark, (server, 9000))
            egress = heard_at(net.mesh.anycast.sockets, mark)
            out.sendto(mark + bytes(3000), (server, 9000))
            assert heard_at(net.mesh.anycast.sockets, mark) == egress
            inlet.sendto(too_big(gateway, server, udp(server, client, mark)), ("tally0", ether))
            assert heard_at(errors, mark) == egress


@pytest.mark.parametrize("compatible", [0, 1])
def test_nexthop_objects_and_their_groups_are_followed(net, compatible):
    net.a.host.run(f"sysctl -qw net.ipv4.nexthop_compat_mode={compatible}")
    net.ip(f"nexthop add id 1 via {net.east} dev tally0", f"route add {net.wide} nhid 1")
    net.expect("east")
    net.ip(f"nexthop replace id 1 via {net.west} dev tally0")
    net.expect("west")
    net.ip(f"nexthop add id 2 via {net.east} dev tally0")
    net.a.host.run("ip nexthop add id 3 group 1/2")
    net.ip(f"route replace {net.wide} nhid 3")
    eventually(lambda: net.shares().keys() == {"east", "west"}, "both members to be used")
    net.ip("nexthop delete id 1")
    eventually(lambda: net.shares().keys() == {"east"}, "one member to be left")
    net.ip("nexthop delete id 2", f"nexthop add id 3 via {net.west} dev tally0")  # the route went with the old 3
    net.expect(None)


def test_of_routes_with_one_metric_only_the_first_is_used(net):
    net.ip(f"nexthop add id 1 via {net.east} dev tally0", f"nexthop add id 2 via {net.west} dev tally0")
    net.ip(f"route add {net.wide} nhid 1", f"route append {net.wide} nhid 2")
    net.ip(f"route add {net.narrow} via {net.west}")  # once this shows, so has the rest
    net.expect("west")
    net.ip(f"route delete {net.narrow}")
    net.expect("east")
    assert net.shares().keys() == {"east"}
    net.ip(f"route delete {net.wide} nhid 1")
    net.expect("west")


@pytest.mark.parametrize("changes", [
    ["add P via EAST proto static", "append P via EAST proto bgp", "delete P proto static"],
    ["add P via WEST", "prepend P via EAST"],
    ["add P via EAST", "append P nexthop via EAST nexthop dev to-core", "delete P via EAST"],
    ["add P dev to-core", "append P via EAST", "replace P via WEST", "delete P via WEST"],
    ["add P via EAST", "append P via EAST dev tally0 onlink", "delete P via EAST"],
], ids=["two_owners", "prepended", "make_before_break", "another_replaced", "look_alike"])
def test_ipv4_routes_with_one_metric_are_told_apart(mesh, changes):
    net = Family(mesh, 4)
    changes = [c.replace("EAST", net.east).replace("WEST", net.west).replace("P", net.wide) for c in changes]
    net.ip(*(f"route {change}" for change in changes), f"route add {net.narrow} via {net.west}")
    try:
        net.expect("west")
        net.ip(f"route delete {net.narrow}")
        net.expect("east")
        assert {net.a.egress_for(f"203.0.113.{n}") for n in range(1, 40)} == {"east"}
    finally:
        net.ip(f"route flush root {net.wide}")
    net.expect(None)


def test_an_ipv6_route_may_be_for_some_sources_only(mesh):
    net = Family(mesh, 6)
    net.ip(f"route add default via {net.east}", f"route add {net.wide} from 2001:db8:9::/48 via {net.east}")
    net.ip(f"route add {net.wide} from 2001:db8:1::/48 via {net.west}")
    try:
        net.expect("west")
        assert net.a.ask("route_of", source="2001:db8:8::1", destination=net.address)["routers"][-1] == "east"
    finally:
        net.ip("route delete default", f"route flush root {net.wide}")
    net.expect(None)


def test_an_ipv4_route_may_be_for_one_tos_only(mesh):
    net = Family(mesh, 4)

    def egresses():
        """One flow's, for each TOS, which must be the kernel's choice too."""
        found = []
        with net.a.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            out.bind((net.a.address, 0))
            for tos in (0x10, 0, 0x12, 0x08, 0x30, 0x20):
                out.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)
                out.sendto(b"tos", (net.address, 9000))
                listener = select.select(mesh.anycast.sockets, [], [], 30)[0][0]
                assert listener.recv(100) == b"tos"
                found.append(mesh.anycast.sockets[listener])
                assert getattr(net, found[-1]) in net.a.host.run(f"ip route get {net.address} tos {tos:#x}")
        return found

    net.ip(*(f"route add {net.wide} tos {tos} via {net.west} metric 9" for tos in ("0x10", "0x20")), f"route add {net.wide} via {net.east}")
    try:
        net.expect("east")
        assert egresses() == ["west", "east", "west", "east", "west", "east"]
        net.ip(f"route delete {net.wide}")
        net.expect(None)
        net.ip(f"route delete {net.wide} tos 0x10", f"route add {net.wide} via {net.east}")
        net.expect("east")
        assert set(egresses()) == {"east"}
    finally:
        net.ip(f"route flush root {net.wide}")
    net.expect(None)


def test_an_ipv4_route_may_have_an_ipv6_next_hop(mesh):
    net = Family(mesh, 4)
    net.ip(f"route add {net.wide} via inet6 {mesh['west'].address6} dev tally0")
    net.expect("west")
    net.ip(f"route delete {net.wide}")
    net.expect(None)


def test_a_route_that_the_kernel_drops_in_silence_is_dropped_too(mesh):
    net = Family(mesh, 4)
    net.ip("address add 192.0.2.9 dev lo", f"route add {net.wide} via {net.east} src 192.0.2.9")
    net.expect("east")
    net.ip("address delete 192.0.2.9/32 dev lo")
    net.expect(None)


def test_the_table_is_read_again_when_notifications_are_lost(mesh, tmp_path):
    net, process = Family(mesh, 4), lambda: mesh["a"].status()["process"]
    net.ip(f"route add {net.wide} via {net.east}", f"route add {net.narrow} via {net.east}")
    net.expect("east")
    flood = [f"route add {20 + n // 65536}.{n // 256 % 256}.{n % 256}.0/24 via {net.west}" for n in range(150_000)]
    last = [f"route delete {net.narrow}", f"route replace {net.wide} via {net.west}"]
    (tmp_path / "batch").write_text("\n".join(flood + last) + "\n")
    before = process()
    net.a.pause()
    net.ip(f"-batch {tmp_path}/batch")
    net.a.resume()
    net.expect("west")
    eventually(lambda: process()["kernel_routes"] == before["kernel_routes"] + len(flood) - 1, "every route")
    assert process()["route_resyncs"] > before["route_resyncs"]
