"""Hosts and networks that are not as the configuration says, and what the operator is told of them."""
import ctypes
import json
import os
import re
import select
import socket
import statistics
import subprocess
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Router

pytestmark = needs_root
PIDFD_GETFD = 438


def check(router):
    return router.host.run(f"{BIN}/tallyd --check --config {router.config}")


def fault(router, kind):
    return next((fault["detail"] for fault in router.status()["process"]["underlay"] if fault["kind"] == kind), None)


def start_bulk_tcp(source, destination):
    destination.host.start("iperf3", "--server", "--one-off", stdout=subprocess.DEVNULL)
    eventually(lambda: destination.host.run("ss -Hltn sport = 5201"), "iperf3 to listen")
    flags = f"-C cubic -t 100 -B {source.address} -c {destination.address}"
    source.host.start("iperf3", *flags.split(), stdout=subprocess.DEVNULL)


def slow_down(router, towards):
    router.host.run(f"tc qdisc add dev to-{towards} root tbf rate 20mbit burst 16k latency 200ms")


def test_the_check_warns_of_forwarding_switched_off_and_of_routes_that_cover_the_underlay(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.entry("b")["settings"] = {"routes": ["198.0.0.0/8"]}
        mesh.keygen()
        mesh["a"].host.run("sysctl -qw net.ipv4.ip_forward=0 net.ipv6.conf.all.forwarding=0")
        assert "net.ipv4.ip_forward is 0" in check(mesh["a"]) and "ipv6.conf.all.forwarding is 0" in check(mesh["a"])
        mesh["a"].host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        assert "warning" not in check(mesh["a"]) and "packets of up to 1400 bytes" in check(mesh["a"])
        assert "the route 198.0.0.0/8 covers the address of a, 198.18.1.1" in check(mesh["b"])


def test_keygen_warns_of_a_disconnected_mesh(tmp_path, capfd):
    with Mesh(tmp_path, {"a-b": 1, "c-d": 1}) as mesh:
        mesh.keygen()
    assert "disconnected: no links join its first router to c, d" in capfd.readouterr().err


def test_keygen_warns_of_just_the_links_that_have_no_capacity(tmp_path, capfd):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        mesh.description["links"][0]["capacity_mbps"] = 100
        mesh.keygen()
        assert "no capacity_mbps is given for b - c;" in capfd.readouterr().err
        mesh.description["links"][1]["capacity_mbps"] = 100
        mesh.keygen()
        assert capfd.readouterr().err == ""


def test_datagrams_carry_the_chosen_dscp_over_either_family(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, over_ipv6=["b-c"], dscp=48) as mesh:
        mesh.start()
        for device, marked in (("to-a", "ip[1] == 0xc0"), ("to-c", "ip6[0:2] & 0xff0 == 0xc00")):
            mesh["b"].host.run(f"timeout 20 dumpcap -q -c 5 -i {device} -w - -f 'udp and outbound and {marked}' > /dev/null")


def test_a_device_with_a_smaller_mtu_is_named_and_tcp_still_flows(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("ip link set to-b mtu 1400")
        mesh.start()
        said = "the way to b has an MTU of 1400, and needs 1500"
        assert said in check(a) and said in eventually(lambda: fault(a, "mtu"), "the fault")
        assert said in a.host.run(f"cd {a.folder}; {BIN}/tally show neighbors --socket control.sock")
        start_bulk_tcp(a, b)
        eventually(lambda: b.status()["counters"]["packets_delivered"] > 10_000, "TCP to flow in fragments")
        a.host.run("ip link set to-b mtu 1500")
        eventually(lambda: not fault(a, "mtu"), "the fault to clear")


def test_a_way_that_loses_large_datagrams_in_silence_is_named_with_its_mtu(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        chain = "type filter hook input priority 0; ip length > 1420 drop;"
        b.host.run(f"nft 'add table ip t; add chain ip t c {{ {chain} }}'")
        mesh.start()
        assert "the way to b has an MTU of 1420" in eventually(lambda: fault(a, "mtu"), "the fault")
        assert "MTU of 1420" in eventually(lambda: a.events("alarm"), "the alarm")[0]["detail"] and not fault(b, "mtu")


@pytest.mark.parametrize("slow, capacity", [("a", 100), ("b", 100), ("b", None)])
def test_a_link_slower_than_its_certificate_says_is_named_with_its_rate(tmp_path, slow, capacity):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        towards = {"a": "b", "b": "c"}[slow]
        mesh.description["links"]["ab".index(slow)] |= {"capacity_mbps": capacity} if capacity else {}
        slow_down(mesh[slow], towards)
        mesh.start()
        start_bulk_tcp(mesh["a"], mesh["c"])
        said = eventually(lambda: fault(mesh[slow], "rate"), "the fault", 60)
        terms = "but is certified for 100" if capacity else "and has no certified capacity"
        rate = re.match(rf"the link to {towards} .* about (\d+) Mbit/s, {terms}\.", said)
        assert 10 <= int(rate[1]) <= 25 and not fault(mesh[towards], "rate")


@pytest.mark.parametrize("capacity", [98, 0])
def test_a_wire_that_loses_datagrams_at_random_is_named_and_is_not_called_full(tmp_path: Path, capacity: int) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        mesh.description["links"][0] |= {"capacity_mbps": capacity} if capacity else {}
        mesh.start()
        chain = "type filter hook input priority 0; udp dport 7475 numgen random mod 100 < 3 drop;"
        b.host.run(f"nft 'add table ip t; add chain ip t c {{ {chain} }}'")
        a.host.start("ping", *f"-q -i 0.002 -s 1000 -I {a.address} {b.address}".split(), stdout=subprocess.DEVNULL)
        assert "says nothing of its capacity" in eventually(lambda: fault(a, "loss"), "the fault", 60)
        assert not fault(a, "rate")


@pytest.mark.alone
@pytest.mark.parametrize("ecn", [0, 1])
def test_tcp_does_not_fill_the_kernels_queue_for_a_link_without_a_capacity(tmp_path, ecn):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run(f"sysctl -qw net.ipv4.tcp_ecn={ecn}")
        slow_down(a, "b")
        mesh.start()
        start_bulk_tcp(a, b)
        eventually(lambda: b.status()["counters"]["packets_delivered"] > 3000, "TCP to get going")
        times = re.findall(r"time=([\d.]+)", a.host.run(f"ping -c 100 -i 0.02 -I {a.address} {b.address}"))
        assert statistics.median(map(float, times)) < 50  # the queue holds 200 ms
        marks = json.loads(b.host.run("nstat -ajsz"))["kernel"]["IpExtInCEPkts"]
        assert (marks > 0, a.status()["process"]["kernel_drops"]["early_drop"] > 0) == (ecn, not ecn)


def stall_the_wire_to_b(a: Router) -> None:
    a.host.run("tc qdisc add dev to-b root handle 1: tbf rate 8bit burst 2k limit 1m")
    a.host.run("tc qdisc add dev to-b parent 1:1 pfifo limit 1000000")
    a.host.run("ip neighbour replace 198.18.1.2 dev to-b lladdr 02:00:00:00:00:01")


def fill_with_datagrams_for_b(a: Router, descriptor: str) -> None:
    process = os.pidfd_open(a.process.pid)
    with socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(descriptor), 0)) as charged:
        with pytest.raises(BlockingIOError):
            for _ in range(100_000):
                charged.sendto(bytes(1400), socket.MSG_DONTWAIT, ("198.18.1.2", 7475))
    os.close(process)


def test_a_wire_that_has_stalled_does_not_hold_up_the_others(tmp_path):
    """What waits for a device stays charged to its socket. Here that is filled by hand, so speed does not matter."""
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        a, b, c = mesh
        mesh.start()
        stall_the_wire_to_b(a)
        eventually(lambda: int(re.search(r"backlog \S+ (\d+)p", a.host.run("tc -s qdisc show dev to-b"))[1]), "a queue")
        memory = re.findall(r"fd=(\d+)\)\)\s+skmem:\(r\d+,rb\d+,t(\d+)", a.host.run("ss -Huanmp"))
        fill_with_datagrams_for_b(a, max(memory, key=lambda one: int(one[1]))[0])
        a.host.run(f"ping -c 3 -i 0.1 -w 20 -I {a.address} {c.address}")


def test_a_wire_that_has_stalled_costs_no_datagram_on_another_with_the_same_source_ports(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        a, _, c = mesh
        for link in mesh.description["links"]:
            link |= {"capacity_mbps": 10, "source_ports": 2}
        mesh.start()
        ping = f"ping -q -c 100 -i 0.01 -s 1000 -w 30 -I {a.address} {c.address}"
        a.host.run(ping)
        stall_the_wire_to_b(a)
        for descriptor in re.findall(r"fd=(\d+)", a.host.run("ss -Huanp")):
            fill_with_datagrams_for_b(a, descriptor)
        a.host.run(ping)
        assert next(one for one in a.status()["neighbors"] if one["name"] == "c")["datagrams_repaired"] < 20


def test_a_hub_with_more_links_than_descriptors_keeps_some_for_its_other_work(tmp_path):
    with Mesh(tmp_path, {"a-hub": 1, "hub-b": 1}) as mesh:
        a, hub, b = mesh
        for n in range(1, 101):
            mesh.description["routers"].append({"name": f"absent{n}", "address": f"198.19.0.{n}"})
            mesh.description["links"].append({"ends": ["hub", f"absent{n}"], "addresses": ["198.18.1.2", f"198.19.0.{n}"]})
        mesh.keygen()
        a.start()
        b.start()
        hub.process = hub.host.start("prlimit", "--nofile=100", BIN / "tallyd", "--config", hub.config)
        a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address} {b.address}")
        assert hub.ask("reload") == {}
        a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address} {b.address}")
        assert len(os.listdir(f"/proc/{hub.process.pid}/fd")) < 90


@pytest.mark.parametrize("surge_tos", [0, 0xB8], ids=["ordinary", "expedited"])
def test_a_customers_surge_spares_what_the_hosts_routing_daemon_sends(tmp_path, surge_tos):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        a, _, c = mesh
        mesh.description["links"][1]["capacity_mbps"] = 1
        mesh.start()
        surge, daemon, sink, peer = (r.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for r in (a, a, c, c))
        for end, router, tos in ((surge, a, surge_tos), (daemon, a, 0xC0), (sink, c, 0), (peer, c, 0)):
            end.bind((router.address, 0))
            end.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)
        arrived = 0
        for turn in range(100):
            for place in range(20):
                surge.sendto(bytes(1200), sink.getsockname())
                if place == turn % 20:
                    daemon.sendto(b"keepalive", peer.getsockname())
            if not select.select([peer], [], [], 2)[0]:
                break
            arrived += len(peer.recv(100)) > 0
            select.select([peer], [], [], 0.02)  # paces the surge
        assert arrived == 100 and mesh["b"].status()["counters"]["drops"]["overflow"] > 0


def test_the_port_that_a_routers_sockets_share_is_refused_to_another(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.start()
        assert "Address already in use" in mesh["a"].host.run(f"{BIN}/tallyd --config {mesh['a'].config}", check=False)


@pytest.mark.parametrize("capacity", [{}, {"capacity_mbps": 100}], ids=["unshaped", "shaped"])
def test_datagram_bytes_can_be_lowered_one_router_at_a_time(tmp_path, capacity):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        a, b, c = mesh
        for link in mesh.description["links"]:
            link |= capacity
        mesh.start()
        mesh.description["settings"]["datagram_bytes"] = 1400
        mesh.keygen()
        b.kill()
        b.start()
        mesh.converge()
        a.host.run(f"ping -c 50 -l 50 -i 0.1 -w 20 -M do -s 1372 -I {a.address} {c.address}")
        assert not b.status()["counters"]["rejects"].get("malformed") and not fault(a, "mtu")


def test_a_router_with_an_old_size_of_datagrams_gets_no_link_and_both_ends_say_why(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        mesh.keygen()
        image = b.config.read_text()
        for setting in ("datagram_bytes", "accept_datagram_bytes"):
            mesh.description["settings"][setting] = 1400
            mesh.keygen()
        latest = b.config.read_text()
        b.config.write_text(image)
        for router in mesh:
            router.start()
        eventually(lambda: all("larger datagrams" in r.status()["neighbors"][0]["why"] for r in mesh), "the reason", 20)
        assert a.status()["links_up"] == 0
        b.kill()
        b.config.write_text(latest)
        b.start()
        mesh.converge()


def test_a_reload_takes_a_link_with_addresses_of_its_own_in_either_family(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "b-d": 1}, over_ipv6=["b-d"]) as mesh:
        routers, links = mesh.description["routers"], mesh.description["links"]
        later = list(zip(routers[2:], links[1:]))
        del routers[2:], links[1:], links[0]["addresses"]
        mesh.keygen()
        a, b = mesh["a"], mesh["b"]
        a.start()
        b.start()
        # With the second the mesh has doubled, which renews every certificate. a goes on with its old one.
        for (entry, link), changed in zip(later, ("b", "a b")):
            routers.append(entry)
            links.append(link)
            assert f"changed: {changed}\n" in mesh.keygen() and b.ask("reload") == {}
            new = mesh[entry["name"]]
            new.start()
            a.host.run(f"ping -c 1 -i 0.1 -w 30 -I {a.address} {new.address}")


def test_a_reload_takes_a_routers_last_prefix(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        mesh.start()
        mesh.entry("b")["prefixes"] = []
        mesh.keygen()
        assert b.ask("reload") == {} and not b.host.run("ip route show dev tally0")
        eventually(lambda: not a.route_to(b), "the prefix to go")


def test_a_restart_without_a_tun_lets_the_held_device_go(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        mesh.keygen()
        a.start(as_service=True)
        mesh.entry("a")["prefixes"] = []
        mesh.keygen()
        a.crash_service()
        eventually(lambda: "tally0" not in a.host.run("ip link"), "the device to go", 10)


def test_packets_that_outgrow_a_datagram_on_a_long_route_add_up(tmp_path):
    with Mesh(tmp_path, {f"r{n}-r{n + 1}": 1 for n in range(8)}) as mesh:
        first, last = mesh["r0"], mesh["r8"]
        mesh.start()
        first.host.run(f"ping -c 20 -i 0.02 -w 30 -M do -s 1372 -I {first.address} {last.address}")

        def unaccounted():
            command = [BIN / "tally", "show", "drops", "--json", "--socket=r0/control.sock", "--socket=r8/control.sock"]
            shown = subprocess.run(command, cwd=tmp_path / "routers", check=True, stdout=subprocess.PIPE).stdout
            return [row["unaccounted"] for row in json.loads(shown)["balance"]]

        # Answers hide what requests leave over, so these get none.
        last.host.run("sysctl -qw net.ipv4.icmp_echo_ignore_all=1")
        delivered = last.status()["counters"]["packets_delivered"]
        first.host.run(f"ping -c 20 -i 0.02 -W 0.01 -M do -s 1372 -I {first.address} {last.address}", check=False)
        eventually(lambda: last.status()["counters"]["packets_delivered"] >= delivered + 10, "the packets")
        eventually(lambda: unaccounted() == [0, 0], "both ends to add up", 10)
