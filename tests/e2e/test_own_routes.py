"""tallyd's own routes: they yield to the host's, name a source that is answered, and come back however they went."""
from collections.abc import Iterator
from pathlib import Path

import pytest
from bgp import Frr
from namespaces import eventually, needs_root
from plain_mesh import OWN_METRIC, Mesh, Router
from test_egress_host import customer_of

pytestmark = needs_root


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """Not yet started."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        yield mesh


def way(router: Router, address: str) -> str:
    return str(router.host.run(f"ip route get {address}", check=False))


def own_routes(router: Router) -> str:
    return str(router.host.run("ip route show dev tally0 proto boot; ip -6 route show dev tally0 proto boot"))


@pytest.mark.parametrize("prefix, address, gateway", [("0.0.0.0/0", "203.0.113.9", "198.18.1.2"),
                                                      ("3fff::/32", "3fff::9", "fe80::2 to-b")])
def test_a_route_of_frr_to_the_same_prefix_wins_even_a_floating_one(
    pair: Mesh, prefix: str, address: str, gateway: str
) -> None:
    a, _ = pair
    pair.entry("a")["settings"] = {"routes": [prefix]}
    pair.start()
    assert "tally0" in way(a, address)
    frr = Frr(a, [], 100)  # its folder, with zebra's socket, goes when it does
    frr.start("staticd", [f"{'ipv6' if ':' in prefix else 'ip'} route {prefix} {gateway} 250"])
    eventually(lambda: "to-b" in way(a, address), "FRR to install its route")


@pytest.mark.parametrize("is_single", [False, True], ids=["prefixes", "single-addresses"])
def test_an_egress_may_announce_the_very_prefix_by_which_it_is_reached(pair: Mesh, is_single: bool) -> None:
    a, b = pair
    del pair.description["settings"]["routes"]
    if is_single:
        b.prefixes[:] = [f"{b.address}/32", f"{b.address6}/128"]
    pair.start()
    ingress, egress = Frr(a, [b], 100), Frr(b, [a], 100)
    egress.announce(*b.prefixes)
    for prefix, address in (("203.0.113.0/24", "203.0.113.9"), ("3fff::/32", "3fff::9")) * 2:
        egress.announce(prefix)
        eventually(lambda: a.egress_for(address) == "b" and "tally0" in way(a, b.address), "a route by that prefix")
        egress.withdraw(prefix)
        eventually(lambda: a.egress_for(address) is None, "it to go")
    assert ingress


def test_frr_announces_its_ipv6_address_as_the_next_hop_after_a_stop_and_a_start(pair: Mesh) -> None:
    a, b = pair
    b.host.run("ip address add 2001:db8:ffff::2/64 dev to-a")  # certified to nobody
    pair.start()
    ingress, egress = Frr(a, [b], 100), Frr(b, [a], 100)
    egress.announce("3fff:1::/32")
    eventually(lambda: f"via {b.address6} " in way(a, "3fff:1::9"), "the route")
    b.kill()
    b.start()
    egress.announce("3fff:2::/32", "203.0.113.0/24")
    eventually(lambda: f"via {b.address} " in way(a, "203.0.113.9"), "an IPv4 route that is announced afterwards")
    eventually(lambda: f"via {b.address6} " in way(a, "3fff:2::9"), "a route that is announced afterwards")
    assert ingress and b.host.run("ip -6 address show tally0 scope global") == ""


def test_frr_gives_a_customer_the_next_hop_of_the_customers_own_device(pair: Mesh, tmp_path: Path) -> None:
    a, _ = pair
    customer = Router("customer", 9, tmp_path)
    pair.other_hosts.append(customer.host)
    a.host.run("ip address flush lo scope global; ip address add 2001:db8:ffff::1/64 dev to-b")
    a.host.cable("vlan10", [f"{a.address}/24", f"{a.address6}/64"], customer.host, "up0",
                 ["10.1.0.2/24", "2001:db8:1::2/64"])
    customer.address, customer.address6 = "10.1.0.2", "2001:db8:1::2"
    pair.start()
    speaker, listener = Frr(a, [customer], 100), Frr(customer, [a], 100)
    speaker.announce("3fff::/32")
    route = eventually(lambda: customer.host.run("ip -6 route show 3fff::/32"), "the route")
    assert listener and f"{route.partition(' via ')[2].split()[0]}/64" in a.host.run("ip address show vlan10")


@pytest.mark.parametrize("prefix, address", [("203.0.113.0/24", "203.0.113.9"), ("3fff::/32", "3fff::9")])
def test_frr_puts_its_routes_back_after_the_device_has_gone_down_and_up(pair: Mesh, prefix: str, address: str) -> None:
    a, b = pair
    pair.start()
    ingress, egress = Frr(a, [b], 100), Frr(b, [a], 100)
    egress.announce(prefix)
    eventually(lambda: "tally0" in way(a, address), "the route")
    a.host.run("printf 'link set tally0 %s\\n' down up | ip -batch -")
    eventually(lambda: "tally0" in way(a, address), "the route to come back")
    assert ingress


ANYCAST = {"plain": "10.0.0.53/32 dev lo", "of host scope": "10.0.0.53/32 dev lo scope host",
           "plain ipv6": "2001:db8:2:1::53/128 dev lo nodad",
           "deprecated": "2001:db8:2:1::53/128 dev lo nodad preferred_lft 0"}


@pytest.mark.parametrize("kind", ANYCAST)
def test_the_host_does_not_send_from_an_address_that_another_router_has_too(pair: Mesh, kind: str) -> None:
    a, b = pair
    anycast = ANYCAST[kind].split()[0]
    own, far = (router.address6 if ":" in anycast else router.address for router in pair)
    for router in pair:
        router.prefixes.append(anycast)
    a.host.run("ip address flush lo scope global; ip link add port up type veth peer name plug; ip link set plug up")
    a.host.run(f"ip address add {own} dev port; ip address add 2001:db8:ffff::1 dev to-b")
    for router in pair:
        router.host.run(f"ip address add {ANYCAST[kind]}")
    pair.start()
    eventually(lambda: f"src {own} " in way(a, far) and f"src {own} " in own_routes(a), "the source")
    a.host.run(f"ping -c 1 -i 0.1 -w 30 {far}")


def test_customers_keep_their_route_when_the_hosts_source_goes(pair: Mesh) -> None:
    a, b = pair
    a.host.run(f"ip address flush lo scope global; ip address add {a.address} dev to-b")
    pair.start()
    assert f"src {a.address} " in way(a, b.address)
    a.pause()
    a.host.run(f"ip address delete {a.address}/32 dev to-b")
    assert "tally0" in way(a, b.address)
    a.resume()


@pytest.mark.parametrize("prefix", ["10.0.0.0/8", "2001:db8::/32"])
def test_a_route_comes_back_that_another_had_replaced(pair: Mesh, prefix: str) -> None:
    a, _ = pair
    pair.start()
    for _ in range(3):  # news of the start could put it back once
        metric = a.host.run(f"ip -{6 if ':' in prefix else 4} route show {prefix}").partition("metric ")[2].split()[0]
        a.host.run(f"ip route replace blackhole {prefix} metric {metric}; ip route delete blackhole {prefix}")
        eventually(lambda: prefix in own_routes(a), "the route")


def test_ipv6_routes_come_back_although_the_kernel_has_removed_them_in_silence(pair: Mesh) -> None:
    a, b = pair
    pair.start()
    a.host.run("sysctl -qw net.ipv6.route.skip_notify_on_dev_down=1")
    for _ in range(3):  # news of the start could put them back once
        a.host.run(f"ip route add 3fff::/32 via {b.address6}")
        eventually(lambda: a.egress_for("3fff::9") == "b", "another program's route")
        a.host.run("for off in 1 0; do sysctl -qw net.ipv6.conf.tally0.disable_ipv6=$off; done")
        eventually(lambda: "2001:db8::/32" in own_routes(a), "the route to come back")
        eventually(lambda: a.egress_for("3fff::9") is None, "the router to miss the other")


def test_a_host_without_ipv6_takes_a_reload_that_adds_an_ipv6_route(pair: Mesh) -> None:
    a, _ = pair
    a.host.run("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    pair.description["settings"]["routes"] = ["10.0.0.0/8"]
    pair.start()
    pair.description["settings"]["routes"] += ["3fff::/32", "100.64.0.0/10"]
    pair.keygen()
    assert a.ask("reload") == {} and "100.64.0.0/10" in own_routes(a)
    eventually(lambda: any("3fff::/32" in alarm["detail"] for alarm in a.events("alarm")), "the alarm")
    a.host.run("sysctl -qw net.ipv6.conf.tally0.disable_ipv6=0")
    eventually(lambda: "3fff::/32" in own_routes(a), "the route")


def test_a_start_removes_what_an_earlier_version_has_left_on_the_device(pair: Mesh) -> None:
    a, _ = pair
    pair.keygen()
    a.start(as_service=True)
    a.host.run("ip route add 10.0.0.0/8 dev tally0 metric 2048; ip route add 3fff::/32 dev tally0 metric 2048")
    a.host.run(f"ip address add {a.address6} dev tally0 metric 2048 noprefixroute; ip address add 10.1.0.9 dev tally0")
    a.crash_service()
    addresses = a.host.run("ip address show tally0")
    eventually(lambda: "2048" not in own_routes(a), "the old routes to go")  # once the host's are known
    assert own_routes(a).count(f"metric {OWN_METRIC}") == 2
    assert a.address6 not in addresses and "10.1.0.9" in addresses


@pytest.mark.parametrize("own, aggregate, inside, beside, between, gateway", [
    ("10.1.5.1/32", "10.0.0.0/8", "10.1.5.1", "10.1.5.2", "10.1.5.0/24", "192.0.2.2"),
    ("3fff:0:1::/48", "3fff::/20", "3fff:0:1::9", "3fff:0:2::9", "3fff::/32", "fe80::2 dev c192.0.2"),
])
def test_an_aggregate_is_in_parts_just_while_it_would_take_a_routers_own_customers(
        pair: Mesh, own: str, aggregate: str, inside: str, beside: str, between: str, gateway: str) -> None:
    a, b = pair
    del pair.description["settings"]["routes"]
    a.prefixes[:] = [own]
    b.prefixes.append(aggregate)
    customer_of(pair, a, "192.0.2")
    a.host.run(f"ip route add default via {gateway}")
    pair.start()
    assert "c192.0.2" in way(a, inside) and "tally0" in way(a, beside)
    a.host.run(f"ip route add {between} via {gateway}")
    eventually(lambda: "c192.0.2" in way(a, beside) and aggregate in own_routes(a), "the host's route to win")
    a.host.run(f"ip route delete {between}")
    eventually(lambda: "c192.0.2" in way(a, inside) and "tally0" in way(a, beside), "the parts")


@pytest.mark.parametrize("version, routes", [
    (4, ["blackhole 10.1.0.0/16"]),
    (4, ["unreachable 10.1.0.0/24"]),
    (4, ["10.1.0.0/16 nhid 7"]),
    (4, [f"10.1.{number}.0/24 dev to-b" for number in range(40)]),
    (6, ["prohibit 2001:db8:1::/48"]),
    (6, ["blackhole 2001:db8:1::/64"]),
], ids=["black hole", "part unreachable", "object", "many parts", "prohibited", "part a black hole"])
def test_routes_within_a_routers_own_prefix_do_not_hide_the_hosts_route_round_it(
        pair: Mesh, version: int, routes: list[str]) -> None:
    a, b = pair
    aggregate, between, beside = {4: ("10.0.0.0/8", "10.0.0.0/12", "10.9.0.2"),
                                  6: ("2001:db8::/32", "2001:db8::/40", "2001:db8:9::2")}[version]
    del pair.description["settings"]["routes"]
    b.prefixes.append(aggregate)
    a.host.run("ip nexthop add id 7 blackhole")
    a.host.run("; ".join(f"ip route add {route}" for route in [f"{between} dev to-b", *routes]))
    pair.start()
    assert aggregate in own_routes(a) and "to-b" in way(a, beside)
