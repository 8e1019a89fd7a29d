#!/usr/bin/python3
"""How an ingress follows a full table of 1,000,000 IPv4 and 200,000 IPv6 routes, while it forwards. Needs root.

A ping crosses the mesh every 2 ms, and its slowest answer bounds the longest pause.
"""
import argparse
import ipaddress
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "e2e"))
import programs
from bgp import Bird
from namespaces import eventually
from plain_mesh import Mesh

# Roughly as in the Internet's table.
IPV4_LENGTHS = {24: 620, 23: 105, 22: 115, 21: 55, 20: 45, 19: 25, 18: 14, 17: 8, 16: 13}
IPV6_LENGTHS = {48: 50, 47: 4, 46: 3, 44: 10, 40: 10, 36: 4, 33: 3, 32: 13, 29: 3}


def draw(count, lengths, kind, first, last):
    prefixes, dice = set(), random.Random(1)
    low, high = int(ipaddress.ip_address(first)), int(ipaddress.ip_address(last))
    while len(prefixes) < count:
        for length in dice.choices(list(lengths), list(lengths.values()), k=count - len(prefixes)):
            prefixes.add(str(kind((dice.randrange(low, high), length), strict=False)))
    return dice.sample(sorted(prefixes), count)


class Bench:
    def __init__(self, mesh, table):
        self.mesh, self.a, self.table = mesh, mesh["a"], table
        self.sample = [prefix.split("/")[0] for prefix in table[:: len(table) // 200] + table[-1:]]

    def batch(self, verb, *egresses):
        file = self.mesh.folder / "batch"
        with open(file, "w") as lines:
            for prefix in self.table:
                hops = (getattr(self.mesh[name], "address6" if ":" in prefix else "address") for name in egresses)
                print("route", verb, prefix, *(f"nexthop via {hop}" for hop in hops), file=lines)
        return lambda: self.a.host.run(f"ip -batch {file}", timeout=600)

    def has_followed(self, egresses):
        count = self.a.status()["process"]["kernel_routes"] - self.own_routes
        if count != (len(self.table) if egresses else 0):
            return False
        return set(map(self.a.egress_for, self.sample)) == set(egresses or [None])

    def step(self, name, change, *egresses):
        ping = self.a.host.start("ping", "-qi0.002", self.mesh["east"].address, stdout=subprocess.PIPE, text=True)
        began = time.monotonic()
        change()
        commanded = time.monotonic() - began
        eventually(lambda: self.has_followed(egresses), name, 300)
        took = time.monotonic() - began
        ping.send_signal(signal.SIGINT)
        summary = r"(\d+) packets.* (\d+) received.*= [\d.]+/[\d.]+/([\d.]+)"
        sent, received, slowest = re.search(summary, ping.communicate()[0], re.S).groups()
        memory = self.a.status()["process"]["max_rss_mb"]
        failures = sum(router.status()["counters"]["link_failures"] for router in self.mesh)
        row = [name, f"{commanded:.1f}", f"{took:.1f}", f"{memory:.0f}", slowest, f"{received} of {sent}", failures]
        print("|", " | ".join(map(str, row)), "|", flush=True)

    def force_resync(self):
        resyncs = lambda: self.a.status()["process"]["route_resyncs"]
        for _ in range(2):  # the second begins only when the first has ended
            before = resyncs()
            self.a.host.run("ip address add 192.0.2.9/32 dev lo; ip address delete 192.0.2.9/32 dev lo")
            eventually(lambda: resyncs() > before, "a resync")

    def run(self):
        time.sleep(1)
        self.own_routes = self.a.status()["process"]["kernel_routes"]
        self.step("`ip -batch` adds the table", self.batch("add", "east"), "east")
        self.step("it moves every route", self.batch("replace", "west"), "west")
        self.step("it gives every route two next hops", self.batch("replace", "east", "west"), "east", "west")
        self.step("the table is read again", self.force_resync, "east", "west")
        self.step("`tallyd` is killed, and its service starts it again", self.a.crash_service, "east", "west")
        self.step("`ip -batch` deletes the table", self.batch("delete"))
        Bird(self.mesh["west"], [self.a], 100).announce(*self.table)
        self.step("BIRD learns it by iBGP across the mesh", lambda: Bird(self.a, [self.mesh["west"]], 100), "west")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ipv4", type=int, default=1_000_000)
    parser.add_argument("--ipv6", type=int, default=200_000)
    options = parser.parse_args()
    table = draw(options.ipv4, IPV4_LENGTHS, ipaddress.IPv4Network, "11.0.0.0", "126.0.0.0")
    table += draw(options.ipv6, IPV6_LENGTHS, ipaddress.IPv6Network, "2400::", "2c10::")
    print(f"{programs.processor()}\n")
    print("| step | its command, s | followed after, s | peak memory, MB | slowest ping, ms | answered | link failures |")
    print("|---" * 7 + "|")
    cables = {"a-core": 1, "core-east": 1, "core-west": 1}
    with tempfile.TemporaryDirectory() as folder, Mesh(Path(folder), cables, log_level="info") as mesh:
        mesh.keygen()
        for router in mesh:
            router.start(as_service=router.name == "a")
        mesh.converge()
        Bench(mesh, table).run()


if __name__ == "__main__":
    main()
