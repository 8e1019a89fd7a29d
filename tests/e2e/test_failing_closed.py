"""An edge is held at each step of its talk with the kernel, while the host's routes change under its readings."""
import random
import select
import signal
import socket
import struct
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator
from ipaddress import ip_address, ip_network
from pathlib import Path

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, Anycast, Mesh, Router
from test_discard_routes import OF_B, Edge

pytestmark = needs_root
RTM_NEWROUTE, RTM_GETROUTE, RTA_DST, RTA_OIF = 24, 26, 1, 4


class Stepped:
    """A router that runs with stepped_netlink.c."""

    def __init__(self, router: Router, folder: Path) -> None:
        self.router, self.library, self.churns = router, folder / "stepped.so", 0
        source = Path(__file__).with_name("stepped_netlink.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, source], check=True)
        self.listener = router.host.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.bind("\0steps")
        self.listener.listen()

    def start(self) -> None:
        preloaded = f'STEPS=steps LD_PRELOAD="$LD_PRELOAD {self.library}" exec "$@"'
        with open(self.router.folder / "log", "a") as log:
            self.router.process = self.router.host.start(
                "sh", "-c", preloaded, "sh", BIN / "tallyd", "--config", self.router.config, stderr=log)

    def steps(self) -> Iterator[str]:
        """Until the router has ended. The thread that took a step is held until the next one is asked for."""
        while eventually(self.next_event, "a step") == "step":
            with self.listener.accept()[0] as self.line:
                yield self.line.recv(100).decode()

    def next_event(self) -> str | None:
        if select.select([self.listener], [], [], 0.05)[0]:
            return "step"
        return None if self.router.process.poll() is None else "end"

    def ip(self, lines: list[str]) -> None:
        (self.router.folder / "batch").write_text("".join(f"route {line}\n" for line in lines))
        self.router.host.run(f"ip -batch {self.router.folder}/batch")

    def ask_for_a_reading(self) -> None:
        self.router.host.run("ip address add 192.0.2.1 dev lo; ip address delete 192.0.2.1/32 dev lo")

    def churn(self) -> None:
        """By turns, 100 routes at the head of the IPv6 table come and go. As they go, a dump skips as many others."""
        self.churns += 1
        verbs = ["add"] * 100 if self.churns % 2 else ["delete"] * 100
        self.ip([f"{verb} blackhole 2001:2:0:{n:x}::/64" for n, verb in enumerate(verbs)] +
                ["add blackhole 2001:2:1::/64", "delete blackhole 2001:2:1::/64"])


def device_towards(kernel: socket.socket, address: str) -> int | None:
    """As `ip route get`. None if the host refuses to send there."""
    packed = ip_address(address).packed
    question = struct.pack("BB10xHH", socket.AF_INET6 if ":" in address else socket.AF_INET, 8 * len(packed),
                           4 + len(packed), RTA_DST) + packed
    kernel.send(struct.pack("IHH8x", 16 + len(question), RTM_GETROUTE, 1) + question)
    answer = kernel.recv(4096)
    if struct.unpack_from("H", answer, 4)[0] != RTM_NEWROUTE:
        return None
    at = 28
    while (attribute := struct.unpack_from("HH", answer, at))[1] != RTA_OIF:
        at += (attribute[0] + 3) & ~3
    return int(struct.unpack_from("I", answer, at + 4)[0])


def by_the_uplink(prefix: str) -> str:
    return f"{prefix} via {'fd19::2' if ':' in prefix else '198.19.0.2'}"


def draw_backups(draw: random.Random, prefixes: list[str]) -> list[str]:
    """Most prefixes get one or two routes that lose to tallyd's: for the very prefix, or for a shorter one."""
    routes = []
    for prefix in prefixes:
        for metric in draw.sample([2049, 9999, 2**31, 4_280_000_000], draw.choice([0, 1, 1, 1, 2])):
            protocol = draw.choice(["boot", "dhcp", "bird", "186"])
            routes.append(f"{by_the_uplink(prefix)} metric {metric} proto {protocol}")
        if draw.random() < 0.3:
            routes.append(f"{by_the_uplink(str(ip_network(prefix).supernet()))} metric {draw.choice([20, 9999])}")
    return routes


@pytest.mark.parametrize("seed", range(3))
def test_no_step_stop_or_crash_leaves_a_prefix_open(tmp_path: Path, seed: int) -> None:
    draw = random.Random(seed)
    prefixes = [f"10.{16 + 4 * n}.0.0/{draw.randint(16, 32)}" for n in range(8)]
    prefixes += [f"3fff:{n:x}::/{draw.choice([48, 64, 128])}" for n in range(16)]
    fallbacks = [prefixes[0], prefixes[-1]]
    with Mesh(tmp_path, {"a-b": 1}, routes=prefixes, fallback_routes=fallbacks) as mesh:
        edge, a = Edge(mesh), mesh["a"]
        mesh.keygen()
        stepped, kernel = Stepped(a, tmp_path), a.host.socket(socket.AF_NETLINK, socket.SOCK_RAW)
        stepped.ip([f"add {by_the_uplink(f'3fff:{n // 100:x}:{2 + n % 100:x}::/48')}" for n in range(1600)])
        uplink = device_towards(kernel, "198.19.0.2")

        def open_prefixes() -> list[str]:
            return [one for one in prefixes if device_towards(kernel, one.partition("/")[0]) == uplink]

        backups: list[str] = []
        for run in range(6):
            if run % 3 == 0:  # a boot, with other routes
                a.host.run("ip route flush type unreachable; ip -6 route flush type unreachable")
                assert edge.boot() == ""
                stepped.ip([f"delete {route}" for route in backups])
                backups = draw_backups(draw, prefixes)
                stepped.ip([f"add {route}" for route in backups])
            last = draw.choice([("change", draw.randint(1, 120)), ("part", draw.randint(1, 20))])
            end, taken = draw.choice([signal.SIGTERM, signal.SIGKILL]), Counter[str]()
            stepped.start()
            for step in stepped.steps():
                taken[step] += 1
                if step == "part":
                    stepped.churn()
                    stepped.ask_for_a_reading()
                if step == "change":
                    assert set(open_prefixes()) <= set(fallbacks), f"in run {run}, after {taken}"
                if (step, taken[step]) in (last, ("reading", 4)):
                    a.process.send_signal(end)
            assert a.process.returncode in (0, -end)
            assert open_prefixes() == fallbacks, f"after run {run}, which {end.name} ended at {last}"
        a.start()
        eventually(lambda: all(device_towards(kernel, one.partition("/")[0]) not in (None, uplink) for one in prefixes),
                   "every prefix to lead into the mesh")


@pytest.mark.parametrize("is_stopped", [False, True], ids=["with-gaps", "stopped"])
def test_a_reading_that_misses_backups_does_not_open_them(tmp_path: Path, is_stopped: bool) -> None:
    prefixes = [f"3fff:{n:x}::/48" for n in range(32)]
    with Mesh(tmp_path, {"a-b": 1}, routes=prefixes) as mesh:
        edge, a = Edge(mesh), mesh["a"]
        mesh.keygen()
        assert edge.boot() == ""
        stepped, readings = Stepped(a, tmp_path), 0
        stepped.ip([f"add {by_the_uplink(f'3fff:{n // 50:x}:{n % 50:x}::/48')} metric 9999" for n in range(1600)])
        stepped.start()
        for step in stepped.steps():
            readings += step == "reading"
            if step == "reading":
                stepped.ask_for_a_reading()
            if step == "part" and readings == 2:
                a.process.terminate() if is_stopped else stepped.churn()
                threading.Timer(0.2 * is_stopped, stepped.line.dup().close).start()
            if readings == 3:
                a.kill()
        assert edge.in_the_clear(*(one.partition("/")[0] for one in prefixes)) == OF_B


def test_a_start_that_fails_during_its_reading_leaves_a_backup_closed(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        edge, a = Edge(mesh), mesh["a"]
        a.host.run("; ".join(f"ip route add {by_the_uplink(one)} metric 9999" for one in edge.settings["routes"]))
        mesh.keygen()
        assert edge.boot() == ""
        (a.folder / "control.sock").mkdir()  # which is the last thing that a start makes
        stepped = Stepped(a, tmp_path)
        for _ in range(4):
            stepped.start()
            for step in stepped.steps():
                if step == "reading":  # held while the start goes on, and fails
                    threading.Timer(0.5, stepped.line.dup().close).start()
            assert a.process.returncode == 3 and edge.in_the_clear() == set()
        a.process = None


def test_a_route_that_the_first_reading_has_skipped_does_not_fall_to_a_shorter_one(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "a-c": 1}) as mesh:
        a, b, c = mesh
        mesh.keygen()
        b.start(), c.start()
        anycast, stepped = Anycast([b, c], "3fff::/20"), Stepped(a, tmp_path)
        a.host.run("ip tuntap add tally0 mode tun vnet_hdr; ip link set tally0 up")  # as the last run has left it
        stepped.ip([f"add 3fff::/20 via {c.address6} dev tally0 onlink"] +
                   [f"add 3fff:{n:x}::/32 via {b.address6} dev tally0 onlink" for n in range(2000)])
        addresses = [f"3fff:{n:x}::1" for n in range(0, 2000, 40)]
        stepped.start()
        steps, readings = stepped.steps(), 0
        while readings < 2:
            step = next(steps)
            readings += step == "reading"
            if step == "part":
                stepped.churn()
        stepped.listener.close()  # only the second reading is held
        eventually(a.status, "a to answer")
        mesh.converge()
        with a.host.socket(socket.AF_INET6, socket.SOCK_DGRAM) as out:
            out.bind((a.address6, 0))
            for address in addresses:
                out.sendto(b"for b", (address, 9000))
        a.host.run(f"ping -c 1 -i 0.1 -w 30 {c.address}")  # which follows them
        assert "c" not in {anycast.sockets[one] for one in select.select(anycast.sockets, [], [], 0)[0]}
        assert a.status()["process"]["kernel_drops"]["routes_unread"] > 0
        steps.close()
        anycast.expect(a, addresses, "b")


def test_a_crash_just_as_a_backup_is_outranked_leaves_it_closed(tmp_path: Path) -> None:
    """The next start finds the route that stood in for the discard route, and ends it."""
    with Mesh(tmp_path, {"a-b": 1}) as mesh:
        edge, a = Edge(mesh), mesh["a"]
        a.host.run("ip route add 2001:db8::/32 via fd19::2 metric 9999")
        mesh.keygen()
        assert edge.boot() == ""
        stepped = Stepped(a, tmp_path)
        stepped.start()
        for step in stepped.steps():
            if step == "change" and "metric 2048" in a.host.run("ip -6 route show dev tally0"):
                a.kill()
        assert edge.in_the_clear() == set()
        edge.start()
        assert "2047" not in a.host.run("ip -6 route")
        a.kill()
        assert edge.in_the_clear() == set()
