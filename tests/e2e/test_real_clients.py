"""Ordinary programs on two hosts talk across three plain routers:  left - a -(IPv4)- b -(IPv6)- c - right."""
import hashlib
import json
import os
import re
import subprocess

import pytest
from namespaces import Host, eventually, needs_root
from plain_mesh import Mesh

pytestmark = needs_root
RIGHT = {"IPv4": "10.3.1.2", "IPv6": "2001:db8:3:1::2"}
both_families = pytest.mark.parametrize("family", RIGHT)


def attach_host(mesh, name, n):
    host = Host()
    mesh.other_hosts.append(host)
    near, far = ([f"10.{n}.1.{end}/24", f"2001:db8:{n}:1::{end}/64"] for end in (1, 2))
    mesh[name].host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
    mesh[name].host.cable("lan", near, host, "eth0", far)
    host.run(f"ip route add default via 10.{n}.1.1; ip -6 route add default via 2001:db8:{n}:1::1")
    return host


@pytest.fixture(scope="module", params=[True, False], ids=["offloads", "no_offloads"])
def mesh(request, tmp_path_factory):
    customers = {"acme": ["10.1.1.0/24", "2001:db8:1:1::/64"]}
    settings = {"customers": customers, "offloads": request.param}
    with Mesh(tmp_path_factory.mktemp("mesh"), {"a-b": 1, "b-c": 1}, {"b-c"}, **settings) as mesh:
        mesh.left, mesh.right = attach_host(mesh, "a", 1), attach_host(mesh, "c", 3)
        mesh.start()
        mesh.mtu = json.loads(mesh["a"].host.run("ip -j link show tally0"))[0]["mtu"]
        assert mesh.mtu == 1400 - 20  # one cable is IPv6, whose header is longer
        yield mesh
        assert [event for router in mesh for event in router.events("excluded")] == []


def serve(mesh, port, *command):
    server = mesh.right.start(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    eventually(lambda: mesh.right.run(f"ss -Hltn sport = {port}"), f"{command[0]} to listen")
    return server


def iperf3(mesh, family, options):
    server = serve(mesh, 5201, "iperf3", "--server", "--one-off")
    result = json.loads(mesh.left.run(f"iperf3 --json --client {RIGHT[family]} {options}"))
    server.wait(10)
    return result["end"]


@both_families
def test_ping_gets_every_answer(mesh, family):
    # Without a deadline, ping waits only two round trips for the last answer. With one, it sends until it has 20.
    said = mesh.left.run(f"ping -c 20 -i 0.01 -w 30 {RIGHT[family]}")
    assert re.findall(r"icmp_seq=(\d+) ttl", said)[:20] == [str(number) for number in range(1, 21)]


@both_families
def test_iperf3_moves_100_mb_over_tcp(mesh, family):
    assert iperf3(mesh, family, "--bytes 100M")["sum_received"]["bytes"] > 90e6  # it stops counting a buffer early


@both_families
def test_iperf3_loses_nothing_over_udp(mesh, family):
    total = iperf3(mesh, family, "--udp --bitrate 20M --length 1200 --blockcount 2000 --window 2M")["sum"]
    assert total["packets"] >= 2000 and total["lost_packets"] == 0


@both_families
def test_curl_fetches_a_file_intact(mesh, family, tmp_path):
    body = os.urandom(5 << 20)
    (tmp_path / "file").write_bytes(body)
    port, host = (8004, RIGHT[family]) if family == "IPv4" else (8006, f"[{RIGHT[family]}]")
    serve(mesh, port, "/usr/bin/python3", "-m", "http.server", "--bind", "::", "--directory", tmp_path, str(port))
    fetched = mesh.left.run(f"curl --noproxy '*' -sS 'http://{host}:{port}/file' | sha256sum")
    assert fetched.split()[0] == hashlib.sha256(body).hexdigest()


@both_families
def test_an_oversize_packet_gets_the_icmp_answer_and_the_size_it_names_fits(mesh, family):
    headers = 28 if family == "IPv4" else 48
    ping = f"ip route flush cache; ip -6 route flush cache; ping -c 1 -M do {RIGHT[family]} -s"
    answer = mesh.left.run(f"{ping} {mesh.mtu + 1 - headers}", check=False)
    assert re.search(rf"(Frag needed and DF set \(mtu = |Packet too big: mtu=){mesh.mtu}\b", answer), answer
    assert " 1 received" in mesh.left.run(f"{ping} {mesh.mtu - headers}")


def test_an_oversize_packet_that_allows_it_is_fragmented(mesh):
    assert " 1 received" in mesh.left.run(f"ping -c 1 -M dont -s 4000 {RIGHT['IPv4']}")


def test_the_routers_own_datagrams_fit_the_cables(mesh):
    mesh.left.run(f"ping -c 200 -l 50 -i 0.002 -s {mesh.mtu - 28} {RIGHT['IPv4']}")
    counters = json.loads(mesh["b"].host.run("nstat -ajsz"))["kernel"]
    assert counters["IpFragCreates"] == counters["Ip6FragCreates"] == 0


@both_families
def test_tcp_arrives_with_right_checksums_where_the_kernel_must_cut_it_up_again(mesh, family):
    """With these offloads off, both what tallyd has joined and its trains of datagrams are cut up and checked."""
    for router, device in (("c", "lan"), ("b", "to-c"), ("a", "to-b")):
        mesh[router].host.run(f"ethtool -K {device} tx off")
    mesh.right.run("ethtool -K eth0 rx off")
    assert iperf3(mesh, family, "--bytes 30M")["sum_received"]["bytes"] > 20e6
    assert json.loads(mesh.right.run("nstat -ajsz"))["kernel"]["TcpInCsumErrors"] == 0
