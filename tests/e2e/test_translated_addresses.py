"""The host of a turns a service address into its own. c sends to it in the name of b."""
import itertools
import socket
import struct
from collections.abc import Iterator

import pytest
from namespaces import needs_root
from plain_mesh import Mesh
from test_egress_host import ANY_SOURCE, checksum, customer_of, ip, ping, send_through, tally, udp

pytestmark = needs_root
DATAGRAMS = itertools.count(1)  # a forged fragment spoils its number for a minute
FAMILIES = pytest.mark.parametrize(
    "of_b, service", [("10.2.0.1", "10.1.0.100"), ("2001:db8:2::1", "2001:db8:1::100")], ids=["ipv4", "ipv6"]
)


@pytest.fixture(scope="module")
def mesh(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Mesh]:
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-b": 1, "a-c": 1}) as mesh:
        mesh.entry("c")["source_prefixes"] = ANY_SOURCE
        a = mesh["a"]
        a.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0")
        rules = f"ip daddr 10.1.0.100 dnat ip to {a.address}; ip6 daddr 2001:db8:1::100 dnat ip6 to {a.address6}"
        a.host.run(f"nft 'table inet own {{ chain c {{ type nat hook prerouting priority dstnat; {rules}; }}; }}'")
        mesh.start()
        yield mesh


def fragments_of(packet: bytes, source: str, destination: str, number: int = 1) -> Iterator[bytes]:
    body = packet[40 if ":" in source else 20:]
    for offset, more, part in ((0, 1, body[:8]), (8, 0, body[8:])):
        if ":" in source:
            yield ip(source, destination, 44, struct.pack("!BxHI", socket.IPPROTO_UDP, offset | more, number) + part)
        else:
            start = struct.pack("!BBHHH", 0x45, 0, 20 + len(part), number, more << 13 | offset // 8) + packet[8:10]
            yield start + checksum(start + packet[12:20]) + packet[12:20] + part


@FAMILIES
@pytest.mark.parametrize("kind", ["udp", "ping", "fragments", "fragments_reversed"])
def test_the_host_hears_a_certified_address_only_from_its_own_router(
    mesh: Mesh, of_b: str, service: str, kind: str
) -> None:
    a, b, c = mesh
    packet = (ping if kind == "ping" else udp)(of_b, service)
    heard = tally(a.host, "input", f"ct status dnat {'ip6' if ':' in of_b else 'ip'} saddr {of_b}")
    for ingress in (c, b):
        assert heard() == 0
        pieces = list(fragments_of(packet, of_b, service, next(DATAGRAMS))) if "fragments" in kind else [packet]
        for piece in pieces[::-1] if "reversed" in kind else pieces:
            send_through(a, ingress, piece)
        a.host.run("while nft list ruleset | grep -EA5 'set warned(_short)?[46]' | grep -q expires; do sleep 0.1; done")
    assert heard() > 0


@FAMILIES
def test_forged_packets_do_not_shut_the_true_sender_out(mesh: Mesh, of_b: str, service: str) -> None:
    a, b, c = mesh
    heard = tally(a.host, "input", "udp dport 4784")
    send_through(a, c, udp(of_b, service, b"forged"))
    send_through(a, b, udp(of_b, service, b"honest"))
    assert heard() >= 190  # a few of the 200 that send_through counts may be late pings


def test_a_customer_gets_such_a_packet_once_and_as_it_was(mesh: Mesh) -> None:
    a, b, c = mesh
    customer = customer_of(mesh, a, "10.1.7")
    customer.run("ping -c 1 -w 30 10.1.7.1")
    with customer.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as into:
        into.settimeout(30)
        with c.host.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as out:
            for word in (b"first.", b"second"):
                out.sendto(packet := udp(b.address, "10.1.7.2", word, ttl=9), ("10.1.7.2", 0))
                arrived = into.recv(100)
                assert (arrived[1], arrived[8], arrived[12:]) == (0, 8, packet[12:])


@pytest.mark.parametrize(
    "version, of_b, stranger, service",
    [(4, "10.2.0.1", "203.0.113.9", "10.1.0.200"), (6, "2001:db8:2::1", "3fff::9", "2001:db8:1::200")],
)
def test_a_transparent_proxy_hears_only_what_the_host_may(
    mesh: Mesh, version: int, of_b: str, stranger: str, service: str
) -> None:
    a, b, c = mesh
    match = f"{'ip6' if version == 6 else 'ip'} daddr {service}"
    chain = f"type filter hook prerouting priority mangle; {match} mark set 1;"
    a.host.run(f"nft 'table inet own {{ chain m {{ {chain} }}; }}'")
    a.host.run(f"ip -{version} rule add fwmark 1 table 9; ip -{version} route add local default dev lo table 9")
    heard = tally(a.host, "input", match)
    send_through(a, c, udp(of_b, service, b"forged"))
    send_through(a, b, udp(stranger, service))
    send_through(a, b, udp(of_b, service, ports=(49152, 7475)))
    assert heard() == 0
    send_through(a, b, udp(of_b, service, b"honest"))
    assert heard() > 0
