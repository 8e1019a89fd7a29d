"""How a router gets on with its host's kernel."""
import contextlib
import socket
import time

from known_bug import known_bug
from namespaces import eventually, needs_root
from plain_mesh import Mesh

pytestmark = needs_root


def test_ipv6_routes_come_back_although_the_kernel_has_removed_them_in_silence(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        host = mesh["a"].host
        mesh.start()

        def has_route():
            return "tally0" in host.run("ip -6 route show 2001:db8::/32")

        def switch_ipv6_off_and_on():
            # The router must see the two steps apart, and nothing tells when it has seen the first.
            host.run("for off in 1 0; do sysctl -qw net.ipv6.conf.tally0.disable_ipv6=$off; sleep $off; done")

        eventually(has_route, "the route")
        switch_ipv6_off_and_on()
        eventually(has_route, "the route to come back after the kernel has told of its removal")
        host.run("sysctl -qw net.ipv6.route.skip_notify_on_dev_down=1")

        def comes_back():
            switch_ipv6_off_and_on()
            deadline = time.monotonic() + 6
            eventually(lambda: has_route() or time.monotonic() > deadline, "the route, or the end of patience")
            return has_route()

        # Other news of the device, such as that of its start, can put the route back once.
        is_mended = all(comes_back() for _ in range(3))
        with known_bug("quiet-ipv6-routes-stay-gone"):
            assert is_mended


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
