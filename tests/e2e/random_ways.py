"""A map of plain routers that a seed draws, and flows across it whose loss and order are judged."""
import random
import socket
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any

from namespaces import eventually
from plain_mesh import ROOT, Mesh, Router

CABLE = ROOT / "testbed/promises/promises/cable.py"
SO_RCVBUFFORCE = 33


class RandomWays(Mesh):
    """Three ways from a to z. Two are equal, and have nine or ten routers. The third is short, and dearer.
    Each has one long cable, and each of the two a link of two circuits."""

    def __init__(self, folder: Path, dice: random.Random) -> None:
        super().__init__(folder, {}, log_level="info")
        self.bundles: list[tuple[str, str]] = []
        transit = dice.choice([7, 8])
        self.ways = [["a", *(f"{way}{n}" for n in range(transit)), "z"] for way in "pq"] + [["a", "r0", "z"]]
        for way, delay_ms in zip(self.ways, dice.sample([2, 15, 40], 3)):
            hops = list(zip(way, way[1:]))
            long, bundle = dice.sample(hops, 2)
            for hop in hops:
                self.join(*hop, cost=2 if len(hops) > 2 else 30)
            self.lengthen(*long, delay_ms)
            if len(hops) > 2:
                self.add_circuit(*bundle)

    def join(self, a: str, b: str, cost: int) -> None:
        self.link(a, b, cost)
        self.terms(a, b)["capacity_mbps"] = 1000

    def terms(self, a: str, b: str) -> dict[str, Any]:
        return next(link for link in self.description["links"] if link["ends"] == [a, b])

    def lengthen(self, a: str, b: str, delay_ms: int) -> None:
        self[a].host.run(f"ip link delete to-{b}")
        command = [sys.executable, "-B", CABLE, str(delay_ms), f"to-{b}", f"to-{a}"]
        cable = self[a].host.start(*command, stdout=subprocess.PIPE)
        assert cable.stdout.readline()
        self[a].host.run(f"ip link set to-{a} netns {self[b].host.holder.pid}")
        for near, far, address in zip((a, b), (b, a), self.terms(a, b)["addresses"]):
            self[near].host.run(f"ip address add {address}/24 dev to-{far}; ip link set to-{far} up")

    def add_circuit(self, a: str, b: str) -> None:
        self.bundles.append((a, b))
        second = [f"198.19.{len(self.bundles)}.{end}" for end in (1, 2)]
        self[a].host.cable("second", [f"{second[0]}/24"], self[b].host, "second", [f"{second[1]}/24"])
        terms = self.terms(a, b)
        mbps = terms.pop("capacity_mbps") // 2
        terms["circuits"] = [{"addresses": pair, "capacity_mbps": mbps} for pair in (terms.pop("addresses"), second)]


class Flows:
    """Numbered datagrams of several flows and sizes, about 1,600 a second, while the `with` block runs."""

    SIZES = [30, 1372, 200, 700] * 6  # the largest fills the customers' MTU

    def __init__(self, source: Router, destination: Router) -> None:
        self.into = destination.host.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.into.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.into.bind((destination.address, 9000))
        self.into.setblocking(False)
        self.outs = [source.host.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in self.SIZES]
        for flow, out in enumerate(self.outs):
            out.bind((source.address, 10000 + flow))
        self.sent = 0
        self.arrived: list[int] = []
        self.done = threading.Event()
        self.thread = threading.Thread(target=self.send, daemon=True)

    def __enter__(self) -> "Flows":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.done.set()
        self.thread.join()

    def payload(self, number: int) -> bytes:
        return (b"%10d" % number * 140)[:self.SIZES[number % len(self.SIZES)]]

    def send(self) -> None:
        while not self.done.wait(0.001):
            for _ in range(2):
                self.outs[self.sent % len(self.outs)].sendto(self.payload(self.sent), self.into.getsockname())
                self.sent += 1
            try:
                while packet := self.into.recv(2000):
                    self.arrived.append(int(packet[:10]) if packet == self.payload(int(packet[:10])) else -1)
            except BlockingIOError:
                pass

    def run_on(self, packets: int) -> None:
        goal = self.sent + packets
        eventually(lambda: self.sent >= goal, "the flows to be sent", 120)

    def harm(self) -> dict[str, int]:
        """To all that has been sent so far. It has had the time of 800 more packets to arrive."""
        sent = self.sent
        self.run_on(800)
        arrived = [number for number in self.arrived[:] if number < sent]
        highest, reordered = [-1] * len(self.SIZES), 0
        for number in arrived:
            reordered += number < highest[number % len(highest)]
            highest[number % len(highest)] = max(number, highest[number % len(highest)])
        found = {"lost": len(set(range(sent)) - set(arrived)), "doubled": len(arrived) - len(set(arrived)),
                 "damaged": arrived.count(-1), "reordered": reordered}
        return {kind: count for kind, count in found.items() if count}
