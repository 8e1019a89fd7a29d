"""What is left of bugs at the edges of the mesh."""

import pytest
import yaml
from known_bug import known_bug
from namespaces import Host, eventually, needs_root
from plain_mesh import Anycast, Mesh
from test_egress_host import tally

pytestmark = needs_root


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
    assert is_served


def test_so_does_one_that_holds_a_neighbours_address_leave_it_any_customer(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        b = mesh["b"]
        del mesh.description["settings"]["routes"]
        mesh.entry("b")["prefixes"].append("198.19.5.0/24")
        mesh.entry("c")["prefixes"].append("198.18.0.0/15")
        b.host.run("ip route add default via 198.18.1.9")
        mesh.keygen()
        b.start()
        eventually(lambda: "tally0" in b.host.run("ip route get 198.19.0.1"), "the aggregate's route")
        way = b.host.run("ip route get 198.19.5.1")
    assert "tally0" not in way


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
    assert is_served


def test_a_reload_that_takes_the_device_away_hands_the_prefix_over_until_it_is_back(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "a-c": 5}) as mesh:
        a, b, c = mesh
        for name in "bc":
            mesh.entry(name)["prefixes"].append("10.9.0.0/16")
        owners = Anycast([b, c], "10.9.0.0/16")
        mesh.start()
        for device, owner in (("", "c"), ("tally0", "b")):
            mesh.entry("b")["settings"] = {"tun": device}
            mesh.keygen()
            assert b.ask("reload") == {}
            eventually(lambda: a.egress_for("10.9.0.1") == owner, f"{owner} to be the egress")
            owners.expect(a, ["10.9.0.1"], owner)


@pytest.mark.parametrize("device", ["tally0", ""], ids=["with-a-device", "without"])
def test_no_router_speaks_to_a_host_from_the_address_of_another(tmp_path, device):
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        a, b, c = mesh
        mesh.entry("b")["settings"] = {"tun": device}
        mesh.start()
        c.host.run(f"ip address add {b.address} dev lo")
        eventually(lambda: answers(c.host, c.address, a.address), "a to answer")
        heard = tally(a.host, "input", f"ip saddr {b.address}")
        answers(c.host, b.address, a.address)
        eventually(lambda: a.status()["counters"]["drops"]["spoofed"] > 0, "a to count them")
        assert heard() == 0


@pytest.mark.parametrize("old_bytes", [1472, 2000])
def test_a_relay_sends_no_neighbour_the_large_datagrams_of_an_old_image(tmp_path, old_bytes):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}) as mesh:
        a, b, c = mesh
        mesh.description["settings"]["datagram_bytes"] = old_bytes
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
        is_served = answers(a.host, a.address, c.address, size=old_bytes - 100)
        assert c.status()["counters"]["rejects"]["malformed"] == 0
        assert is_served or b.status()["counters"]["drops"]["too_big"] > 0
    if old_bytes == 1472:
        assert is_served
    else:
        with known_bug("old-image-datagram-size"):
            assert is_served
