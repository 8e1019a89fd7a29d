"""Hosts whose settings differ from the other tests' in ways that operators' do."""
import os
import shutil
import socket
from collections.abc import Iterator
from ipaddress import ip_interface
from pathlib import Path

import pytest
from namespaces import Host, eventually, needs_root
from plain_mesh import BIN, Mesh, Router
from test_egress_host import customer_of, send_through, settle, tally, udp

pytestmark = needs_root
NOBODY = 65534


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """Not yet started."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        for router in mesh:
            router.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        yield mesh


def check(router: Router) -> str:
    return str(router.host.run(f"{BIN}/tallyd --check --config {router.config}"))


def is_answered(host: Host, source: str, destination: str, seconds: int = 30) -> bool:
    return " 0 received" not in host.run(f"ping -c 1 -i 0.1 -w {seconds} -I {source} {destination}", check=False)


@pytest.mark.parametrize("is_flushed", [False, True])
def test_a_loose_rp_filter_passes_a_packet_whose_way_back_is_another(pair: Mesh, is_flushed: bool) -> None:
    a, b = pair
    arrived = tally(customer_of(pair, a, "10.1.7"), "prerouting", "udp dport 4784")
    a.host.run("sysctl -qw net.ipv4.conf.{all,default}.rp_filter=2; ip route add 203.0.113.0/24 via 10.1.7.2")
    pair.start()
    if is_flushed:
        a.host.run("ip -4 address flush tally0")
    eventually(lambda: "10.0.0.0/8" in a.host.run("ip route show dev tally0"), "the route")
    send_through(a, b, udp("203.0.113.9", "10.1.7.2"))
    assert arrived() > 0 and "warning" not in check(a)
    assert f"src {a.address}" in a.host.run(f"ip route get {b.address}")


def test_the_check_warns_of_a_strict_rp_filter(pair: Mesh) -> None:
    pair.keygen()
    pair["a"].host.run("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=1")
    assert "rp_filter is 1 for tally0" in check(pair["a"])


def test_a_host_without_ipv6_carries_ipv4_and_takes_its_other_routes_once_it_can(pair: Mesh) -> None:
    a, b = pair
    a.host.run("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
    pair.start()
    settle(a, b)
    assert "IPv6 is switched off for tally0" in check(a)
    assert any("2001:db8::/32" in alarm["detail"] for alarm in a.events("alarm"))
    assert a.ask("reload") == {}
    a.host.run("sysctl -qw net.ipv6.conf.tally0.disable_ipv6=0")
    eventually(lambda: "2001:db8::/32" in a.host.run("ip -6 route show dev tally0"), "the route")


@pytest.mark.parametrize("address, written", [("203.0.113.1", "203.0.113.1"), ("3fff::1", "[3fff::1]")])
def test_a_router_forwards_before_its_host_has_the_metrics_address(pair: Mesh, address: str, written: str) -> None:
    a, b = pair
    pair.entry("a")["settings"] = {"metrics": f"{written}:9475"}
    pair.start()
    settle(a, b)
    a.host.run(f"ip address add {address} dev lo")
    with a.host.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_STREAM) as scraper:
        eventually(lambda: scraper.connect_ex((address, 9475)) == 0, "the address to answer")
        scraper.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        assert "tallymesh_link_up" in scraper.makefile().read()


def test_a_ledger_of_another_user_is_not_called_a_fault_of_the_disk(pair: Mesh) -> None:
    a = pair["a"]
    del pair.entry("a")["prefixes"]
    pair.start()
    eventually((a.state / "store.db").exists, "the ledger")
    a.kill()
    shutil.copy(BIN / "tallyd", a.folder)
    for path in [a.folder, *a.folder.rglob("*")]:
        os.chown(path, 0 if path.name == "store.db" else NOBODY, NOBODY)
    as_nobody = f"setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups"
    said = a.host.run(f"mount --bind {a.folder} /mnt; {as_nobody} /mnt/tallyd -c /mnt/tallyd.yaml", check=False)
    assert "store.db belongs to user 0" in said and "I/O error" not in said and "aside" not in said


def test_a_backup_route_through_the_mesh_serves_while_a_port_has_no_carrier(pair: Mesh) -> None:
    a, b = pair
    customer, port = customer_of(pair, a, "10.1.7"), customer_of(pair, a, "203.0.113")
    a.host.run("sysctl -qw net.ipv4.conf.all.ignore_routes_with_linkdown=1")
    b.host.run("ip address add 203.0.113.9 dev lo")
    pair.start()
    a.host.run(f"ip route add 203.0.113.0/24 via {b.address} metric 20")
    port.run("ip link set to-router down")
    eventually(lambda: "tally0" in a.host.run("ip route get 203.0.113.9"), "the kernel to take the backup")
    assert is_answered(customer, "10.1.7.2", "203.0.113.9")
    assert is_answered(a.host, a.address, "203.0.113.9", seconds=2)


@pytest.mark.parametrize("near, far, beside", [
    ("203.0.113.1/24", "203.0.113.9", "203.0.113.8"),
    ("3fff::1/64", "3fff::9", "3fff::8"),
])
def test_the_host_hears_just_what_a_backup_route_leads_to(pair: Mesh, near: str, far: str, beside: str) -> None:
    a, b = pair
    own, gateway = (router.address6 if ":" in far else router.address for router in pair)
    a.host.run("sysctl -qw net.ipv{4,6}.conf.{all,default}.ignore_routes_with_linkdown=1")
    a.host.run(f"ip link add port up type veth peer name plug; ip address add {near} dev port nodad")
    b.host.run(f"ip address add {far} dev lo")
    pair.start()
    a.host.run(f"ip route add {ip_interface(near).network} via {gateway} metric 2000")
    a.host.run(f"ip route add unreachable {beside}")
    assert is_answered(b.host, far, own)

    def is_heard(source: str) -> bool:
        heard = tally(a.host, "input", "udp dport 4784")
        send_through(a, b, udp(source, own))
        return bool(heard())

    assert not is_heard(beside)
    a.host.run("ip link set plug up")
    eventually(lambda: not is_heard(far), "the port's own addresses to be refused again")


@pytest.mark.parametrize("device", ["port", "lo"])
def test_the_host_sends_into_the_mesh_from_a_certified_address_while_it_has_one(pair: Mesh, device: str) -> None:
    a, b = pair
    a.host.run("ip address flush lo scope global; ip link add port up type veth peer name plug; ip link set plug up")
    a.host.run("ip address add 192.0.2.1 dev lo; ip address add 2001:db8:3::1 dev to-b")  # certified to nobody
    pair.start()
    a.host.run(f"ip address add 10.1.7.1/24 dev {device}; ip address add 2001:db8:1:7::1/64 dev {device}")
    for address in (b.address, b.address6):
        eventually(lambda: " 1 received" in a.host.run(f"ping -c 1 -W 0.5 {address}", check=False), "an answer")
    a.host.run(f"ip address flush {device} scope global")
    eventually(lambda: "src" not in a.host.run("ip -6 route show dev tally0"), "the IPv6 source to go")
    eventually(lambda: "10.1.7.1" not in a.host.run("ip route show dev tally0; ip address"), "the IPv4 source to go")
    assert "10.0.0.0/8" in a.host.run("ip route show dev tally0")


def test_devices_without_routes_come_and_go_with_no_reading_of_the_whole_table(pair: Mesh) -> None:
    a, b = pair
    pair.start()

    def readings_after_route_to(address: str) -> int:
        a.host.run(f"ip route add {address} via {b.address}")
        eventually(lambda: a.egress_for(address) == "b", "the route")
        return int(a.status()["process"]["route_resyncs"])

    before = readings_after_route_to("203.0.113.1")
    a.host.run("ip link add port up type veth peer name plug; ip link set plug up; ip link delete port")
    seals = len(a.events("epoch"))
    eventually(lambda: len(a.events("epoch")) >= seals + 3, "more than the second that lies between two readings")
    assert readings_after_route_to("203.0.113.2") == before


@pytest.mark.parametrize("over_ipv6, mistyped", [((), "198.18.1.101"), (("a-b",), "fd00:1::101")])
def test_a_listen_that_the_host_lacks_is_refused_though_anything_may_be_bound(
        tmp_path: Path, over_ipv6: tuple[str, ...], mistyped: str) -> None:
    with Mesh(tmp_path, {"a-b": 1}, over_ipv6=over_ipv6) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv{4,6}.ip_nonlocal_bind=1")
        mesh.start()
        assert "no such address" not in check(a)
        mesh.entry("a")["listen"] = mistyped
        del mesh.description["links"][0]["addresses"]
        mesh.keygen()
        assert "no such address" in a.ask("reload").get("error", "") and "no such address" in check(a)
        settle(a, b)


def test_listeners_on_every_address_take_ipv4_though_the_host_keeps_the_families_apart(pair: Mesh) -> None:
    a = pair["a"]
    a.host.run("sysctl -qw net.ipv6.bindv6only=1")
    pair.entry("a")["settings"] = {"metrics": "[::]:9475", "noc": "[::]:7477"}
    pair.start()
    for port in (9475, 7477):
        with a.host.socket(socket.AF_INET, socket.SOCK_STREAM) as client:
            assert client.connect_ex(("127.0.0.1", port)) == 0


@pytest.mark.skipif(not shutil.which("qemu-x86_64"), reason="qemu-user is missing")
def test_a_router_forwards_on_a_processor_whose_avx_is_listed_but_switched_off(tmp_path: Path) -> None:
    if b"__tsan_init" in (BIN / "tallyd").read_bytes():
        pytest.skip("the emulator has no room for a sanitizer's memory")
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, dead_time_ms=2000) as mesh:
        a, b, c = mesh
        del mesh.entry("b")["prefixes"]  # the emulator has no TUN device
        mesh.keygen()
        b.process = b.host.start("qemu-x86_64", "-cpu", "Haswell,-xsave", BIN / "tallyd", "--config", b.config)
        a.start()
        c.start()
        eventually(lambda: b.process.poll() is not None or is_answered(a.host, a.address, c.address, 1), "a ping", 60)
        assert b.process.poll() is None
