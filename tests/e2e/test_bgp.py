"""A BGP-free core:  a - core - east, core - west. The edges speak iBGP; no certificate holds what they learn."""
import subprocess

import pytest
from bgp import Bird, Frr
from namespaces import eventually, needs_root
from plain_mesh import Anycast, Mesh

LEARNED = {"203.0.113.0/24": "203.0.113.9", "3fff::/32": "3fff::9"}


@needs_root
@pytest.mark.parametrize("Speaker", [Frr, Bird])
def test_traffic_follows_bgp_through_withdrawal_failover_and_a_restart(tmp_path, Speaker):
    with Mesh(tmp_path, {"a-core": 1, "core-east": 1, "core-west": 1}) as mesh:
        a, core, east, west = mesh
        anycast = Anycast([east, west], *LEARNED)
        mesh.start()
        ingress, preferred, backup = Speaker(a, [east, west], 100), Speaker(east, [a], 200), Speaker(west, [a], 100)

        def expect(name):
            anycast.expect(a, LEARNED.values(), name)

        backup.announce(*LEARNED)
        expect("west")
        preferred.announce(*LEARNED)
        expect("east")
        assert all(prefix not in core.host.run("ip route; ip -6 route") for prefix in LEARNED)

        preferred.withdraw(*LEARNED)
        expect("west")
        preferred.announce(*LEARNED)
        expect("east")

        east.kill()
        expect("west")
        east.start()
        expect("east")

        a.kill()  # its device goes, and with it the kernel's routes
        a.start()
        expect("east")

        preferred.withdraw(*LEARNED)
        backup.withdraw(*LEARNED)
        eventually(lambda: not any(map(a.egress_for, LEARNED.values())), "the routes to go")
        assert ingress and [e for router in mesh for e in router.events("excluded") if e["verdict"] != "unstable"] == []


@needs_root
@pytest.mark.parametrize("Speaker", [Frr, Bird])
def test_the_service_keeps_its_device_and_every_route_through_a_crash_but_not_through_a_stop(tmp_path, Speaker):
    with Mesh(tmp_path, {"a-east": 1}) as mesh:
        a, east = mesh
        anycast = Anycast([east], *LEARNED)
        mesh.keygen()
        a.start(as_service=True)
        east.start()
        ingress, egress = Speaker(a, [east], 100), Speaker(east, [a], 100)
        egress.announce(*LEARNED)
        anycast.expect(a, LEARNED.values(), "east")

        changes = a.host.start("ip", "monitor", "route", stdout=subprocess.PIPE, text=True)
        a.host.run("until ss -f netlink -p | grep -q ':ip/'; do sleep 0.02; done")
        a.crash_service()
        anycast.expect(a, LEARNED.values(), "east")
        a.host.run("ip route add 192.0.2.0/24 dev lo")
        assert ingress and changes.stdout.readline().startswith("192.0.2.0/24")  # nothing changed before it

        a.kill()
        eventually(lambda: "tally0" not in a.host.run("ip link"), "the device to go")
