"""Which of its host's devices a router takes for wires, and keeps the mesh's packets off."""
import socket
from ipaddress import ip_address

import pytest
from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh
from test_egress_host import ETH_P_IP, ETH_P_IPV6, customer_of, ping, send_through, settle, tally, udp

pytestmark = needs_root


def test_a_customers_subnet_that_surrounds_a_wires_does_not_make_it_one(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1")
        customer_of(mesh, a, "10.1.7")
        a.host.run("ip address add 198.18.0.1/16 dev c10.1.7")
        mesh.start()
        assert "c10.1.7" not in a.host.run("nft list ruleset") and "to-b" in a.host.run("nft list ruleset")


def test_nor_does_it_when_the_wire_loses_its_address_or_after_a_restart_then(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        customer_of(mesh, a, "10.1.7")
        a.host.run("ip address add 198.18.0.1/16 dev c10.1.7")
        mesh.start()
        a.host.run("ip address flush to-b")
        mesh.link("a", "c", 1)  # whose rule shows that the firewall has looked again
        mesh.keygen()
        assert a.ask("reload") == {}
        eventually(lambda: "to-c" in a.host.run("nft list ruleset"), "the new wire's rule")
        assert "c10.1.7" not in a.host.run("nft list ruleset")
        a.kill()
        a.start()
        assert "c10.1.7" not in a.host.run("nft list ruleset") and "to-b" in a.host.run("nft list ruleset")


def test_nor_does_it_when_the_wire_has_yet_to_get_its_address(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        a, _, c = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1")
        arrived = tally(customer_of(mesh, a, "10.1.7"), "prerouting", "udp dport 4784")
        a.host.run("ip address add 198.18.0.1/16 dev c10.1.7; ip address flush to-b")
        mesh.keygen()
        a.start()
        c.start()
        settle(a, c)
        eventually(lambda: "c10.1.7" not in a.host.run("nft list ruleset"), "the firewall's next look")
        send_through(a, c, udp(c.address, "10.1.7.2"))
        assert arrived() > 0


def test_nor_does_it_when_the_customers_gateway_has_proxy_arp(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        gateway = customer_of(mesh, a, "10.1.7")
        gateway.run("ip link add name out up type veth peer name out2; ip link set dev out2 up")
        gateway.run("ip route add 198.18.0.0/16 dev out")
        gateway.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.to-router.proxy_arp=1")
        a.host.run("ip address add 198.18.0.1/16 dev c10.1.7")
        mesh.start()
        a.host.run("ip address flush to-b")
        eventually(lambda: "198.18.1.2" in a.host.run("ip neighbour show dev c10.1.7 nud reachable"), "an answer")
        a.kill()
        a.start()
        rules = a.host.run("nft list ruleset")
    assert "c10.1.7" not in rules


def test_a_wire_stays_guarded_when_its_neighbour_stops_answering(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        mesh.start()
        eventually(lambda: (a.state / "wires").read_text().endswith("to-b\n"), "the answer to be remembered")
        b.host.run("ip address flush to-a")
        a.host.run("ip neighbour flush all")
        eventually(lambda: "198.18.1.2" in a.host.run("ip neighbour show nud incomplete nud failed"), "ARP to fail")
        a.kill()
        a.start()
        assert "to-b" in a.host.run("nft list ruleset")


@pytest.mark.parametrize("arp", ["on", "off"])
def test_a_wire_that_moves_to_a_device_with_a_wider_subnet_is_still_guarded(tmp_path, arp):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1")
        mesh.start()
        eventually(lambda: (a.state / "wires").read_text(), "the wire to be remembered")
        a.kill()
        a.host.run("ip link delete to-b")
        a.host.cable("moved", ["198.18.1.1/23"], b.host, "moved", ["198.18.1.2/23"])
        for host in (a.host, b.host) if arp == "off" else ():  # as on a tunnel
            host.run("ip link set moved arp off address 02:00:00:00:00:01")
        a.host.run("ip route add 192.0.2.0/24 via 198.18.1.2")
        a.start()
        settle(a, b)
        if arp == "on":
            eventually(lambda: "moved" in a.host.run("nft list ruleset"), "the firewall's next look")
        leaked = tally(a.host, "postrouting", "oifname moved udp dport 4784")
        send_through(a, b, udp(b.address, "192.0.2.9"))
        assert leaked() == 0


def test_the_operator_says_which_devices_are_wires_and_the_check_says_when_one_is_missing(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1; ip route add 192.0.2.0/24 via 198.18.1.2")
        b.host.run("ip address add 192.0.2.1 dev lo")
        mesh.description["links"][0]["addresses"][1] = "192.0.2.1"

        def reload_and_check(status=0, **settings):
            mesh.entry("a")["settings"] = settings
            mesh.keygen()
            assert a.ask("reload") == {}
            return a.host.run(f"{BIN}/tallyd --check --config {a.config} && s=0 || s=$?; test $s = {status}")

        mesh.start()
        assert "b is on no subnet of this host" in reload_and_check(status=2)
        assert "no such device" in reload_and_check(underlay_devices=["to-bb"])
        assert "firewall" not in reload_and_check(underlay_devices=["to-b"])
        eventually(lambda: '"to-b"' in a.host.run("nft list ruleset"), "the rule")
        leaked = tally(a.host, "postrouting", "oifname to-b udp dport 4784")
        send_through(a, b, udp(b.address, "192.0.2.9"))
        assert leaked() == 0
        assert "firewall" not in reload_and_check(underlay_devices=[])
        own_rules = "nft list ruleset | sed -n '/^table inet tallymesh/,/^}/p' | grep ."
        eventually(lambda: "to-b" not in a.host.run(own_rules), "the rule to go")
        send_through(a, b, udp(b.address, "192.0.2.9"))
        assert leaked() > 0


def test_the_way_to_a_neighbour_behind_a_gateway_is_guarded_without_being_named(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1; ip route add 192.0.2.0/24 via 198.18.1.2")
        b.host.run("ip address add 192.0.2.1 dev lo")
        mesh.description["links"][0]["addresses"][1] = "192.0.2.1"
        mesh.start()
        leaked = tally(a.host, "postrouting", "oifname to-b udp dport 4784")
        send_through(a, b, udp(b.address, "192.0.2.9"))
        assert leaked() == 0


@pytest.mark.parametrize("device", ["tally0", "to-b"])
def test_a_device_that_is_renamed_stays_guarded(tmp_path, device):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        mesh.entry("a")["settings"] = {"underlay_devices": ["to-b"]}
        mesh.start()
        a.host.run(f"ip link set {device} down; ip link set {device} name other; ip link set other up")
        a.host.run("sysctl -qw net.ipv4.ip_forward=1; ip route add 192.0.2.0/24 via 198.18.1.2")
        a.host.run(f"ip route add {b.address} dev {'other' if device == 'tally0' else 'tally0'}")
        leaked = tally(a.host, "postrouting", "udp dport 4784")
        send_through(a, b, udp(b.address, "192.0.2.9"))
        assert leaked() == 0
        eventually(lambda: a.host.run("ip route show 10.0.0.0/8"), "the router's own route")


@pytest.mark.parametrize(
    "first, new, target", [("11.0.0.0", "12.0.0.1", "10.1.7.2"), ("2a00::", "3fff::1", "2001:db8:1:7::2")]
)
def test_any_number_of_sources_beyond_a_wire_reach_a_customer_and_none_is_answered_there(tmp_path, first, new, target):
    is_ipv6 = ":" in first
    with Mesh(tmp_path, {"a-b": 1}, over_ipv6=["a-b"] * is_ipv6) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1")
        a.host.run("sysctl -qw net.ipv4.conf.{all,default}.rp_filter=0")
        customer = customer_of(mesh, a, "10.1.7")
        customer.run("ip address add 2001:db8:1:7::2/64 dev to-router; ip route add default via 2001:db8:1:7::1")
        a.host.run("ip address add 2001:db8:1:7::1/64 dev c10.1.7")
        a.host.run(f"ip route add default via {mesh.entry('b')['address']}")
        mesh.start()
        taken = tally(a.host, "prerouting", "udp dport 4784")
        sources = (str(ip_address(first) + number) for number in range(1 << 24))
        with b.host.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as inlet:

            def send_more():
                for _, source in zip(range(2000), sources):
                    inlet.sendto(udp(source, target), ("tally0", ETH_P_IPV6 if is_ipv6 else ETH_P_IP))
                return taken() > 66_000

            eventually(send_more, "more sources than are noted singly", 60)
        arrived = tally(customer, "input", "icmp type echo-request counter name seen; icmpv6 type echo-request")
        answers = tally(a.host, "postrouting", f"{'ip6' if is_ipv6 else 'ip'} daddr {new}")
        send_through(a, b, ping(new, target))
        assert arrived() > 0 and answers() == 0


def test_a_wire_that_customers_share_is_guarded(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}, underlay_devices=[]) as mesh:
        a, b = mesh
        a.host.run("sysctl -qw net.ipv4.ip_forward=1; ip route add 192.0.2.0/24 via 198.18.1.2")
        mesh.start()
        leaked = tally(a.host, "postrouting", "oifname to-b udp dport 4784")
        send_through(a, b, udp(b.address, "192.0.2.9"))
        count = leaked()
    with known_bug("underlay-flood"):
        assert count == 0


def test_proxy_arp_does_not_pass_for_a_wire_that_has_never_had_its_address(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a = mesh["a"]
        customer_of(mesh, a, "10.1.7").run("ip address add 198.18.1.2 dev lo")  # so it answers in b's name
        a.host.run("ip address add 198.18.0.1/16 dev c10.1.7; ip address flush to-b; ping -c 1 -w 30 198.18.1.2")
        mesh.keygen()
        a.start()
        rules = a.host.run("nft list ruleset")
    assert "c10.1.7" not in rules
