"""How a router gets on with its host's kernel."""
import contextlib
import socket

from namespaces import eventually, needs_root
from plain_mesh import Mesh

pytestmark = needs_root


def test_a_transparent_proxy_at_an_egress_gets_connections_from_the_mesh(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        a, b = mesh
        b.host.run("""
            ip link add lan type veth peer name customer; ip link set lan up; ip link set customer up
            ip address add 10.2.7.1/24 dev lan
            ip rule add fwmark 7 lookup 100; ip route add local default dev lo table 100
            nft 'add table ip proxy; add chain ip proxy marks { type filter hook prerouting priority mangle; }'
            nft add rule ip proxy marks ip daddr 10.2.7.2 tcp dport 8080 meta mark set 7""")
        mesh.start()

        def connects(address):
            with a.host.socket(socket.AF_INET, socket.SOCK_STREAM) as client, contextlib.suppress(TimeoutError):
                client.settimeout(2)
                client.bind((a.address, 0))
                client.connect((address, 8080))
                return True
            return False

        def is_taken_for_a_broadcast():
            rules = [line for line in b.host.run("nft list ruleset").splitlines() if "broadcast or multicast" in line]
            return any("counter packets 0 " not in rule for rule in rules)

        with b.host.socket(socket.AF_INET, socket.SOCK_STREAM) as proxy:
            proxy.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
            proxy.bind(("0.0.0.0", 8080))
            proxy.listen()
            eventually(lambda: connects(b.address), "a connection to the host's own address")
            outcome = eventually(lambda: "connected" if connects("10.2.7.2")
                                 else is_taken_for_a_broadcast(), "the connection, or its refusal")
        assert outcome == "connected"
