"""The metrics name customers, so no customer may read them:  a - b, and a has a customer and a management network."""
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import Host, needs_root
from plain_mesh import BIN, Mesh
from test_egress_host import customer_of, settle

pytestmark = needs_root
WIRE, FAR_WIRE, MANAGEMENT, PORT = "198.18.1.1", "198.18.1.2", "172.16.0.1", "10.1.7.1"


class Network:
    def __init__(self, mesh: Mesh) -> None:
        self.mesh = mesh
        self.a, self.b = mesh
        for router in mesh:
            router.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0")
        self.near, self.far = customer_of(mesh, self.a, "10.1.7"), customer_of(mesh, self.b, "10.2.7")
        self.prometheus = customer_of(mesh, self.a, "172.16.0")

    def start(self, metrics: str) -> None:
        self.mesh.entry("a")["settings"] = {"metrics": metrics}
        self.mesh.start()
        settle(self.a, self.b)
        self.far.run("ping -c 1 -i 0.1 -w 30 10.1.7.2")

    def is_warned_of(self) -> bool:
        said = self.a.host.run(f"{BIN}/tallyd --check -c {self.a.config} 2>&1")
        keygen = subprocess.run([BIN / "tally", "keygen", self.mesh.folder / "mesh.yaml", "--out", self.mesh.folder],
                                capture_output=True, text=True, check=True)
        assert ("customers could reach" in said) == ("at a and b, 'metrics' is" in keygen.stderr)
        return "customers could reach" in said


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with Mesh(tmp_path, {"a-b": 1}, metrics="0.0.0.0:9475") as mesh:
        yield Network(mesh)


def reads(host: Host, address: str, patience: float = 1) -> bool:
    with host.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_STREAM) as scraper:
        scraper.settimeout(patience)
        if scraper.connect_ex((address, 9475)) != 0:
            return False
        scraper.settimeout(30)
        scraper.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        return "tallymesh_link_up" in scraper.makefile().read()


@pytest.mark.parametrize("every", ["0.0.0.0", "[::]"])
def test_every_address_means_only_the_host_and_its_wires(network: Network, every: str) -> None:
    network.start(f"{every}:9475")
    a, b = network.mesh
    assert reads(a.host, "127.0.0.1", 30) and reads(a.host, a.address, 30) and reads(b.host, WIRE, 30)
    assert [address for address in (a.address, PORT, WIRE, MANAGEMENT) if reads(network.near, address)] == []
    assert not reads(network.far, a.address) and not reads(b.host, a.address6)
    assert network.is_warned_of()


def test_a_management_address_answers_only_by_its_own_device(network: Network) -> None:
    network.start(f"{MANAGEMENT}:9475")
    network.b.host.run(f"ip route add {MANAGEMENT} via {network.a.address} dev tally0 onlink")
    assert reads(network.prometheus, MANAGEMENT, 30) and reads(network.a.host, MANAGEMENT, 30)
    assert not reads(network.near, MANAGEMENT) and not reads(network.far, MANAGEMENT)
    assert not network.is_warned_of()


@pytest.mark.parametrize("translates", [False, True], ids=["plain", "translating"])
def test_so_it_does_after_an_edge_with_no_other_address_has_got_it_anew(tmp_path: Path, translates: bool) -> None:
    with Mesh(tmp_path, {"a-b": 1}, over_ipv6=["a-b"]) as mesh:
        a, prometheus = mesh["a"], customer_of(mesh, mesh["a"], "172.16.0")
        a.host.run("ip -4 address flush lo scope global")
        if translates:
            a.host.run("nft 'table ip own { chain c { type nat hook postrouting priority 0; oif lo masquerade; }; }'")
        mesh.entry("a")["settings"] = {"metrics": f"{MANAGEMENT}:9475"}
        mesh.start()
        assert (MANAGEMENT in a.host.run("ip address show tally0")) == translates
        a.pause()
        a.host.run(f"ip -4 address flush c172.16.0; ip address add {MANAGEMENT}/24 dev c172.16.0")
        a.resume()
        assert reads(prometheus, MANAGEMENT, 10)


def test_so_does_one_of_ipv6(network: Network) -> None:
    for host, device, subnet in ((network.prometheus, "c172.16.0", "fd16"), (network.near, "c10.1.7", "fd17")):
        network.a.host.run(f"ip address add {subnet}::1/64 dev {device} nodad")
        host.run(f"ip address add {subnet}::2/64 dev to-router nodad")
    network.start("[fd16::1]:9475")
    network.near.run("ip route add default via fd17::1; ping -c 1 -i 0.1 -w 30 fd16::1")
    assert reads(network.prometheus, "fd16::1", 30) and not reads(network.near, "fd16::1")


def test_the_address_of_a_customers_port_is_no_management_address(network: Network) -> None:
    network.start(f"{PORT}:9475")
    assert reads(network.a.host, PORT, 30) and not reads(network.near, PORT)
    assert network.is_warned_of()


def test_a_further_device_can_be_named_for_prometheus(network: Network) -> None:
    network.mesh.description["settings"]["underlay_devices"] = ["to-a", "to-b", "c172.16.0"]
    network.start("0.0.0.0:9475")
    assert reads(network.prometheus, MANAGEMENT, 30) and not reads(network.near, MANAGEMENT)


@pytest.mark.parametrize("is_translated", [False, True], ids=["routed", "translated"])
def test_nor_does_a_customer_read_another_routers_by_the_underlay(network: Network, is_translated: bool) -> None:
    """Untranslated, it is the answer that must be stopped: a knows of no metrics, as if b were not its neighbour."""
    chain = "type nat hook postrouting priority srcnat; oifname to-b masquerade;"
    if is_translated:
        network.a.host.run(f"nft 'table ip own {{ chain c {{ {chain} }}; }}'")
    network.start("0.0.0.0:9475" if is_translated else "127.0.0.1:9475")
    network.near.run(f"ping -c 1 -i 0.1 -w 30 {FAR_WIRE}" if is_translated else "true")
    assert reads(network.a.host, FAR_WIRE, 30) and not reads(network.near, FAR_WIRE)


def test_a_loopback_address_answers_no_customer_though_the_host_routes_such_addresses(network: Network) -> None:
    network.a.host.run("sysctl -qw net.ipv4.conf.all.route_localnet=1")
    network.start("127.0.0.1:9475")
    network.near.run("sysctl -qw net.ipv4.conf.all.route_localnet=1; ip address flush dev lo; "
                     "ping -c 1 -i 0.1 -w 30 127.0.0.1")
    assert reads(network.a.host, "127.0.0.1", 30) and not reads(network.near, "127.0.0.1")
