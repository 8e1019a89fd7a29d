"""Real TCP leaves a plain router whose firewall drops some of its datagrams, although repair makes every one good.

    a - dropper - z      the cheaper way
    a -  clean  - z
"""
import json
import subprocess
import time

import pytest
from namespaces import eventually, needs_root
from plain_mesh import Mesh

pytestmark = [needs_root, pytest.mark.alone]
LINKS = {"a-dropper": 1, "dropper-z": 1, "a-clean": 2, "clean-z": 2}
MBPS = 100


def bytes_received(router):
    """By the busiest of its TCP connections."""
    words = router.host.run("ss -Htin").split()
    return max((int(word.partition(":")[2]) for word in words if word.startswith("bytes_received:")), default=0)


def receive(router, megabytes):
    goal = bytes_received(router) + megabytes * 1e6
    eventually(lambda: bytes_received(router) >= goal, f"{megabytes} MB more")


def tcp_counter(router, name):
    return json.loads(router.host.run("nstat -ajsz"))["kernel"][name]


@pytest.mark.parametrize("percent", [20, 2])
def test_tcp_leaves_a_router_that_drops_datagrams(tmp_path, percent):
    with Mesh(tmp_path, LINKS) as mesh:
        for link in mesh.description["links"]:
            link["capacity_mbps"] = MBPS
        mesh.start()
        a, dropper, z = mesh["a"], mesh["dropper"], mesh["z"]
        z.host.start("iperf3", "--server", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        eventually(lambda: z.host.run("ss -Hltn sport = 5201"), "iperf3 to listen")
        # Under the capacity, so that no queue drops a packet, and TCP has only the dropper to feel.
        options = f"--congestion cubic --fq-rate {0.8 * MBPS}M --time 600 --bind {a.address} --client {z.address}"
        client = a.host.start("iperf3", *options.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        receive(z, 10)
        assert "dropper" in a.route_to(z)

        began = time.monotonic()
        rule = f"meta l4proto udp numgen random mod 100 < {percent} drop"
        dropper.host.run(f"nft 'table ip fault {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'")
        eventually(lambda: "clean" in a.route_to(z) and a.excluded(), "a verdict, and TCP to leave", 60)
        print(f"TCP left after {time.monotonic() - began:.1f} s")

        forwarded = int(dropper.status()["counters"]["packets_forwarded"])
        receive(z, 20)
        assert client.poll() is None
        assert int(dropper.status()["counters"]["packets_forwarded"]) - forwarded < 0.6 * 20e6 / 1400, "but for the ACKs"
        for router in mesh:
            assert eventually(router.excluded, "the verdict to spread")
            assert all(e["verdict"] == "lossy" and "dropper" in e["routers"] for e in router.events("excluded"))
            assert router.events("link_down") == []
