"""Datagrams that a wire corrupts, and those that a host's UDP offloads lose."""
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router, Stream
from test_bad_wire import receive
from test_underlay import fault, start_bulk_tcp

pytestmark = needs_root
CORRUPT = "@th,48,16 set 1"  # the UDP checksum
LOSE_TRAINS = "meta length > 1500 drop"  # a virtual cable carries them whole


def triangle(folder: Path, over_ipv6: tuple[str, ...] = ()) -> Mesh:
    mesh = Mesh(folder, {"a-b": 1, "a-c": 1, "b-c": 1}, over_ipv6=over_ipv6)
    for link in mesh.description["links"]:
        link["capacity_mbps"] = 100
    return mesh


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[Mesh]:
    with triangle(tmp_path) as made:
        yield made


def spoil(router: Router, rule: str, hook: str = "prerouting") -> None:
    chain = f"type filter hook {hook} priority 0; udp dport 7475 {rule};"
    router.host.run(f"nft 'table inet f {{ chain c {{ {chain} }}; }}'")


@pytest.mark.parametrize("from_a, from_c", [(CORRUPT, "accept"), ("drop", CORRUPT)], ids=["same_wire", "other_wire"])
def test_bad_checksums_excuse_no_wire(mesh: Mesh, from_a: str, from_c: str) -> None:
    a, b, c = mesh
    for router in (a, c):
        router.host.run("ethtool -K to-b tx off")  # or b would not look at them
    mesh.start()
    c.host.start("ping", *f"-q -i 0.002 -I {c.address} {b.address}".split(), stdout=subprocess.DEVNULL)
    with Stream(a, b):
        spoil(b, f"iifname to-a numgen random mod 100 < 10 {from_a}")
        spoil(b, f"iifname to-c numgen inc mod 200 0 {from_c}")
        eventually(lambda: "lossy:a:b" in b.excluded() and a.route_to(b) == ["a", "c", "b"], "the verdict", 40)
    drops = b.status()["process"]["kernel_drops"]
    assert drops["udp_receive_error"] > 0 and drops["udp_receive_overflow"] == 0
    assert b.excluded() == ["lossy:a:b"]


def assert_tcp_flows_and_no_link_suffers(mesh: Mesh) -> None:
    a, b, _ = mesh
    receive(b, 30)
    assert "'offloads: false'" in eventually(lambda: fault(a, "offload"), "the fault")
    receive(b, 30)
    assert a.route_to(b) == ["a", "b"]
    assert [alarm["detail"] for alarm in a.events("alarm")] == [fault(a, "offload")]
    assert not any(router.events("excluded", "link_down") for router in mesh)


@pytest.mark.parametrize("where, hook, over_ipv6", [("a", "postrouting", ()), ("b", "prerouting", ("a-b",))],
                         ids=["refused", "lost_in_silence"])
def test_a_router_whose_trains_are_lost_sends_singly_and_says_so(
        tmp_path: Path, where: str, hook: str, over_ipv6: tuple[str, ...]) -> None:
    with triangle(tmp_path, over_ipv6) as mesh:
        a, b, _ = mesh
        mesh.start()
        spoil(mesh[where], LOSE_TRAINS, hook)
        start_bulk_tcp(a, b)
        assert_tcp_flows_and_no_link_suffers(mesh)


def test_trains_that_begin_to_be_lost_under_load_stop_and_come_back_after_the_repair(mesh: Mesh) -> None:
    a, b, _ = mesh
    mesh.start()
    start_bulk_tcp(a, b)
    receive(b, 10)
    spoil(b, LOSE_TRAINS)
    assert_tcp_flows_and_no_link_suffers(mesh)
    b.host.run("nft delete table inet f")
    eventually(lambda: not fault(a, "offload"), "the fault to end", 60)
    spoil(b, "meta length > 5000 counter")
    eventually(lambda: "packets 0 " not in b.host.run("nft list table inet f"), "trains")


@pytest.mark.parametrize("over_ipv6", [(), ("a-b",)], ids=["ipv4", "ipv6"])
def test_datagrams_are_kept_apart_for_a_host_that_loses_what_it_joins(
        tmp_path: Path, over_ipv6: tuple[str, ...]) -> None:
    with triangle(tmp_path, over_ipv6) as mesh:
        a, b, _ = mesh
        a.host.run("ethtool -K to-b tso off tx-udp-segmentation off")
        b.host.run("""ethtool -K to-a gro on; mount -t sysfs sysfs /sys
            echo 200000 > /sys/class/net/to-a/gro_flush_timeout""")  # nanoseconds for which it waits for more
        mesh.start()
        spoil(b, LOSE_TRAINS)
        start_bulk_tcp(a, b)
        assert_tcp_flows_and_no_link_suffers(mesh)
