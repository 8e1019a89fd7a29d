"""The host's own firewall is flushed, saved and loaded beside the router's."""
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router, Stream
from test_egress_host import settle

pytestmark = needs_root
STRANGER = "203.0.113.9"


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Mesh]:
    """With a policy rule, for which a keeps its second table."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("ip rule add from 192.0.2.0/24 table 7; sysctl -qw net.ipv4.conf.{all,default}.rp_filter=0")
        a.host.run("nft 'table inet own { chain c { type filter hook input priority 0; tcp dport 23 drop; }; }'")
        b.host.run(f"ip address add {STRANGER} dev lo")
        mesh.start()
        eventually(lambda: "next_hops_tally0" in a.host.run("nft list tables"), "the second table")
        yield mesh


def rules_of(router: Router, part: str = "ruleset") -> list[str]:
    return sorted(router.host.run(f"nft --stateless --terse list {part}").splitlines())


def assert_stranger_is_refused(pair: Mesh, after: str) -> None:
    a, b = pair
    into, out = (router.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for router in pair)
    with into, out:
        into.bind((a.address, 0))
        out.bind((STRANGER, 0))
        a.pause()  # so the packets are there before it can have mended anything
        a.host.run(after)
        for _ in range(100):
            out.sendto(b"forged", into.getsockname())
        b.status()
        a.resume()
        settle(a, b)
        with pytest.raises(BlockingIOError):
            into.recv(100, socket.MSG_DONTWAIT)


@pytest.mark.parametrize("change", [
    "flush ruleset",
    "flush chain inet tallymesh_tally0 sources",
    "insert rule inet tallymesh_tally0 sources accept",
    "add table inet tallymesh_tally0 { flags dormant; }",
])
def test_the_rules_outlast_a_flush_of_the_hosts_own_firewall(pair: Mesh, change: str) -> None:
    before = rules_of(pair["a"], "table inet tallymesh_tally0")
    assert_stranger_is_refused(pair, after=f"nft '{change}'")
    assert rules_of(pair["a"], "table inet tallymesh_tally0") == before


@pytest.mark.parametrize("load", ["nft flush ruleset; nft -f saved", "(echo flush ruleset; cat saved) | nft -f -"])
def test_a_saved_ruleset_loads_and_costs_no_packet(pair: Mesh, load: str) -> None:
    a, b = pair
    before = rules_of(a)
    with Stream(b, a) as stream:
        a.host.run(f"cd {pair.folder}; nft list ruleset | sed s/to-b/outdated/ > saved")
        a.host.run(f"cd {pair.folder}; for _ in 1 2 3; do {load}; done")
        stream.flows()
    stream.assert_nothing_lost()
    eventually(lambda: rules_of(a) == before, "the rules to be as they were")


def test_tables_that_a_crash_has_left_go_with_the_next_run(pair: Mesh) -> None:
    a = pair["a"]
    a.kill()
    a.host.run("ip rule delete table 7")
    a.start()
    eventually(lambda: "next_hops" not in a.host.run("nft list tables"), "the second table to go")
    a.process.terminate()
    assert a.process.wait(30) == 0 and a.host.run("nft list tables") == "table inet own\n"
