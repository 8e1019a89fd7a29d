"""The guard of a judges what comes from the mesh as a's host will: after translation, and by any policy rule."""
import os
import select
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest
from known_bug import known_bug
from namespaces import Host, eventually, needs_root
from plain_mesh import Mesh, Router
from test_egress_host import ANY_SOURCE, customer_of, ip, send_through, tally, too_big, udp
from test_translated_addresses import fragments_of

pytestmark = needs_root
FAMILIES = pytest.mark.parametrize("version", [4, 6])
RULES = ["fwmark 7", "ipproto udp dport 3784", "uidrange 1000-1000"]
BEYOND_B = {4: "203.0.113.9", 6: "3fff::9"}  # certified to b, but in none of a's `routes`


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[Mesh]:
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        mesh.entry("c")["source_prefixes"] = ANY_SOURCE
        mesh["b"].prefixes.extend(["203.0.113.0/24", "3fff::/32"])
        for address in BEYOND_B.values():
            mesh["b"].host.run(f"ip address add {address} dev lo")
        mesh["a"].host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0")
        mesh.start()
        yield mesh


def address_of(router: Router, version: int) -> str:
    return router.address if version == 4 else router.address6


def udp_socket(host: Host, address: str, port: int = 0) -> socket.socket:
    one = host.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    one.bind((address, port))
    one.settimeout(10)
    return one


def reach_by_rule(a: Router, version: int, rule: str) -> socket.socket:
    a.host.run(f"ip -{version} route add {BEYOND_B[version]} dev tally0 table 100")
    a.host.run(f"ip -{version} rule add pref 100 {rule} lookup 100")
    client = udp_socket(a.host, address_of(a, version))
    client.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 7)
    os.fchown(client.fileno(), 1000, 1000)
    return client


def question_that_arrives(client: socket.socket, server: socket.socket) -> tuple[str, int]:
    """The first may come before the router has heard of the rule."""
    def arrives() -> tuple[str, int] | None:
        client.sendto(b"question", server.getsockname())
        try:
            return server.recvfrom(100, socket.MSG_DONTWAIT)[1]
        except BlockingIOError:
            return None

    server.settimeout(None)
    return eventually(arrives, "the question")


@FAMILIES
@pytest.mark.parametrize("rule", RULES)
def test_a_host_that_reaches_the_mesh_by_a_rule_hears_the_answers(mesh: Mesh, version: int, rule: str) -> None:
    with reach_by_rule(mesh["a"], version, rule) as client, udp_socket(mesh["b"].host, BEYOND_B[version], 3784) as far:
        asker = question_that_arrives(client, far)
        for size in (10, 4000):
            far.sendto(bytes(size), asker)
            assert len(client.recv(5000)) == size


def listen_by_rule(a: Router, version: int, rule: str, kind: int, port: int = 4000) -> socket.socket:
    a.host.run(f"ip -{version} route add {BEYOND_B[version]} dev tally0 table 100")
    a.host.run(f"ip -{version} rule add pref 100 {rule} lookup 100")
    listener = a.host.socket(socket.AF_INET6, kind)  # for both families
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 7)
    os.fchown(listener.fileno(), 1000, 1000)
    listener.bind(("::", port))
    listener.settimeout(30)
    return listener


@FAMILIES
@pytest.mark.parametrize("rule", ["fwmark 7", "ipproto tcp sport 4000", "uidrange 1000-1000"])
def test_it_accepts_a_connection_that_it_answers_by_a_rule(mesh: Mesh, version: int, rule: str) -> None:
    a, b, _ = mesh
    a.host.run(f"ip -{version} route add unreachable {BEYOND_B[version]}")
    family = socket.AF_INET if version == 4 else socket.AF_INET6
    with (
        listen_by_rule(a, version, rule, socket.SOCK_STREAM) as listener,
        b.host.socket(family, socket.SOCK_STREAM) as far,
    ):
        listener.listen()
        far.bind((BEYOND_B[version], 0))
        far.settimeout(30)
        far.connect((address_of(a, version), 4000))
        with listener.accept()[0] as near:
            near.sendall(b"hello")
            assert far.recv(100) == b"hello"


@FAMILIES
def test_only_that_listener_hears_from_there_and_only_while_the_rule_lasts(mesh: Mesh, version: int) -> None:
    a, b, _ = mesh
    there, here = BEYOND_B[version], address_of(a, version)
    heard = tally(a.host, "input", "udp dport 4001")
    a.host.run(f"ip -{version} rule add pref 101 ipproto udp dport 53 lookup 100")  # any sender can choose that port
    with (
        listen_by_rule(a, version, "fwmark 7", socket.SOCK_DGRAM) as listener,
        udp_socket(a.host, here, 4001),
        udp_socket(b.host, there, 53) as far,
    ):
        def large_one_arrives() -> bool:
            far.sendto(b"question", (here, 4001))
            far.sendto(bytes(4000), (here, 4000))
            return bool(select.select([listener], [], [], 0.1)[0]) and len(listener.recv(5000)) == 4000

        eventually(large_one_arrives, "a question")
        send_through(a, b, udp(there, here, ports=(53, 4001)))
        assert heard() == 0
        a.host.run(f"ip -{version} rule delete pref 100")
        listing = f"nft list ruleset | grep -A2 'set heard{version}'"
        eventually(lambda: there not in a.host.run(listing), "the guard to close")
        heard = tally(a.host, "input", "udp dport 4000")
        send_through(a, b, udp(there, here, ports=(53, 4000)))
        assert heard() == 0


def test_it_hears_the_first_question_that_it_would_answer_by_a_rule(mesh: Mesh) -> None:
    a, b, _ = mesh
    with (
        listen_by_rule(a, 4, "uidrange 1000-1000", socket.SOCK_DGRAM) as listener,
        udp_socket(b.host, BEYOND_B[4]) as far,
    ):
        far.sendto(b"first", (a.address, 4000))

        def some_arrive() -> bool:
            far.sendto(b"later", (a.address, 4000))
            return bool(select.select([listener], [], [], 0.1)[0])

        eventually(some_arrive, "a question")
        with known_bug("rule-hides-a-listener"):
            assert listener.recv(100) == b"first"


@FAMILIES
def test_it_hears_nothing_else_from_there_and_no_more_once_the_flow_has_left_the_mesh(mesh: Mesh, version: int) -> None:
    a, b, _ = mesh
    there, here = BEYOND_B[version], address_of(a, version)
    heard = tally(a.host, "input", f"{'ip' if version == 4 else 'ip6'} saddr {there}")
    with reach_by_rule(a, version, "fwmark 7") as client, udp_socket(b.host, there, 3784) as far:
        port = question_that_arrives(client, far)[1]
        send_through(a, b, udp(there, here, ports=(3784, port + 1)))
        assert heard() == 0
        customer_of(mesh, a, "10.1.7")
        a.host.run(f"ip -{version} route replace {there} dev c10.1.7 table 100")
        client.sendto(b"question", (there, 3784))
        send_through(a, b, udp(there, here, ports=(3784, port)))
        assert heard() == 0


def connection_by_rule(mesh: Mesh, version: int) -> tuple[socket.socket, socket.socket]:
    """Its ends at a and at b. Nothing is under way, so a sends no more by itself."""
    a, b, _ = mesh
    with reach_by_rule(a, version, "fwmark 7") as first, udp_socket(b.host, BEYOND_B[version], 3784) as far:
        question_that_arrives(first, far)
        client, listener = (router.host.socket(far.family, socket.SOCK_STREAM) for router in (a, b))
    with listener:
        listener.bind((BEYOND_B[version], 3784))
        listener.listen()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 7)
        client.settimeout(30)
        client.bind((address_of(a, version), 0))
        client.connect(listener.getsockname())
        return client, listener.accept()[0]


@FAMILIES
def test_it_goes_on_hearing_them_when_the_guards_rules_change(mesh: Mesh, version: int) -> None:
    a = mesh["a"]
    client, server = connection_by_rule(mesh, version)
    with client, server:
        for devices in (["to-b", "to-c", "spare"], ["to-b", "to-c"]):
            mesh.entry("a")["settings"] = {"underlay_devices": devices}
            mesh.keygen()
            assert a.ask("reload") == {}
            eventually(lambda: ("spare" in a.host.run("nft list ruleset")) == ("spare" in devices), "the new rules")
            server.send(b"news")
            assert client.recv(100) == b"news"


def restart_with_the_rules_route(mesh: Mesh, version: int) -> None:
    mesh["a"].kill()
    mesh["a"].start()
    mesh["a"].host.run(f"ip -{version} route add {BEYOND_B[version]} dev tally0 table 100")
    mesh.converge()


@FAMILIES
def test_a_connection_goes_on_hearing_them_after_a_restart(mesh: Mesh, version: int) -> None:
    client, server = connection_by_rule(mesh, version)
    with client, server:
        restart_with_the_rules_route(mesh, version)
        server.send(b"news")
        assert client.recv(100) == b"news"


@FAMILIES
def test_a_rule_on_the_far_port_lets_only_a_socket_that_is_connected_there_hear(mesh: Mesh, version: int) -> None:
    a, b, _ = mesh
    there, here = BEYOND_B[version], address_of(a, version)
    heard = tally(a.host, "input", "udp dport 4001")
    with (
        reach_by_rule(a, version, "ipproto udp dport 3784") as client,
        udp_socket(a.host, here, 4001),
        udp_socket(b.host, there, 3784) as far,
    ):
        def news_arrives() -> bool:
            far.sendto(b"question", (here, 4001))
            far.sendto(b"news", client.getsockname())
            return bool(select.select([client], [], [], 0.1)[0])

        client.connect((there, 3784))
        eventually(news_arrives, "the connected socket to hear")
        send_through(a, b, udp(there, here, ports=(3784, 4001)))
    assert heard() == 0


def test_a_flow_that_the_hosts_firewall_marks_is_heard_after_a_restart(mesh: Mesh) -> None:
    a, b, _ = mesh
    chain = "type route hook output priority mangle; udp dport 3784 meta mark set 7;"
    a.host.run(f"nft 'table ip own {{ chain c {{ {chain} }}; }}'; ip route add {BEYOND_B[4]} dev to-c")
    heard = tally(a.host, "input", "udp sport 3784")
    with reach_by_rule(a, 4, "fwmark 7") as client, udp_socket(b.host, BEYOND_B[4], 3784) as far:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 0)
        client.connect(far.getsockname())
        port = question_that_arrives(client, far)[1]
        restart_with_the_rules_route(mesh, 4)
        send_through(a, b, udp(BEYOND_B[4], a.address, ports=(3784, port)))
    packets = heard()
    with known_bug("guard-forgets-its-answers"):
        assert packets > 0


@pytest.mark.parametrize("size", [10, 4000])
def test_an_answer_for_a_translated_customer_may_come_by_another_ingress(mesh: Mesh, size: int) -> None:
    a, b, c = mesh
    customer = customer_of(mesh, a, "10.1.7")
    chain = f"type nat hook postrouting priority srcnat; oifname tally0 snat to {a.address};"
    a.host.run(f"nft 'table ip own {{ chain c {{ {chain} }}; }}'")
    c.host.run("ip address add 10.2.7.2 dev lo")  # in b's prefix
    a.host.run(f"ip route add 10.2.7.0/24 via {c.address} dev tally0 onlink")
    with udp_socket(customer, "10.1.7.2") as client, udp_socket(c.host, "10.2.7.2", 53) as server:
        asker = question_that_arrives(client, server)
        assert asker[0] == a.address
        server.sendto(bytes(size), asker)
        assert len(client.recv(5000)) == size


@FAMILIES
def test_the_host_learns_a_paths_mtu_by_any_ingress(mesh: Mesh, version: int) -> None:
    a, b, c = mesh
    here, there = address_of(a, version), address_of(b, version)
    with udp_socket(a.host, here, 49152) as client:
        client.connect((there, 4784))
        send_through(a, c, too_big(there, here, quoted=udp(here, there)))
    assert "mtu 1280" in a.host.run(f"ip route get {there} from {here}")


@FAMILIES
@pytest.mark.parametrize("kind", ["whole", "long", "headless", "first fragment", "later fragment"])
def test_no_part_of_a_datagram_reaches_the_host_in_anothers_name(mesh: Mesh, version: int, kind: str) -> None:
    a, b, c = mesh
    here, there = address_of(a, version), address_of(b, version)
    first, later = fragments_of(udp(there, here), there, here)
    forged, honest = {
        "whole": (udp(there, here), None),
        "long": (udp(there, here, bytes(100)), None),
        "headless": (ip(there, here, socket.IPPROTO_GRE, bytes(4)), None),
        "first fragment": (first, later),
        "later fragment": (later, first),
    }[kind]
    whole = "meta l4proto { udp, gre }" + ("" if version == 4 else " exthdr frag missing")
    heard = tally(a.host, "input", f"iifname tally0 {whole}")
    with udp_socket(a.host, here, 4784) as listener:
        send_through(a, c, forged)
        if honest:
            send_through(a, b, honest)
        listener.settimeout(None)
        with pytest.raises(BlockingIOError):
            listener.recv(200, socket.MSG_DONTWAIT)
    assert heard() == 0
    eventually(lambda: a.status()["counters"]["drops"]["spoofed"] > 0, "a to count them")


@FAMILIES
@pytest.mark.parametrize("firewall", ["", "ct state new counter"], ids=["plain", "tracking"])
def test_a_forged_fragment_does_not_finish_a_datagram_that_its_true_sender_has_begun(
    mesh: Mesh, version: int, firewall: str
) -> None:
    a, b, c = mesh
    here, there = address_of(a, version), address_of(b, version)
    a.host.run(f"nft 'table inet own {{ chain c {{ type filter hook input priority 0; {firewall}; }}; }}'")
    with udp_socket(a.host, here, 4784) as listener:
        for number, ingress, payload in ((1, c, b"forged"), (2, b, b"honest")):
            first, later = fragments_of(udp(there, here, payload), there, here, number)
            send_through(a, b, first)
            send_through(a, ingress, later)
        assert listener.recv(200) == b"honest"


@FAMILIES
def test_a_forgery_with_the_same_ports_and_checksum_does_not_shut_the_true_sender_out(mesh: Mesh, version: int) -> None:
    a, b, c = mesh
    here, there = address_of(a, version), address_of(b, version)
    heard = tally(a.host, "input", "udp dport 4784")
    send_through(a, c, udp(there, here, struct.pack("!III12x", 0, 1, 2)))
    send_through(a, b, udp(there, here, struct.pack("!III12x", 0, 2, 1)))
    assert heard() >= 190  # a few of the 200 that send_through counts may be late pings


@FAMILIES
def test_a_ruleset_that_is_saved_amid_flows_and_warnings_loads(mesh: Mesh, version: int, tmp_path: Path) -> None:
    a, b, c = mesh
    here, there = address_of(a, version), address_of(b, version)
    with reach_by_rule(a, version, "fwmark 7") as client, udp_socket(b.host, BEYOND_B[version], 3784) as far:
        far.sendto(b"answer", question_that_arrives(client, far))
        client.recv(100)
    send_through(a, b, next(fragments_of(udp(there, here), there, here, 2)))
    for packet in (*fragments_of(udp(there, here), there, here), udp(there, here, b"\xff" * 40)):
        send_through(a, c, packet)
    a.host.run(f"nft list ruleset > {tmp_path}/saved && unshare --net nft -f {tmp_path}/saved && nft -j list ruleset")
