"""What a router's own routing daemon marks CS6 passes every surge. No customer may get its packets taken for those."""
import select
import socket
import struct

import pytest
from namespaces import Host, eventually, needs_root
from plain_mesh import Mesh

pytestmark = needs_root
CS6, ECT = 0xC0, 2
SYN, ACK = 2, 16
CLAIMED = "2001:db8:1:7::2"


@pytest.fixture
def mesh(tmp_path):
    """A customer's site at a, and a thin link further on."""
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        a, mesh.site = mesh["a"], Host()
        mesh.other_hosts.append(mesh.site)
        mesh.description["links"][1]["capacity_mbps"] = 1
        a.host.cable("site", ["10.1.7.1/24", "2001:db8:1:7::1/64"], mesh.site, "eth", ["10.1.7.2/24", f"{CLAIMED}/64"])
        a.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv4.conf.{all,site}.rp_filter=0")
        mesh.site.run("ip route add default via 10.1.7.1; ip -6 route add default via 2001:db8:1:7::1")
        yield mesh


def marked(host, source, tos):
    is_ipv6 = ":" in source
    end = host.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET, socket.SOCK_DGRAM)
    end.setsockopt(*((socket.IPPROTO_IPV6, socket.IPV6_TCLASS) if is_ipv6 else (socket.IPPROTO_IP, socket.IP_TOS)), tos)
    end.bind((source, 0))
    return end


def knock(source, destination, tos, flags=SYN):
    ends = socket.inet_aton(source) + socket.inet_aton(destination)
    segment = struct.pack("!HHIIBBH", 5000, 9, 1, 0, 0x50, flags, 1000)
    total = sum(struct.unpack("!14H", ends + struct.pack("!HH", 6, 20) + segment))
    segment += struct.pack("!HH", ~(total % 0xFFFF or 0xFFFF) & 0xFFFF, 0)
    return struct.pack("!BBHHHBBH", 0x45, tos, 40, 0, 0, 64, 6, 0) + ends + segment


def listen(router):
    listener = router.host.socket(socket.AF_INET, socket.SOCK_STREAM)
    listener.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, CS6)
    listener.bind((router.address, 9))
    listener.listen()
    return listener


def assert_the_daemon_is_spared(mesh, surge, packet, to):
    a, b, c = mesh
    mesh.start()
    daemon, peer = marked(a.host, a.address, CS6), marked(c.host, c.address, 0)
    arrived = 0
    for turn in range(100):
        for place in range(300):
            surge.sendto(packet(place), to)
            if place == 3 * turn:
                daemon.sendto(bytes(100), peer.getsockname())
        if not select.select([peer], [], [], 2)[0]:
            break
        arrived += len(peer.recv(200)) > 0
        select.select([peer], [], [], 0.02)  # paces the surge
    assert b.status()["counters"]["drops"]["overflow"] > 0
    assert arrived == 100


@pytest.mark.parametrize("tos", [0, CS6], ids=["unmarked", "cs6"])
def test_the_resets_that_a_customer_draws_from_the_host_spare_its_routing_daemon(mesh, tos):
    """Linux gives a TCP reset the mark of the packet that it answers."""
    surge, address = mesh.site.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), mesh["a"].address
    packet = knock("10.3.9.9", address, tos)
    assert_the_daemon_is_spared(mesh, surge, lambda _: packet, (address, 0))


@pytest.mark.parametrize("flags", [SYN, ACK], ids=["accepting", "resetting"])
def test_so_do_the_answers_of_the_daemons_own_port(mesh, flags):
    surge, address = mesh.site.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), mesh["a"].address
    knocks = [knock(f"10.3.{8 + place // 200}.{place % 200}", address, CS6, flags) for place in range(300)]
    mesh["a"].host.run("sysctl -qw net.ipv4.tcp_invalid_ratelimit=0")
    with listen(mesh["a"]):
        assert_the_daemon_is_spared(mesh, surge, knocks.__getitem__, (address, 0))


def test_so_does_a_surge_whose_source_the_host_translates(mesh):
    a, _, c = mesh
    chain = "add table ip n; add chain ip n p { type nat hook postrouting priority 100; }"
    a.host.run(f"nft '{chain}; add rule ip n p ip saddr 10.1.7.2 snat to {a.address}'")
    assert_the_daemon_is_spared(mesh, marked(mesh.site, "10.1.7.2", CS6), lambda _: bytes(20), (c.address, 9))


def test_so_does_a_surge_that_forges_the_hosts_ipv6_address(mesh):
    a, _, c = mesh
    mesh.site.run(f"ip address add {a.address6} dev lo nodad")
    assert_the_daemon_is_spared(mesh, marked(mesh.site, a.address6, CS6), lambda _: bytes(20), (c.address6, 9))


def test_so_does_a_surge_from_an_address_that_the_host_lists_but_has_lost_to_the_customer(mesh):
    a, _, c = mesh
    a.host.run(f"sysctl -qw net.ipv6.conf.site.accept_dad=1; ip address add {CLAIMED}/64 dev site")
    eventually(lambda: "dadfailed" in a.host.run("ip address show dev site"), "the host to give the address up")
    assert_the_daemon_is_spared(mesh, marked(mesh.site, CLAIMED, CS6), lambda _: bytes(20), (c.address6, 9))


def test_only_what_is_falsely_in_the_hosts_name_loses_its_mark(mesh):
    a, _, c = mesh
    mesh.site.run(f"ip address add {a.address6} dev lo nodad")
    mesh.start()
    peer = marked(c.host, "::", 0)
    peer.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
    peer.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS, 1)

    def mark_on_arrival(host, source):
        out = marked(host, source, CS6 | ECT)
        to = (c.address6 if ":" in source else c.address, peer.getsockname()[1])
        eventually(lambda: out.sendto(b"x", to) and select.select([peer], [], [], 2)[0], "a packet")
        _, notes, _, (_, port, *_) = peer.recvmsg(1, 64)
        return notes[-1][2][0] if port == out.getsockname()[1] else mark_on_arrival(host, source)

    for host, source in ((a.host, a.address), (a.host, a.address6), (mesh.site, "10.1.7.2"), (mesh.site, CLAIMED)):
        assert mark_on_arrival(host, source) == CS6 | ECT
    assert mark_on_arrival(mesh.site, a.address6) == ECT


def test_a_daemons_tcp_keeps_its_mark_once_it_is_connected(mesh):
    a, _, c = mesh
    mesh.start()
    tap = c.host.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
    tap.bind(("tally0", 0x0800))
    tap.settimeout(30)
    with listen(a) as listener, c.host.socket(socket.AF_INET, socket.SOCK_STREAM) as peer:
        peer.bind((c.address, 0))
        peer.connect(listener.getsockname())
        with listener.accept()[0] as session:
            session.sendall(b"keepalive")
            while not (packet := tap.recv(200)).endswith(b"keepalive"):
                pass
    assert packet[1] & ~3 == CS6
