"""No packet reaches the wrong customer, whatever makes the ingress's host choose a table:  a - red, a - blue.

Both sites answer for the same addresses. The main table leads to red's, and table 1020 to blue's.
"""
import contextlib
import select
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import Host, eventually, needs_root, needs_strace
from plain_mesh import Anycast, Mesh

pytestmark = needs_root
BLUE_PORT, RED_PORT, BLUE_TOS, PACKETS = 5001, 5002, 0x10, 20


def is_readable(one: socket.socket) -> bool:
    return bool(select.select([one], [], [], 0.1)[0])


class Sites:
    """Each site's sender is a host of its own behind a, with its own port and TOS."""

    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.a = mesh, mesh["a"]
        self.anycast = Anycast([mesh["red"], mesh["blue"]], "203.0.113.0/24", "3fff::/32")
        self.a.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        self.senders = {"red": Host(), "blue": Host()}
        mesh.other_hosts += self.senders.values()
        for number, (name, host) in enumerate(self.senders.items(), 7):
            near, far = ([f"10.1.{number}.{end}/24", f"2001:db8:1:{number}::{end}/64"] for end in (1, 2))
            self.a.host.cable(f"from-{name}", near, host, "to-a", far)
            host.run(f"ip route add default via 10.1.{number}.1; ip route add default via 2001:db8:1:{number}::1")
        self.version = self.last_host = 4
        self.marker = "red"

    def begin(self, version: int) -> None:
        self.version, self.last_host = version, self.last_host + 1  # the kernel remembers the last test's
        self.words = {
            4: dict(P="203.0.113.0/24", TO=f"203.0.113.{self.last_host}", SENDER="10.1.8.2", NAT="10.1.9.9"),
            6: dict(P="3fff::/32", TO=f"3fff::{self.last_host}", SENDER="2001:db8:1:8::2", NAT="2001:db8:1:9::9"),
        }[version]
        self.words |= {r.name.upper(): r.address if version == 4 else r.address6 for r in self.mesh}
        self.family = socket.AF_INET if version == 4 else socket.AF_INET6
        self.ip("route add {P} via {RED}")

    def end(self) -> None:
        self.a.host.run("nft 'add table inet host; delete table inet host'")
        self.ip("rule flush pref 100", "nexthop flush", "route flush root {P} table all")
        eventually(lambda: not self.is_noting_next_hops(), "the kernel to be spared its notes")

    def change(self, *commands: str) -> None:
        self.a.host.run("; ".join(f"ip -{self.version} {command.format(**self.words)}" for command in commands))

    def ip(self, *commands: str) -> None:
        """Returns once the router has heard of the changes, as it has of a later one."""
        self.change(*commands)
        self.marker = "blue" if self.marker == "red" else "red"
        self.a.host.run(f"ip route replace 192.0.2.1 via {self.mesh[self.marker].address}")
        eventually(lambda: self.a.egress_for("192.0.2.1") == self.marker, "the router to follow")

    def nft(self, hook: str, rule: str, chain: str = "c") -> None:
        rule = rule.format(**self.words, ip="ip" if self.version == 4 else "ip6")
        self.a.host.run(f"nft 'add table inet host; table inet host {{ chain {chain} {{ type {hook}; {rule}; }}; }}'")

    def is_noting_next_hops(self) -> bool:
        return "next_hops_tally0" in self.a.host.run("nft list tables")

    def refused(self) -> int:
        return int(self.a.status()["process"]["kernel_drops"]["table_unknown"])

    def send(self, name: str, size: int = 0) -> str | None:
        """The site at which one of that sender's packets came out, or None if the ingress has refused it."""
        tos = (socket.IPPROTO_IP, socket.IP_TOS) if self.version == 4 else (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)
        refused = self.refused()
        with self.senders[name].socket(self.family, socket.SOCK_DGRAM) as out:
            out.bind(("", BLUE_PORT if name == "blue" else RED_PORT))
            out.setsockopt(*tos, BLUE_TOS if name == "blue" else 0)
            out.sendto(name.encode() + bytes(size), (self.words["TO"], 9000))
        eventually(lambda: self.waiting() or self.refused() > refused, "the packet to come out, or to be refused")
        for listener in self.waiting():
            assert listener.recv(9000).startswith(name.encode())
            return str(self.anycast.sockets[listener])
        return None

    def send_burst(self, word: str = "") -> None:
        for name, host in self.senders.items():
            with host.socket(self.family, socket.SOCK_DGRAM) as out:
                for _ in range(PACKETS):
                    out.sendto((word or name).encode(), (self.words["TO"], 9000))

    def await_links(self) -> None:
        """After a pause, which may have ended them."""
        self.ip("route list {P}")
        self.mesh.converge()
        for name in self.senders:
            self.a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {self.a.address} {self.mesh[name].address}")

    def collect(self) -> set[tuple[str, str]]:
        """Whose packets have come out where. They are all out once a later one from a's own host is, at each site."""
        seen, ends = set(), 0
        with self.a.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            out.bind((self.a.address, 0))
            for name in self.senders:
                out.sendto(b"end", (self.mesh[name].address, 9000))
        while ends < len(self.senders):
            for listener in eventually(self.waiting, "the last packet"):
                sender = listener.recv(100).decode()
                ends += sender == "end"
                seen.add((sender, self.anycast.sockets[listener]))
        return {(sender, site) for sender, site in seen if sender != "end"}

    def waiting(self) -> list[socket.socket]:
        return select.select(self.anycast.sockets, [], [], 0.01)[0]

    def outcomes(self) -> dict[str, set[str | None]]:
        seen = {(name, self.send(name)) for _ in range(PACKETS) for name in self.senders}
        return {name: {site for sender, site in seen if sender == name} for name in self.senders}


@pytest.fixture(scope="module")
def shared_sites(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sites]:
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-red": 1, "a-blue": 1}) as mesh:
        sites = Sites(mesh)
        mesh.start()
        yield sites


@pytest.fixture(params=[4, 6])
def sites(request: pytest.FixtureRequest, shared_sites: Sites) -> Iterator[Sites]:
    shared_sites.begin(request.param)
    yield shared_sites
    shared_sites.end()


EACH_ITS_OWN = {"red": {"red"}, "blue": {"blue"}}
TO_BLUE = "route add {P} via {BLUE} table 1020"


@pytest.mark.parametrize("selector", [
    "from {SENDER}", "iif from-blue", "not iif from-red", "fwmark 7", f"tos {BLUE_TOS:#x}", f"sport {BLUE_PORT}"
])
def test_each_packet_goes_by_the_table_that_the_hosts_rule_chose(sites: Sites, selector: str) -> None:
    sites.nft("filter hook prerouting priority mangle", "iifname from-blue meta mark set 7")
    sites.ip(TO_BLUE, f"rule add pref 100 {selector} table 1020")
    assert sites.outcomes() == EACH_ITS_OWN


def test_so_it_does_when_the_source_that_the_rule_saw_is_translated(sites: Sites) -> None:
    sites.nft("nat hook postrouting priority srcnat", "{ip} saddr {SENDER} snat {ip} to {NAT}")
    sites.ip(TO_BLUE, "rule add pref 100 from {SENDER} table 1020")
    assert sites.outcomes() == EACH_ITS_OWN


def test_so_it_does_by_a_shorter_prefix_a_nexthop_object_and_in_fragments(sites: Sites) -> None:
    sites.ip("nexthop add id 1 via {BLUE} dev tally0", "route add default nhid 1 table 1020")
    sites.ip("rule add pref 100 iif from-blue table 1020")
    gateway = sites.words["SENDER"][:-1] + "1"
    sites.senders["blue"].run(f"ip route add {sites.words['TO']} via {gateway} mtu 1280")
    assert sites.outcomes() == EACH_ITS_OWN
    assert sites.send("blue", size=3000) == "blue"


def test_a_table_that_is_the_only_one_to_lead_there_is_followed(sites: Sites) -> None:
    sites.ip("route delete {P}", TO_BLUE, "rule add pref 100 iif from-blue table 1020")
    assert sites.send("blue") == sites.a.egress_for(sites.words["TO"]) == "blue"


def test_a_change_of_the_rules_is_followed_and_no_packet_goes_by_the_old_ones(sites: Sites) -> None:
    sites.ip(TO_BLUE)
    assert sites.outcomes() == {"red": {"red"}, "blue": {"red"}}  # no rule names that table yet
    sites.ip("rule add pref 100 iif from-blue table 1020")
    assert eventually(lambda: sites.send("blue"), "blue's packets to pass again") == "blue"
    sites.ip("rule delete pref 100")
    assert eventually(lambda: sites.send("blue"), "blue's packets to pass again") == "red"


def test_packets_that_look_alike_but_came_by_two_tables_are_dropped_with_an_alarm(sites: Sites) -> None:
    sites.nft("nat hook postrouting priority srcnat", "oifname tally0 snat {ip} to {NAT}")
    sites.a.host.run("nft 'add chain inet host ports { type filter hook postrouting priority 200; }'")
    sites.a.host.run("nft add rule inet host ports udp dport 9000 udp sport set 7 meta nfproto ipv6 @nh,16,16 set 7")
    sites.a.kill()  # an alarm is not repeated for a minute
    sites.a.start()
    sites.mesh.converge()
    sites.ip("route add {P} via {RED}", TO_BLUE, "rule add pref 100 iif from-blue table 1020")
    outcomes = sites.outcomes()
    assert outcomes["red"] <= {"red", None} and outcomes["blue"] <= {"blue", None} and None in outcomes["blue"]
    assert any("from {NAT} to {TO}".format(**sites.words) in alarm["detail"] for alarm in sites.a.events("alarm"))


@pytest.mark.parametrize("route", ["{P} via {BLUE} table 1020", "{P} via {RED}"], ids=["blue", "red"])
def test_while_one_sites_route_comes_and_goes_none_of_its_packets_takes_the_others(sites: Sites, route: str) -> None:
    sites.ip("route add unreachable {P} metric 9999", "route add unreachable {P} metric 9999 table 1020")
    sites.ip(TO_BLUE, "rule add pref 100 iif from-blue table 1020")
    seen = set()
    for verb in ["delete", "add"] * 6:
        sites.a.pause()  # it then meets the change, and packets from before and after it, all at once
        sites.send_burst()
        sites.change(f"route {verb} {route}")
        sites.send_burst()
        sites.a.resume()
        sites.ip("route list {P}")
        seen |= sites.collect()
    assert seen == {("red", "red"), ("blue", "blue")}


def test_nor_do_any_if_the_hosts_first_rule_comes_with_its_route(sites: Sites) -> None:
    seen = set()
    sites.ip("rule add pref 100 iif from-blue prohibit")
    for _ in range(20):
        eventually(lambda: not sites.is_noting_next_hops(), "the kernel to be spared its notes")
        sites.a.pause()
        sites.change(TO_BLUE, "rule add pref 99 iif from-blue table 1020")
        sites.send_burst()
        sites.change("rule delete pref 99", "route delete {P} table 1020")
        sites.a.resume()
        sites.ip("route list {P}")
        if ("blue", "red") in (seen := sites.collect()):
            break
    assert ("blue", "red") not in seen


def test_nor_do_any_that_are_read_after_their_notes_have_expired(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-red": 1, "a-blue": 1}, dead_time_ms=1000) as mesh:  # so that its links outlast the pause
        sites = Sites(mesh)
        mesh.start()
        sites.begin(4)
        sites.ip(TO_BLUE, "rule add pref 100 iif from-blue table 1020")
        sites.a.pause()
        sites.send_burst()
        time.sleep(1.05)
        sites.change("rule delete pref 100")
        sites.send_burst(word="red")
        sites.a.resume()
        sites.await_links()
        assert ("blue", "red") not in sites.collect() and sites.refused() >= PACKETS


@needs_strace
def test_those_cost_no_look_up_so_a_router_that_is_behind_catches_up(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-red": 1, "a-blue": 1}, dead_time_ms=1000) as mesh:
        sites = Sites(mesh)
        mesh.start()
        sites.begin(4)
        sites.ip(TO_BLUE, "rule add pref 100 iif from-blue table 1020")
        eventually(sites.is_noting_next_hops, "the kernel's notes")
        tracing = f"strace -f -o {tmp_path}/calls -e trace=%network -p {sites.a.process.pid}"
        tracer = sites.a.host.start(*tracing.split(), stderr=subprocess.PIPE)
        assert b"attached" in tracer.stderr.readline()
        refused = sites.refused()
        sites.a.process.send_signal(signal.SIGSTOP)
        eventually(lambda: "stopped by SIGSTOP" in (tmp_path / "calls").read_text(), "the router to stop")
        for _ in range(10):
            sites.send_burst()
        time.sleep(1.05)  # the life of a note
        sites.a.resume()
        eventually(lambda: sites.refused() >= refused + 20 * PACKETS, "all to be refused")
        tracer.terminate()
        tracer.wait()
        assert (tmp_path / "calls").read_text().count("NFT_MSG_GETSETELEM") < 20 * PACKETS


def test_nor_do_any_that_have_just_moved_to_a_route_which_the_router_has_yet_to_read(sites: Sites) -> None:
    sites.ip("rule add pref 100 iif from-blue table 1020")
    eventually(sites.is_noting_next_hops, "the kernel's notes")
    assert sites.send("blue") == "red"
    sites.a.pause()
    sites.change(TO_BLUE)
    sites.send_burst()
    sites.change("route delete {P} table 1020")
    sites.a.resume()
    sites.await_links()
    assert ("blue", "red") not in sites.collect()


def test_a_rule_behind_a_tenants_keeps_its_packets_from_the_main_table_when_its_routes_go(sites: Sites) -> None:
    sites.ip(TO_BLUE, "rule add pref 100 iif from-blue table 1020", "rule add pref 100 iif from-blue unreachable")
    assert sites.outcomes() == EACH_ITS_OWN
    sites.a.kill()
    sites.a.start()
    sites.ip("route add {P} via {RED}")
    sites.await_links()
    sites.send_burst()
    assert sites.collect() == {("red", "red")}


def test_beside_a_vpns_rule_a_flow_follows_its_route_with_no_alarm(sites: Sites) -> None:
    sites.a.kill()  # an alarm is not repeated for a minute
    sites.a.start()
    sites.mesh.converge()
    sites.ip("rule add pref 100 table 52")
    alarms = sites.a.events("alarm")
    for site in ("red", "blue", "red"):
        sites.ip(f"route replace {{P}} via {{{site.upper()}}}")
        assert eventually(lambda: sites.send("red"), "the flow to pass") == site
    assert sites.a.events("alarm") == alarms


def test_beside_a_vpns_rule_a_ping_passes_among_flows_that_a_multipath_route_spreads(sites: Sites) -> None:
    sites.a.host.run(f"sysctl -qw net.ipv{sites.version}.fib_multipath_hash_policy=1")
    sites.ip("route replace {P} nexthop via {RED} nexthop via {BLUE}", "rule add pref 100 table 52")
    eventually(lambda: sites.send("red"), "the kernel's notes")
    refused = sites.refused()
    for _ in range(2 * PACKETS):
        with sites.senders["red"].socket(sites.family, socket.SOCK_DGRAM) as out:
            out.sendto(b"red", (sites.words["TO"], 9000))
    sites.senders["red"].run(f"ping -c 1 -W 30 {sites.words['TO']}")
    assert sites.collect() and sites.refused() == refused


def test_a_flush_of_the_hosts_firewall_costs_no_site_a_packet(sites: Sites) -> None:
    sites.ip(TO_BLUE, "rule add pref 100 iif from-blue table 1020")
    flushes = sites.a.host.start("bash", "-ec", "for _ in {1..50}; do nft flush ruleset; sleep 0.01; done")
    while flushes.poll() is None:
        assert sites.outcomes() == EACH_ITS_OWN
    assert flushes.returncode == 0


def test_tables_that_no_rule_names_and_that_do_not_lead_into_the_mesh_cost_its_packets_nothing(sites: Sites) -> None:
    sites.ip("route add {P} dev from-red table 1020", "rule add pref 100 fwmark 9 table main")
    assert sites.send("blue") == "red" and not sites.is_noting_next_hops()
    sites.ip("route replace {P} via {BLUE} table 1020")
    assert sites.send("blue") == "red" and sites.is_noting_next_hops()


def test_the_egress_forwards_by_its_hosts_own_rules(sites: Sites) -> None:
    """Its main table has the address behind red's port, and that for what leaves the mesh behind blue's."""
    sites.ip("route replace {P} dev from-red", "route add {P} via {SENDER} table 1020")
    sites.ip("rule add pref 100 iif tally0 table 1020")
    ingress, behind = sites.mesh["red"], sites.senders["blue"]
    target = sites.words["TO"]
    behind.run(f"ip address add {target} dev lo")
    ingress.host.run(f"ip route add {target} via {sites.words['A']} table local")
    try:
        with behind.socket(socket.AF_INET6, socket.SOCK_DGRAM) as service:
            service.bind(("::", 9001))
            with ingress.host.socket(sites.family, socket.SOCK_DGRAM) as out:
                out.bind((sites.words["RED"], 0))
                eventually(lambda: out.sendto(b"blue", (target, 9001)) and is_readable(service), "the packet")
    finally:
        ingress.host.run(f"ip route delete {target} table local")


@pytest.mark.parametrize("red, blue", [("low", "medium"), ("medium", "high"), ("high", "low"), ("low", "low")])
def test_of_ipv6_routes_with_one_metric_the_preferred_one_is_followed(shared_sites: Sites, red: str, blue: str) -> None:
    sites = shared_sites
    sites.begin(6)
    try:
        sites.ip("route delete {P}", "nexthop add id 1 via {RED} dev tally0", "nexthop add id 2 via {BLUE} dev tally0")
        sites.ip(f"route add {{P}} nhid 1 pref {red}", f"route append {{P}} nhid 2 pref {blue}")
        is_blue = f"via {sites.words['BLUE']} " in sites.a.host.run(f"ip route get {sites.words['TO']}")
        assert sites.send("red") == ("blue" if is_blue else "red")
    finally:
        sites.end()


@pytest.mark.parametrize("prefix", ["3fff::/48", "::/0"])
@pytest.mark.parametrize("way", ["via {BLUE}", "dev from-red"])
def test_an_ipv6_route_for_another_source_changes_what_it_does_in_the_kernel(
    shared_sites: Sites, prefix: str, way: str
) -> None:
    sites = shared_sites
    sites.begin(6)
    routes = [f"{prefix} via {{BLUE}}", f"{prefix} from 2001:db8:1:99::/64 {way}"]
    try:
        sites.ip(*(f"route add {route}" for route in routes), *["route delete {P}"] * (prefix == "::/0"))
        chosen = sites.a.host.run("ip route get {TO} from {SENDER} iif from-blue".format(**sites.words))
        assert sites.send("blue") == ("blue" if f"via {sites.words['BLUE']} " in chosen else "red")
    finally:
        sites.change(*(f"route delete {route}" for route in routes))
        sites.end()


@pytest.mark.parametrize("hash_policy", [0, 1], ids=["by_default", "by_ports"])
def test_flows_of_a_multipath_route_pass_beside_a_table_for_each_next_hop(sites: Sites, hash_policy: int) -> None:
    sites.a.host.run(f"sysctl -qw net.ipv{sites.version}.fib_multipath_hash_policy={hash_policy}")
    sites.ip("route replace {P} nexthop via {RED} nexthop via {BLUE}", TO_BLUE, "route add {P} via {RED} table 1021")
    refused = sites.refused()
    with contextlib.ExitStack() as flows:
        for _ in range(2 * PACKETS):
            out = flows.enter_context(sites.senders["red"].socket(sites.family, socket.SOCK_DGRAM))
            out.sendto(b"red", (sites.words["TO"], 9000))
    assert sites.collect() and sites.refused() == refused
    sites.a.host.run("(echo flush ruleset; nft list ruleset) | nft -f -")  # with every kind of note in it
