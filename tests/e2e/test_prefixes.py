"""Certified prefixes: on two routers, on one that is gone, and in great numbers."""
import signal
import subprocess

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Anycast, Mesh, Stream

pytestmark = needs_root
SHARED = {"10.99.0.0/16": "10.99.0.9", "2001:db8:99::/48": "2001:db8:99::9"}


def many_prefixes(count, first=0):
    return [f"{20 + n // 65536}.{n // 256 % 256}.{n % 256}.0/24" for n in range(first, first + count)]


def test_a_prefix_on_two_routers_goes_to_the_nearer_and_fails_over(tmp_path):
    with Mesh(tmp_path, {"a-far": 5, "a-near": 1}) as mesh:
        for name in ("far", "near"):
            mesh.entry(name)["prefixes"] += SHARED
        anycast = Anycast([mesh["far"], mesh["near"]], *SHARED)
        mesh.start()
        for leave, come_back in (
            (lambda: mesh["near"].ask("drain"), lambda: mesh["near"].ask("drain", drained=False)),
            (mesh["near"].kill, mesh["near"].start),
        ):
            anycast.expect(mesh["a"], SHARED.values(), "near")
            leave()
            anycast.expect(mesh["a"], SHARED.values(), "far")
            come_back()
        anycast.expect(mesh["a"], SHARED.values(), "near")


def test_a_removed_router_gives_up_its_prefixes(tmp_path):
    with Mesh(tmp_path, {"a-old": 1, "a-heir": 1}) as mesh:
        mesh.start()
        same, within = mesh["old"].address6, mesh["old"].address
        anycast = Anycast([mesh["old"], mesh["heir"]], *mesh["old"].prefixes)
        anycast.expect(mesh["a"], [same, within], "old")
        mesh["old"].kill()
        mesh.description["routers"].remove(mesh.entry("old"))
        del mesh.description["links"][0]
        mesh.entry("heir")["prefixes"] += ["10.2.0.0/15", "2001:db8:2::/48"]
        mesh.keygen()
        assert mesh["a"].ask("reload") == mesh["heir"].ask("reload") == {}
        anycast.expect(mesh["a"], [same, within], "heir")


def test_too_many_prefixes_for_a_certificate_are_refused_by_name(tmp_path, capfd):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        mesh.entry("b")["prefixes"] = many_prefixes(100_000)
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            mesh.keygen()
        assert refusal.value.returncode == 2 and "with 100000 prefixes the certificate" in capfd.readouterr().err


@pytest.mark.alone
def test_a_reload_of_50000_routes_and_a_full_certificate_does_not_stop_forwarding(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        mesh.entry("a")["settings"] = {"routes": ["10.0.0.0/8", *many_prefixes(50_000)]}
        mesh.start()
        mesh.entry("a")["settings"] = {"routes": ["10.0.0.0/8", *many_prefixes(50_000, first=25_000)]}
        mesh.entry("b")["prefixes"] += many_prefixes(7_000, first=60_000)
        mesh.keygen()
        with Stream(a, b) as stream:
            for router in mesh:
                router.process.send_signal(signal.SIGHUP)
            eventually(lambda: a.events("reloaded") and b.events("reloaded"), "both reloads", 60)
            eventually(lambda: a.egress_for("21.0.0.1") == "b", "the new certificate")
            stream.flows()
        stream.assert_nothing_lost()
        assert a.host.run("ip route show dev tally0 | wc -l") == "50001\n"
        assert [event for router in mesh for event in router.events("link_down", "stalled", "alarm")] == []
