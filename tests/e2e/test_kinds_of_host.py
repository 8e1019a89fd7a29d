"""Each kind of host that the guides allow, through all that an operator does to it:  c - a - b.

a's host is of that kind, and has addresses that are certified to nobody. Customers lie behind a and b, and b's also has
the addresses FAR, which each kind reaches in its own way.
"""
import contextlib
import os
import socket
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from bgp import Bird, Frr
from namespaces import Host, eventually, needs_root
from plain_mesh import Mesh
from test_egress_host import ANY_SOURCE, send_through, tally, udp

pytestmark = needs_root
PORT, FORWARDED_PORT, MARK, USER = 8000, 8080, 7, 1000
MESSAGE = bytes(range(256)) * 20  # over any MTU, so the path's must be found
FAMILIES = [
    dict(v="4", ip="ip", A="10.1.0.1", B="10.3.0.1", NEAR="10.1.7.2", FAR="203.0.113.9", OWN="10.1.0.0/16",
         BEYOND="203.0.113.0/24", ANYCAST="10.0.0.53/32", UNDERLAY="192.0.2.9"),
    dict(v="6", ip="ip6", A="2001:db8:1::1", B="2001:db8:3::1", NEAR="2001:db8:1:7::2", FAR="3fff::9",
         OWN="2001:db8:1::/48", BEYOND="3fff::/32", ANYCAST="2001:db8:3:1::53/128", UNDERLAY="2001:db8:ffff::9"),
]


@dataclass
class Kind:
    """The commands run once for each family."""
    rules: tuple[str, ...] = ()  # that lead to FAR, by table 100
    firewall: str = ""
    speaker: type[Frr] | type[Bird] | None = None  # that learns of FAR
    has_anycast: bool = False
    forwards_a_port: bool = False


KINDS = {
    "plain": Kind(),
    "rule by source": Kind(rules=("from {OWN}",)),
    "rule by device": Kind(rules=("iif lan", "iif lo")),
    "rule by mark": Kind(rules=(f"fwmark {MARK}",),
                         firewall=f"type filter hook prerouting priority mangle; iifname lan meta mark set {MARK}"),
    "rule by user": Kind(rules=(f"uidrange {USER}-{USER}", "iif lan")),
    "source NAT": Kind(firewall="type nat hook postrouting priority srcnat; {ip} saddr {NEAR} snat {ip} to {A}"),
    "destination NAT": Kind(forwards_a_port=True, firewall="type nat hook prerouting priority dstnat; "
                            f"{{ip}} daddr {{A}} tcp dport {FORWARDED_PORT} dnat {{ip}} to {{NEAR}}"),
    "anycast": Kind(has_anycast=True),
    "FRR": Kind(speaker=Frr),
    "BIRD": Kind(speaker=Bird),
}


class Talk:
    """A TCP connection from one host to another, which lasts as long as `stack`."""

    def __init__(self, stack: contextlib.ExitStack, client: Host, server: Host, address: str, port: int = PORT,
                 source: str = "") -> None:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET

        def connect() -> bool:
            self.out = stack.enter_context(client.socket(family, socket.SOCK_STREAM))
            self.out.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, MARK)
            os.fchown(self.out.fileno(), USER, USER)
            self.out.settimeout(0.5)
            self.out.bind((source, 0))
            if self.out.connect_ex((address, port)) != 0:
                self.out.close()
                return False
            return bool(self.out.send(b"!"))

        with server.socket(family, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.settimeout(30)
            listener.bind(("", port))
            listener.listen()
            eventually(connect, f"a connection to {address}")
            while True:  # past those that were given up just as they came about
                self.into = stack.enter_context(listener.accept()[0])
                self.into.settimeout(30)
                with contextlib.suppress(ConnectionError):
                    if self.into.recv(1):
                        break

    def goes_both_ways(self) -> bool:
        for sender, receiver in ((self.out, self.into), (self.into, self.out)):
            sender.sendall(MESSAGE)
            receiver.settimeout(30)
            with receiver.makefile("rb") as arrivals:
                if arrivals.read(len(MESSAGE)) != MESSAGE:
                    return False
        return True


class Edge:
    def __init__(self, mesh: Mesh, kind: Kind) -> None:
        self.mesh, self.kind = mesh, kind
        self.a, self.c, self.b = mesh
        self.near, self.far = Host(), Host()
        mesh.other_hosts += [self.near, self.far]
        self.cable_up()
        for words in FAMILIES:
            self.set_up(words)
        mesh.keygen()

    def cable_up(self) -> None:
        for number, router, customer in ((1, self.a, self.near), (3, self.b, self.far)):
            router.host.run("sysctl -qw net.ipv{4,6}.conf.all.forwarding=1 net.ipv4.conf.{all,default}.rp_filter=0")
            ends = [[f"10.{number}.7.{end}/24", f"2001:db8:{number}:7::{end}/64"] for end in (1, 2)]
            router.host.cable("lan", ends[0], customer, "eth", ends[1])
            customer.run(f"ip route add default via 10.{number}.7.1; ip route add ::/0 via 2001:db8:{number}:7::1")
        self.a.host.run("ip address flush lo scope global; ip address add 3fff:ffff::1/64 dev to-b")
        self.b.host.run("ip route add 203.0.113.0/24 via 10.3.7.2; ip route add 3fff::/32 via 2001:db8:3:7::2")

    def set_up(self, words: dict[str, str]) -> None:
        self.far.run(f"ip address add {words['FAR']} dev lo")
        commands = ["ip address add {A} dev lan", "ip route add {UNDERLAY} dev to-b"]
        commands += [f"ip -{{v}} rule add {rule} lookup 100" for rule in self.kind.rules]
        if self.kind.has_anycast:
            for router in (self.a, self.b):
                router.prefixes.append(words["ANYCAST"])
                router.host.run(f"ip address add {words['ANYCAST']} dev lo")
        self.a.host.run("; ".join(commands).format(**words))
        rule = self.kind.firewall.format(**words) or "type filter hook input priority 0; tcp dport 23 drop"
        self.a.host.run(f"nft 'table inet host {{ chain c{words['v']} {{ {rule}; }}; }}'")
        if not self.kind.rules and not self.kind.speaker:
            self.b.prefixes.append(words["BEYOND"])
            self.mesh.description["settings"]["routes"].append(words["BEYOND"])

    def start_router(self) -> None:
        self.a.start(as_service=True)
        for words in FAMILIES if self.kind.rules else ():  # as a unit's ExecStartPost would
            self.a.host.run("ip route add {BEYOND} via {B} dev tally0 onlink src {A} table 100".format(**words))

    def start(self) -> None:
        self.b.start()
        self.c.start()
        self.start_router()
        if self.kind.speaker:
            self.speakers = [self.kind.speaker(one, [other], 100, names_source=True)
                             for one, other in ((self.a, self.b), (self.b, self.a))]
            self.speakers[1].announce(*(words["BEYOND"] for words in FAMILIES))

    def reload(self) -> None:
        self.mesh.description["settings"]["routes"].append("100.64.0.0/10")
        self.mesh.keygen()
        assert self.a.ask("reload") == {}

    def stop_and_start(self) -> None:
        self.a.kill()
        eventually(lambda: "tally0" not in self.a.host.run("ip link"), "the device to go")
        self.start_router()

    def reload_firewall(self) -> None:
        self.a.host.run("(echo flush ruleset; nft list ruleset) | nft -f -")

    def talks(self, stack: contextlib.ExitStack) -> Iterator[Talk]:
        for words in FAMILIES:
            must_bind = any(rule.startswith("from") for rule in self.kind.rules)
            yield Talk(stack, self.near, self.far, words["FAR"])
            yield Talk(stack, self.far, self.near, words["NEAR"], source=words["FAR"])
            yield Talk(stack, self.a.host, self.far, words["FAR"], source=words["A"] if must_bind else "")
            yield Talk(stack, self.a.host, self.b.host, words["B"])
            yield Talk(stack, self.b.host, self.a.host, words["A"], source=words["B"])
            if self.kind.forwards_a_port:
                yield Talk(stack, self.far, self.near, words["A"], FORWARDED_PORT, words["FAR"])

    def forbidden_packets_that_pass(self) -> dict[str, int]:
        """c sends them: one kind in b's name to a's host, and one that a would forward onto a wire."""
        passed = {}
        for what, hook, source, destination in (("spoofed", "input", "B", "A"),
                                                ("onto a wire", "postrouting", "FAR", "UNDERLAY")):
            count = tally(self.a.host, hook, "udp dport 4784")
            for words in FAMILIES:
                send_through(self.a, self.c, udp(words[source], words[destination]))
            passed[what] = count()
        return passed


@pytest.mark.parametrize("kind", KINDS)
def test_what_the_guides_allow_arrives_and_what_they_forbid_does_not(tmp_path: Path, kind: str) -> None:
    with Mesh(tmp_path, {"a-c": 1, "a-b": 1}, dead_time_ms=1000) as mesh, contextlib.ExitStack() as stack:
        mesh.entry("c")["source_prefixes"] = ANY_SOURCE
        edge = Edge(mesh, KINDS[kind])
        steps: list[Callable[[], None]] = [edge.start, edge.reload, edge.a.crash_service, edge.stop_and_start,
                                           edge.reload_firewall]
        talks: list[Talk] = []
        for step in steps:
            step()
            mesh.converge()
            talks += edge.talks(stack)  # and those of the steps before must go on
            assert all(talk.goes_both_ways() for talk in talks), step.__name__
            assert edge.forbidden_packets_that_pass() == {"spoofed": 0, "onto a wire": 0}, step.__name__
        assert "routes_missing" not in (edge.a.folder / "log").read_text()
        assert [one for router in mesh for one in router.events("excluded") if one["verdict"] != "unstable"] == []
