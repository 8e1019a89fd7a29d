"""One table leads by red and blue, and another by blue alone. Blue dies, and only the first table's flows go on."""
import contextlib
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from known_bug import known_bug
from namespaces import Host, eventually, needs_root
from plain_mesh import Mesh
from test_routing_tables import TO_BLUE, Sites

pytestmark = needs_root
FLOWS = 32  # so that the kernel does not hash them all to red
BOTH = "route replace {P} nexthop via {RED} nexthop via {BLUE}"


class WithoutBlue(Sites):
    def ip(self, *commands: str) -> None:
        self.change(*commands)
        for verb, egress in (("add", "red"), ("delete", None)):
            self.a.host.run(f"ip route {verb} 192.0.2.1 via {self.mesh['red'].address}")
            eventually(lambda: self.a.egress_for("192.0.2.1") == egress, "the router to follow")


@pytest.fixture(scope="module")
def bereft(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sites]:
    folder: Path = tmp_path_factory.mktemp("mesh")
    with Mesh(folder, {"a-red": 1, "a-blue": 1}) as mesh:
        sites = WithoutBlue(mesh)
        sites.a.host.run("sysctl -qw net.ipv{4,6}.fib_multipath_hash_policy=1")
        sites.a.host.run("mount -t tmpfs tmpfs /proc/sys/net/netfilter")  # the packaged service sees no /proc/sys
        sites.a.host.run("mount --bind /dev/null /etc/protocols")  # nor a small container this
        mesh.start()
        mesh["blue"].kill()
        eventually(lambda: sites.a.status()["reachable_routers"] == 2, "a to miss blue")
        yield sites


@pytest.fixture(params=[4, 6])
def sites(request: pytest.FixtureRequest, bereft: Sites) -> Iterator[Sites]:
    bereft.begin(request.param)
    yield bereft
    bereft.end()
    eventually(lambda: "origins" not in bereft.a.host.run("nft list tables"), "the kernel to be spared its notes")


def send_and_collect(sites: Sites, flows: dict[str, socket.socket]) -> set[str]:
    """One packet of each. Those that are left from an earlier test, which had another address, do not count."""
    to, arrived = sites.words["TO"], set()
    for flow, out in flows.items():
        out.sendto(f"{to} {flow}".encode(), (to, 9000))
    while waiting := sites.waiting():
        address, flow = waiting[0].recv(100).decode().split(" ", 1)
        if address == to:
            arrived.add(flow)
    return arrived


def flows_at_red(sites: Sites, senders: dict[str, Host], wanted: str, rounds: int = 3000) -> dict[str, int]:
    """How many of each sender's flows have come out, once all of the wanted one's have in one round."""
    arrived: set[tuple[str, str]] = set()
    with contextlib.ExitStack() as stack:
        flows = {f"{name} {number}": stack.enter_context(host.socket(sites.family, socket.SOCK_DGRAM))
                 for name, host in senders.items() for number in range(FLOWS)}
        for flow, out in flows.items():
            out.bind((sites.words["A"] if senders[flow.split()[0]] is sites.a.host else "", 0))
            out.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 7 if flow.startswith("blue") else 0)
        for _ in range(rounds):
            arrived = {one for one in arrived if one[0] != wanted}
            for flow in send_and_collect(sites, flows):
                name, number = flow.split()
                arrived.add((name, number))
            if sum(name == wanted for name, _ in arrived) == FLOWS:
                break
    return {name: sum(name == sender for sender, _ in arrived) for name in senders}


@pytest.mark.parametrize("selector", ["from {SENDER}", "iif from-blue", "fwmark 7"])
def test_the_main_tables_flows_fail_over_and_the_other_tables_do_not(sites: Sites, selector: str) -> None:
    sites.nft("filter hook prerouting priority mangle", "iifname from-blue meta mark set 7")
    sites.ip(BOTH, TO_BLUE, f"rule add pref 100 {selector} table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}
    sites.a.host.run("(echo flush ruleset; nft list ruleset) | nft -f -")  # with the notes in it


def test_so_it_is_the_other_way_round(sites: Sites) -> None:
    sites.ip(BOTH.replace("{P}", "{P} table 1020"), "route replace {P} via {BLUE}",
             "rule add pref 100 iif from-blue table 1020")
    assert flows_at_red(sites, sites.senders, "blue") == {"red": 0, "blue": FLOWS}


def test_so_it_is_for_the_hosts_own_programs(sites: Sites) -> None:
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 fwmark 7 table 1020")
    assert flows_at_red(sites, {"red": sites.a.host, "blue": sites.a.host}, "red") == {"red": FLOWS, "blue": 0}
    sites.a.host.run("(echo flush ruleset; nft list ruleset) | nft -f -")


def test_so_it_is_when_all_sources_are_translated_to_one(sites: Sites) -> None:
    sites.nft("nat hook postrouting priority srcnat", "{ip} daddr {P} snat {ip} to {NAT}")
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 from {SENDER} table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}
    sites.a.host.run("(echo flush ruleset; nft list ruleset) | nft -f -")


def test_a_mark_that_is_cleared_after_routing_passes_no_flow_for_the_main_tables(sites: Sites) -> None:
    sites.nft("filter hook prerouting priority mangle", "iifname from-blue meta mark set 7")
    sites.a.host.run("nft 'table inet host { chain d { type filter hook forward priority 0; meta mark set 0; }; }'")
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 fwmark 7 table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}


def test_a_rule_on_ports_for_a_table_that_leads_elsewhere_changes_nothing(sites: Sites) -> None:
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 dport 53 table 1021", "rule add pref 100 iif from-blue table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}


@pytest.mark.parametrize("selector", ["dport 9000", "sport 1024-65534", "ipproto 17", "tos 0x10"])
def test_they_fail_over_by_a_rule_on_ports_or_tos(sites: Sites, selector: str) -> None:
    sites.nft("filter hook prerouting priority mangle", "iifname from-blue {ip} dscp set 4")
    sites.ip(BOTH, TO_BLUE, f"rule add pref 100 iif from-blue {selector} table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}
    sites.a.host.run("(echo flush ruleset; nft list ruleset) | nft -f -")


@pytest.mark.parametrize("selector, hook, change", [
    ("sport 1024-65534", "nat hook postrouting priority srcnat", "meta l4proto udp masquerade to :600-999"),
    ("tos 0x10", "filter hook postrouting priority mangle", "{ip} dscp set 0"),
], ids=["port", "tos"])
def test_a_header_that_changes_after_routing_passes_no_flow_for_the_main_tables(
    sites: Sites, selector: str, hook: str, change: str
) -> None:
    sites.nft("filter hook prerouting priority mangle", "iifname from-blue {ip} dscp set 4")
    sites.nft(hook, f"iifname from-blue {change}", chain="d")
    sites.ip(BOTH, TO_BLUE, f"rule add pref 100 iif from-blue {selector} table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}


def test_a_flow_fails_over_by_the_tos_that_it_had_when_it_was_routed(sites: Sites) -> None:
    sites.nft("filter hook prerouting priority mangle", "iifname from-blue {ip} dscp set 4")
    sites.nft("filter hook postrouting priority mangle", "oifname tally0 {ip} dscp set 2", chain="d")
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 tos 0x10 table 1020")
    assert flows_at_red(sites, sites.senders, "red") == {"red": FLOWS, "blue": 0}


@pytest.mark.parametrize("selector, hook, change", [
    ("sport 5000-5015", "nat hook postrouting priority srcnat", "udp sport 5000-5015 masquerade to :5016-5031"),
    ("tos 0x10", "filter hook postrouting priority mangle", "{ip} dscp set 0"),
    ("fwmark 7", "filter hook postrouting priority mangle", "meta mark set 0"),
], ids=["port", "tos", "mark"])
def test_a_flow_that_is_changed_after_routing_does_not_pass_for_another_of_its_sender(
    sites: Sites, selector: str, hook: str, change: str
) -> None:
    """Its first 16 ports go by the other table, and then look like the next 16, which are moved out of their way."""
    marking = "meta mark set 7" if "mark" in selector else "{ip} dscp set 4"
    sites.nft("filter hook prerouting priority mangle", f"udp sport 5000-5015 {marking}")
    sites.nft(hook, f"iifname from-blue {change}", chain="d")
    if "sport" in selector:
        sites.nft(hook, "udp sport 5016-5031 masquerade to :6000-6999", chain="d")
    sites.ip(BOTH, TO_BLUE, f"rule add pref 100 iif from-blue {selector} table 1020")
    arrived: set[str] = set()
    with contextlib.ExitStack() as stack:
        flows = {str(port): stack.enter_context(sites.senders["blue"].socket(sites.family, socket.SOCK_DGRAM))
                 for port in reversed(range(5000, 5032))}
        for port, out in flows.items():
            out.bind(("", int(port)))
        assert flows_at_red(sites, {"red": sites.senders["red"]}, "red") == {"red": FLOWS}  # so the notes are kept
        for _ in range(20):
            arrived |= send_and_collect(sites, flows)
    assert not arrived & {str(port) for port in range(5000, 5016)}


def test_pings_fail_over_beside_a_rule_on_ports(sites: Sites) -> None:
    """Each of the addresses has one flow, which the kernel may hash to blue."""
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 dport 53 table 1020")
    ip, icmp = ("ip", "icmp") if sites.version == 4 else ("ip6", "icmpv6")
    red = sites.mesh["red"].host
    kind = "ipv4_addr" if sites.version == 4 else "ipv6_addr"
    red.run(f"nft 'table {ip} pings {{ set to {{ type {kind}; flags dynamic; size 99; }}; chain c {{ "
            "type filter hook prerouting priority -500; "
            f"{icmp} type echo-request add @to {{ {ip} daddr }} drop; }}; }}'")
    prefix = "203.0.113." if sites.version == 4 else "3fff::"
    targets = [f"{prefix}{200 + number}" for number in range(FLOWS)]
    protocol, request = (socket.IPPROTO_ICMP, b"\x08\0\xf7\xff") if sites.version == 4 else (58, b"\x80\0\0\0")
    with sites.senders["red"].socket(sites.family, socket.SOCK_RAW, protocol) as out:
        def all_arrive() -> bool:
            for target in targets:
                out.sendto(request + bytes(4), (target, 0))
            seen = red.run(f"nft list set {ip} pings to")
            return all(target in seen for target in targets)

        eventually(all_arrive, "every ping to come out at red")


def test_they_fail_over_beside_a_rule_on_users(sites: Sites) -> None:
    sites.ip(BOTH, TO_BLUE, "rule add pref 100 iif from-blue uidrange 0-0 table 1020")
    arrived = flows_at_red(sites, sites.senders, "red", rounds=100)
    assert arrived["blue"] == 0
    with known_bug("second-table-stops-failover"):
        assert arrived["red"] == FLOWS
