"""Whatever asks the TUN device for an IPv4 address gets one that is answered:  customer - a - b.

a's first address is its wire's, and its certified one is on the customer's device.
"""
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from bgp import Bird, Frr
from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router, Stream
from test_egress_host import settle
from test_open_edges import answers
from test_own_routes import way

pytestmark = needs_root
DEVICES = pytest.mark.parametrize("device", ["lan", "vlan10"])  # by name, before tally0 and after it
UDP = socket.AF_INET, socket.SOCK_DGRAM
MASQUERADE = "type nat hook postrouting priority srcnat; oifname tally0 masquerade"
REDIRECT = "type nat hook prerouting priority dstnat; iifname tally0 tcp dport 80 redirect to :8080"


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """Not yet started."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        yield mesh


def start_with_customer(pair: Mesh, device: str) -> Router:
    a, b = pair
    customer = Router("customer", 9, pair.folder)
    pair.other_hosts.append(customer.host)
    customer.address, customer.address6 = "10.1.0.2", "2001:db8:1::2"
    a.host.run("ip address flush lo scope global; sysctl -qw net.ipv4.ip_forward=1")
    a.host.cable(device, [f"{a.address}/24", f"{a.address6}/64"], customer.host, "up0",
                 [f"{customer.address}/24", f"{customer.address6}/64"])
    customer.host.run(f"ip route add default via {a.address}")
    pair.start()
    settle(a, b)
    return customer


def translate(router: Router, rule: str) -> None:
    router.host.run(f"nft 'table ip host {{ chain c {{ {rule}; }}; }}'")


def has_borrowed(router: Router) -> bool:
    return f"inet {router.address} " in router.host.run("ip address show tally0")


def is_translated(pair: Mesh, customer: Router, rule: str) -> bool:
    a, b = pair
    if rule == MASQUERADE:
        return bool(answers(customer.host, customer.address, b.address))
    with a.host.socket() as proxy, b.host.socket() as client:
        proxy.bind(("", 8080))
        proxy.listen()
        client.settimeout(3)
        return bool(client.connect_ex((customer.address, 80)) == 0)


def lan_of(router: Router) -> set[str]:
    """The devices that a program gets if it names its LAN by the router's address, to multicast and to broadcast."""
    return {way(router, f"{to} from {router.address}").partition(" dev ")[2].split()[0]
            for to in ("239.255.7.7", "255.255.255.255")}


@pytest.mark.parametrize("other_route", ["", "src 10.1.0.1"], ids=["alone", "beside-a-route-with-a-source"])
def test_a_program_that_names_its_lan_by_the_certified_address_gets_that_lan(pair: Mesh, other_route: str) -> None:
    a, b = pair
    start_with_customer(pair, "lan")
    if other_route:
        a.host.run(f"ip route add 203.0.113.0/24 via {b.address} {other_route}")
        eventually(lambda: a.egress_for("203.0.113.9") == "b", "the route")
    assert a.ask("reload") == {}  # which waits for a look at the addresses
    assert lan_of(a) == {"lan"} and f"src {a.address} " in way(a, b.address)


def test_so_it_does_after_a_route_by_a_nexthop_object_on_that_lan_has_gone(pair: Mesh) -> None:
    a, b = pair
    start_with_customer(pair, "lan")
    a.host.run("ip nexthop add id 5 via 10.1.0.2 dev lan; ip route add 10.1.9.0/24 nhid 5; ip route delete 10.1.9.0/24")
    a.host.run(f"ip route add 203.0.113.0/24 via {b.address} src {a.address}")
    eventually(lambda: a.egress_for("203.0.113.9") == "b", "the router to have read all that")
    assert a.ask("reload") == {} and lan_of(a) == {"lan"}


def test_so_it_does_where_the_host_translates_if_lo_has_an_address_to_lend(pair: Mesh) -> None:
    a, _ = pair
    translate(a, MASQUERADE)
    start_with_customer(pair, "lan")
    without = lan_of(a)
    a.host.run("ip address add 10.1.255.1 dev lo")
    eventually(lambda: lan_of(a) == {"lan"}, "the device to borrow that one")
    with known_bug("borrowed-address-takes-the-lans-multicast"):
        assert without == {"lan"}


@DEVICES
def test_with_route_localnet_the_hosts_pings_and_errors_arrive(tmp_path: Path, device: str) -> None:
    with Mesh(tmp_path, {"a-b": 1}, over_ipv6=["a-b"]) as pair:  # so that its first IPv4 address is certified
        a, b = pair
        a.host.run("sysctl -qw net.ipv4.conf.all.route_localnet=1")
        customer = start_with_customer(pair, device)
        a.host.run(f"ping -c 1 -i 0.1 -w 10 {b.address}; ip link set {device} mtu 1300")
        said = b.host.run(f"ping -c 1 -w 10 -M do -s 1300 {customer.address}", check=False)
    assert f"From {a.address} " in said and "mtu = 1300" in said


@pytest.mark.parametrize("rule", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_the_hosts_firewall_translates_to_its_certified_address(pair: Mesh, rule: str) -> None:
    translate(pair["a"], rule)
    customer = start_with_customer(pair, "lan")
    assert is_translated(pair, customer, rule)


@DEVICES
@pytest.mark.parametrize("rule", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_so_it_does_by_a_rule_that_comes_later_also_on_a_device_with_a_later_name(
    pair: Mesh, device: str, rule: str
) -> None:
    customer = start_with_customer(pair, device)
    translate(pair["a"], rule)
    eventually(lambda: has_borrowed(pair["a"]), "the device to borrow it")
    assert is_translated(pair, customer, rule)


def send_by_a_first_rule(pair: Mesh, customer: Router, out: socket.socket, into: socket.socket) -> None:
    """One packet of a flow, before the router can have seen the host's first `masquerade`."""
    a, b = pair
    into.bind((b.address, 0))
    out.connect(into.getsockname())
    customer.host.run(f"ping -c 1 -w 30 {a.address}")
    a.pause()
    translate(a, MASQUERADE)
    out.send(b"first")
    eventually(lambda: f"dport={into.getsockname()[1]} " in a.host.run("cat /proc/net/nf_conntrack"), "the flow")
    a.resume()


@DEVICES
def test_a_flow_that_began_before_the_device_had_borrowed_it_gets_it_too(pair: Mesh, device: str) -> None:
    a, b = pair
    customer = start_with_customer(pair, device)
    with customer.host.socket(*UDP) as out, b.host.socket(*UDP) as into:
        send_by_a_first_rule(pair, customer, out, into)
        into.settimeout(0.05)
        eventually(lambda: out.send(b"later") and into.recvfrom(9)[1][0] == a.address, "that source")


def test_and_so_does_its_first_packet(pair: Mesh) -> None:
    a, b = pair
    customer = start_with_customer(pair, "lan")
    with customer.host.socket(*UDP) as out, b.host.socket(*UDP) as into:
        send_by_a_first_rule(pair, customer, out, into)
        into.settimeout(0.05)
        first, _ = eventually(lambda: out.send(b"later") and into.recvfrom(9), "a packet")
    with known_bug("first-nat-rule-is-served-late"):
        assert first == b"first"


@pytest.mark.parametrize("is_frr_first", [True, False])
def test_beside_frr_it_does_not_and_raises_an_alarm(pair: Mesh, is_frr_first: bool) -> None:
    a, b = pair
    customer = start_with_customer(pair, "vlan10")
    if not is_frr_first:
        translate(a, REDIRECT)
        eventually(lambda: has_borrowed(a), "the device to borrow it")
    frr = Frr(a, [b], 100)
    if is_frr_first:
        translate(a, REDIRECT)
    eventually(lambda: any("`redirect` may lose" in alarm["detail"] for alarm in a.events("alarm")), "the alarm")
    eventually(lambda: not has_borrowed(a), "the device to be without that address")
    is_done = is_translated(pair, customer, REDIRECT)
    assert frr
    with known_bug("nat-needs-an-address-on-tally0"):
        assert is_done


@DEVICES
@pytest.mark.parametrize("rule", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_so_it_does_to_one_that_the_operator_puts_on_the_device(pair: Mesh, device: str, rule: str) -> None:
    a, _ = pair
    customer = start_with_customer(pair, device)
    translate(a, rule)
    a.host.run(f"ip address add {a.address}/32 dev tally0")
    eventually(lambda: "127.0.74.75" not in a.host.run("ip address show tally0"), "the placeholder to go")
    assert is_translated(pair, customer, rule)


def test_the_device_follows_the_hosts_address_and_keeps_every_route(pair: Mesh) -> None:
    a, b = pair
    start_with_customer(pair, "lan")
    a.host.run(f"ip route add 203.0.113.0/24 via {b.address}")
    with Stream(a, b) as stream:
        for change, source in (("add 10.1.9.9/32 dev tally0", "10.1.9.9"), ("delete 10.1.9.9/32 dev tally0", a.address),
                               ("add 10.1.9.8/32 dev lo", "10.1.9.8"), ("delete 10.1.9.8/32 dev lo", a.address)):
            a.host.run(f"ip address {change}")
            eventually(lambda: f"via {b.address} dev tally0 src {source} " in way(a, "203.0.113.9"), f"to {change}")
    stream.assert_nothing_lost()
    a.host.run("ip -4 address flush lan")
    eventually(lambda: "10.1." not in a.host.run("ip address"), "the host to be rid of that address")


@DEVICES
def test_frr_gives_a_customer_its_own_devices_next_hop_over_an_ipv4_session(pair: Mesh, device: str) -> None:
    a, _ = pair
    customer = start_with_customer(pair, device)
    speaker, listener = Frr(a, [customer], 100), Frr(customer, [a], 100)
    for frr, peer in ((speaker, customer), (listener, a)):
        frr.ask("configure", "router bgp 64500", f"no neighbor {peer.address6}", "address-family ipv6 unicast",
                f"neighbor {peer.address} activate")
    speaker.announce("3fff::/32")
    route = eventually(lambda: customer.host.run("ip -6 route show 3fff::/32"), "the route")
    assert f"{route.partition(' via ')[2].split()[0]}/64" in a.host.run(f"ip address show {device}")


@pytest.mark.parametrize("speaker", [Frr, Bird])
def test_a_routing_daemons_routes_need_name_no_source(pair: Mesh, speaker: type[Frr | Bird]) -> None:
    a, b = pair
    start_with_customer(pair, "lan")
    ingress, egress = speaker(a, [b], 100), speaker(b, [a], 100)
    egress.announce("203.0.113.0/24")
    for _ in range(2):
        eventually(lambda: f"via {b.address} dev tally0 src {a.address} " in way(a, "203.0.113.9"), "the route")
        a.kill()
        a.start()
    assert ingress
