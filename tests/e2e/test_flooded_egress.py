"""An egress whose host cannot take all that its links bring."""
import subprocess

from namespaces import eventually, needs_root
from plain_mesh import Mesh, Stream

pytestmark = needs_root

FLOOD = """
import socket, sys, time
out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
out.bind((sys.argv[1], 0))
began = time.monotonic()
for burst in range(1200):
    for _ in range(200):
        out.sendto(b"flood", (sys.argv[2], 9))
    time.sleep(max(0, began + burst / 100 - time.monotonic()))
"""


def slow_the_host(egress):
    # The flood's 20,000 packets a second pass a firewall that is too long for that, on any processor.
    egress.host.run("nft 'add table ip slow; add chain ip slow long'")
    egress.host.lengthen("ip slow long", 30000)
    egress.host.run("nft 'add rule ip slow long drop; add chain ip slow in { type filter hook input priority 0; };"
                    " add rule ip slow in udp dport 9 jump long'")


def test_a_flood_costs_its_own_packets_and_no_link(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-z": 1}) as mesh:
        a, _, z = mesh
        slow_the_host(z)
        mesh.start()
        with Stream(a, z) as thin:
            flood = a.host.start("/usr/bin/python3", "-c", FLOOD, a.address, z.address, stdout=subprocess.DEVNULL)
            assert flood.wait(60) == 0
            thin.flows()
        assert [event for router in mesh for event in router.events("link_down")] == []
        assert {event["verdict"] for router in mesh for event in router.events("excluded")} <= {"congested"}
        assert z.status()["process"]["kernel_drops"]["egress_drop"] > 0
        eventually(lambda: len(thin.collect()) > 0.9 * thin.sent, "nine tenths of the thin flow", 5)
