"""Hosts with several addresses, with one that comes late, behind NAT, or behind a narrow way."""
import subprocess
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router
from test_egress_host import settle
from test_underlay import check, fault

pytestmark = needs_root


def filter_input(router: Router, rule: str) -> None:
    router.host.run(f"nft 'table inet f {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}'")


@pytest.mark.parametrize("family, named", [("ip", "192.0.2.1"), ("ip6", "3fff::1")])
@pytest.mark.parametrize("is_dual", [False, True], ids=["one_family", "both_families"])
def test_each_link_leaves_from_its_own_address(tmp_path: Path, family: str, named: str, is_dual: bool) -> None:
    over_ipv6 = ["a-b"] * (family == "ip6") + ["a-c"] * ((family == "ip6") != is_dual)
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}, over_ipv6=over_ipv6) as mesh:
        a, b, c = mesh
        addresses = mesh.description["links"][0]["addresses"]
        a.host.run(f"ip address add {named} dev lo; ethtool -K to-b tx off")
        b.host.run(f"ip route add {named} via {addresses[0]}")
        addresses[0] = named
        filter_input(b, f"udp dport 7475 {family} saddr != {named} counter drop")
        mesh.start()
        c.host.run(f"ping -c 40 -l 40 -w 30 -s 1300 -I {c.address} {b.address}")
        assert "packets 0 " in b.host.run("nft list table inet f")


def test_a_router_starts_before_its_host_has_its_address_and_then_links_up(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        del mesh.description["links"][0]["addresses"]
        a.host.run("ip -4 address flush to-b")
        mesh.keygen()
        assert "no such address" in check(a)
        a.start()
        b.start()
        eventually(lambda: any("no such address" in alarm["detail"] for alarm in a.events("alarm")), "the alarm")
        a.host.run("ip address add 198.18.1.1/24 dev to-b")
        settle(a, b)


def test_a_router_behind_one_to_one_nat_listens_on_its_inner_address(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        del mesh.description["links"][0]["addresses"]
        mesh.entry("a").update(address="192.0.2.1", listen="198.18.1.1")
        inward = "chain i { type filter hook prerouting priority -400; ip daddr 192.0.2.1 ip daddr set 198.18.1.1; }"
        outward = "chain o { type filter hook postrouting priority 0; ip saddr 198.18.1.1 ip saddr set 192.0.2.1; }"
        a.host.run(f"nft 'table ip box {{ {inward}; {outward}; }}'")
        b.host.run("ip route add 192.0.2.1 via 198.18.1.1")
        mesh.start()
        settle(a, b)
        assert "no such address" not in check(a)


def test_a_small_mtu_is_named_though_the_neighbours_port_is_translated(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        outward = "chain o { type filter hook postrouting priority 0; udp sport 7475 udp sport set 999; }"
        b.host.run(f"nft 'table ip box {{ {outward}; }}'")
        filter_input(b, "ip length > 1300 drop")
        mesh.start()
        said = eventually(lambda: fault(a, "mtu"), "the fault")
        assert "has an MTU of 1300" in said and "even the lowest datagram_bytes needs" in said
        assert not a.status()["counters"]["rejects"].get("wrong_version")


@pytest.mark.parametrize("over_ipv6", [[], ["a-b"]], ids=["ipv4", "ipv6"])
def test_full_packets_cross_a_way_that_loses_large_datagrams_in_silence(tmp_path: Path, over_ipv6: list[str]) -> None:
    with Mesh(tmp_path, {"a-b": 1}, over_ipv6=over_ipv6, offloads=False) as mesh:  # or the filter sees pieces joined
        a, b = mesh
        mesh.start()
        for router in mesh:
            filter_input(router, "udp dport 7475 meta length > 1280 drop")
        ping = f"ping -c 20 -i 0.01 -W 1 -M do -s 1340 -I {a.address} {b.address}"
        eventually(lambda: " 20 received" in a.host.run(ping, check=False), "twenty answers in a row")


@pytest.mark.parametrize("address", ["fe80::2", "fe80::2%to-a"])
@pytest.mark.parametrize("is_of_link", [False, True])
def test_a_link_local_address_is_refused_in_those_words(
    tmp_path: Path, capfd: pytest.CaptureFixture[str], address: str, is_of_link: bool
) -> None:
    with Mesh(tmp_path, {"a-b": 1}, over_ipv6=["a-b"]) as mesh:
        if is_of_link:
            mesh.description["links"][0]["addresses"][1] = address
        else:
            mesh.entry("b")["address"] = f"[{address}]:7475"
        with pytest.raises(subprocess.CalledProcessError):
            mesh.keygen()
    assert "a link-local address cannot be used" in capfd.readouterr().err
