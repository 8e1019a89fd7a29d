#!/usr/bin/python3
"""Real TCP flows over two paths of 100 Mbit/s between plain routers: how much they carry, and whether in order. Needs root."""
import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "e2e"))
from namespaces import eventually
from plain_mesh import Mesh
from tcp import attach_host

FAR_HOST = "10.3.1.2"


def measure(options, second_cost):
    links = {"a-b": 1, "b-c": 1, "a-d": second_cost, "d-c": second_cost}
    with tempfile.TemporaryDirectory() as folder, Mesh(Path(folder), links, log_level="info") as mesh:
        left, right = attach_host(mesh, "a", 1), attach_host(mesh, "c", 3)
        for router in mesh:
            router.host.run("sysctl -qw net.ipv4.ip_forward=1")
        for link in mesh.description["links"]:
            link["capacity_mbps"] = 100
        mesh.start()
        right.start("iperf3", "--server", "--one-off", stdout=subprocess.DEVNULL)
        eventually(lambda: right.run("ss -Hltn sport = 5201"), "iperf3 to listen")
        flags = f"-t {options.seconds} -P {options.flows} -C {options.congestion}"
        result = json.loads(left.run(f"iperf3 --json -c {FAR_HOST} {flags}", timeout=options.seconds + 30))
        counters = json.loads(left.run("nstat -ajsz"))["kernel"]
        reorderings = sum(counters[f"TcpExtTCP{kind}Reorder"] for kind in ("SACK", "TS", "Reno"))
        moves = sum(len(router.events("moved")) for router in mesh)
        return f"{result['end']['sum_received']['bits_per_second'] / 1e6:.0f} | {moves} | {reorderings}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--flows", type=int, default=16)
    parser.add_argument("--congestion", default="cubic")
    options = parser.parse_args()
    print("| the second path is | Mbit/s | moves | reorderings that TCP saw |\n|---|---|---|---|")
    for name, cost in (("as cheap", 1), ("dearer", 2)):
        for _ in range(options.rounds):
            print(f"| {name} | {measure(options, cost)} |", flush=True)


if __name__ == "__main__":
    main()
