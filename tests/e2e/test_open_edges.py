"""What is left of bugs at the edges of the mesh."""
import contextlib
import json
import select
import shutil
import socket
import struct

import pytest
import yaml
from known_bug import known_bug
from labs import tally
from namespaces import Host, eventually, needs_root
from plain_mesh import Anycast, Mesh
from small_mesh import NAMES, mesh  # noqa: F401

pytestmark = needs_root
CS6 = 0xC0


def answers(host, source, destination, size=56):
    return " 0 received" not in host.run(f"ping -c 5 -i 0.2 -W 1 -s {size} -I {source} {destination}", check=False)


def give(mesh, name, prefix):
    mesh.entry(name)["prefixes"].append(prefix)
    mesh.keygen()
    assert all(router.ask("reload") == {} for router in mesh)


def test_anothers_aggregate_leaves_a_router_a_customer_with_a_single_address(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        (a, b, _), site = mesh, Host()
        mesh.other_hosts.append(site)
        del mesh.description["settings"]["routes"]
        mesh.entry("b")["prefixes"] = ["10.2.5.1/32"]
        b.host.cable("site", ["192.0.2.1/24"], site, "eth", ["192.0.2.2/24"])
        b.host.run("sysctl -qw net.ipv4.ip_forward=1; ip route add default via 192.0.2.2")
        site.run("ip address add 10.2.5.1 dev lo; ip route add default via 192.0.2.1")
        mesh.start()
        eventually(lambda: answers(a.host, a.address, "10.2.5.1"), "the customer to answer")
        give(mesh, "c", "10.0.0.0/8")
        eventually(lambda: "tally0" in b.host.run("ip route get 10.200.0.1"), "the aggregate's route")
        is_served = answers(a.host, a.address, "10.2.5.1")
    with known_bug("aggregate-black-hole"):
        assert is_served


@pytest.mark.parametrize("in_parts", [False, True], ids=["whole", "in-parts"])
def test_an_aggregate_leaves_the_underlay_its_route(tmp_path, in_parts):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        b = mesh["b"]
        del mesh.description["settings"]["routes"]
        mesh.entry("b")["prefixes"].append("198.18.1.128/25")  # customers on the network by which it reaches a
        mesh.entry("c")["prefixes"].append("198.18.0.0/15")
        if not in_parts:
            mesh.entry("b")["settings"] = {"routes": ["198.18.0.0/15"]}
        mesh.keygen()
        b.start()
        eventually(lambda: "tally0" in b.host.run("ip route get 198.19.0.1"), "the aggregate's route")
        way = b.host.run("ip route get 198.18.1.1")
    assert "to-a" in way


@pytest.mark.parametrize("has_device", [True, False], ids=["with-a-device", "without"])
def test_a_prefix_is_served_though_its_nearest_owner_names_no_device(tmp_path, has_device):
    """An earlier `tally keygen` wrote such files for `customers: false`."""
    with Mesh(tmp_path, {"a-b": 1, "a-c": 5}) as mesh:
        a, b, c = mesh
        for name in "bc":
            mesh.entry(name)["prefixes"].append("10.9.0.0/16")
        mesh.keygen()
        if not has_device:
            settings = yaml.safe_load(b.config.read_text())
            del settings["tun"], settings["routes"]
            b.config.write_text(yaml.safe_dump(settings))
        owners = Anycast([b, c], "10.9.0.0/16")
        for router in mesh:
            router.start()
        mesh.converge()
        eventually(lambda: answers(a.host, a.address, c.address), "the other owner to answer")
        is_served = any(owners.reached(a, "10.9.0.1") for _ in range(10))
    with contextlib.nullcontext() if has_device else known_bug("old-image-black-hole"):
        assert is_served


def test_a_relay_sends_no_neighbour_the_large_datagrams_of_an_old_image(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        a, b, c = mesh
        mesh.keygen()
        images = {a: a.config.read_text()}
        mesh.description["settings"]["datagram_bytes"] = 1400
        mesh.keygen()
        images[b] = b.config.read_text()  # it has yet to be restarted for the last step
        mesh.description["settings"]["accept_datagram_bytes"] = 1400
        mesh.keygen()
        for router, image in images.items():
            router.config.write_text(image)
        for router in mesh:
            router.start()
        mesh.converge()
        eventually(lambda: answers(a.host, a.address, c.address), "small packets to pass")
        assert c.status()["counters"]["rejects"]["malformed"] == 0
        answers(a.host, a.address, c.address, size=1372)
        refused = c.status()["counters"]["rejects"]["malformed"]
    with known_bug("old-image-datagram-size"):
        assert refused == 0


def syn(source, destination, port, tos):
    ends = socket.inet_aton(source) + socket.inet_aton(destination)
    segment = struct.pack("!HHIIBBH", port, 9, 1, 0, 0x50, 2, 1000)
    total = sum(struct.unpack("!14H", ends + struct.pack("!HH", 6, 20) + segment))
    segment += struct.pack("!HH", ~(total % 0xFFFF or 0xFFFF) & 0xFFFF, 0)
    return struct.pack("!BBHHHBBH", 0x45, tos, 40, 0, 0, 64, 6, 0) + ends + segment


@pytest.mark.parametrize("tos", [0, CS6], ids=["unmarked", "cs6"])
def test_the_resets_that_a_customer_draws_from_the_host_spare_its_routing_daemon(tmp_path, tos):
    """Linux gives a TCP reset the mark of the packet that it answers."""
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        (a, b, c), site = mesh, Host()
        mesh.other_hosts.append(site)
        mesh.description["links"][1]["capacity_mbps"] = 1
        a.host.cable("site", ["10.1.7.1/24"], site, "eth", ["10.1.7.2/24"])
        a.host.run("sysctl -qw net.ipv4.conf.{all,site}.rp_filter=0")
        site.run("ip route add default via 10.1.7.1")
        mesh.start()
        surge = site.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        daemon, peer = (router.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for router in (a, c))
        daemon.bind((a.address, 0))
        daemon.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, CS6)
        peer.bind((c.address, 0))
        arrived, knock = 0, syn("10.3.9.9", a.address, 5000, tos)
        for turn in range(100):
            for place in range(300):
                surge.sendto(knock, (a.address, 0))
                if place == 3 * turn:
                    daemon.sendto(bytes(100), peer.getsockname())
            if not select.select([peer], [], [], 2)[0]:
                break
            arrived += len(peer.recv(200)) > 0
            select.select([peer], [], [], 0.02)  # paces the surge
        assert b.status()["counters"]["drops"]["overflow"] > 0
    with known_bug("surge-kills-bgp") if tos else contextlib.nullcontext():
        assert arrived == 100


def test_a_new_router_is_not_shown_with_the_verdict_of_a_namesake_that_a_backup_lacks(mesh):
    file = mesh.folder / "mesh.yaml"
    without = json.loads(file.read_text())
    address = without["routers"][0]["address"].split(":")[0]
    routers = without["routers"] + [{"name": "z", "address": address}]
    with_z = without | {"routers": routers, "links": without["links"] + [{"ends": ["z", "b"]}]}

    def change_to(description):
        file.write_text(json.dumps(description))
        tally("keygen", file, "--out", mesh.keys)
        mesh.install("b")

    shutil.copytree(mesh.keys, mesh.folder / "backup")
    change_to(with_z)
    mesh.install("z")
    mesh.plant("z")
    mesh.await_blame("convicted:z")
    mesh.kill("z")
    shutil.rmtree(mesh.folder / "z")
    change_to(without)
    shutil.rmtree(mesh.keys)
    shutil.copytree(mesh.folder / "backup", mesh.keys)
    for name in NAMES:
        shutil.copy(mesh.folder / name / "router.cert", mesh.keys / "routers" / name)
    change_to(with_z)
    mesh.install("z")
    eventually(lambda: mesh.status("a")["links_up"] == len(with_z["links"]), "the new router to join")
    blamed = mesh.blamed("a")
    with known_bug("backup-reuses-id"):
        assert "convicted:z" not in blamed
