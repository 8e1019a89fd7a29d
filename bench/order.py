#!/usr/bin/python3
"""Real TCP over a wire that loses, and what keeping its order costs another flow. Needs root.

Four plain routers in a row, a - b - c - d, with 100 Mbit/s links. A relay on b - c delays and drops datagrams, and one
on c - d only delays them. One CUBIC flow goes from a to d, while b pings c.
"""
import collections
import contextlib
import itertools
import json
import random
import re
import select
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import runs
import yaml

sys.path.append(str(runs.ROOT / "tests" / "e2e"))
import plain_mesh  # noqa: E402
from namespaces import eventually  # noqa: E402

PATHS = {"short": (1, 1), "a short link of a long path": (1, 25), "long": (25, 1)}  # ms one way, of b - c and c - d
LOSSES = [0, 0.002, 0.01]


def relay(port, target, delay_s, loss):
    wire, due = socket.socket(type=socket.SOCK_DGRAM), collections.deque()
    wire.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
    wire.bind(("", port))
    while True:
        if select.select([wire], [], [], max(0, due[0][0] - time.monotonic()) if due else None)[0]:
            datagram = wire.recv(2000)
            if random.random() >= loss:
                due.append((time.monotonic() + delay_s, datagram))
        while due and due[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):  # the cable goes before the relay does
                wire.sendto(due.popleft()[1], target)


def add_relay(router, neighbor, port, delay_ms, loss):
    config = yaml.safe_load(router.config.read_text())
    relayed = json.dumps([port, config["neighbors"][neighbor], delay_ms / 1000, loss])
    router.host.start(sys.executable, __file__, "--relay", relayed)
    config["neighbors"][neighbor] = f"127.0.0.1:{port}"
    router.config.write_text(yaml.safe_dump(config))


def measure(delays_ms, loss, seconds):
    """Mbit/s, TCP's retransmissions, and the 99th percentile of the pings in ms."""
    with tempfile.TemporaryDirectory() as folder, plain_mesh.Mesh(Path(folder), {"a-b": 1, "b-c": 1, "c-d": 1}) as mesh:
        for link in mesh.description["links"]:
            link["capacity_mbps"] = 100
        mesh.keygen()
        for port, (x, y), delay_ms, lost in zip((9001, 9002), ("bc", "cd"), delays_ms, (loss, 0)):
            add_relay(mesh[x], y, port, delay_ms, lost)
            add_relay(mesh[y], x, port, delay_ms, lost)
        for router in mesh:
            router.start()
        mesh.converge()
        a, b, c, d = mesh
        d.host.start("iperf3", "--server", "--one-off", stdout=subprocess.DEVNULL)
        eventually(lambda: d.host.run("ss -Hltn sport = 5201"), "iperf3 to listen")
        ping = b.host.start(*f"ping -i 0.01 -w {seconds} -I {b.address} {c.address}".split(), stdout=open(f"{folder}/ping", "w"))
        tcp = json.loads(a.host.run(f"iperf3 --json -C cubic -t {seconds} -B {a.address} -c {d.address}", timeout=seconds + 60))
        ping.wait()
        times = [float(ms) for ms in re.findall(r"time=([\d.]+)", Path(folder, "ping").read_text())]
    end = tcp["end"]
    return end["sum_received"]["bits_per_second"] / 1e6, end["sum_sent"]["retransmits"], statistics.quantiles(times, n=100)[98]


def cell(results):
    rates, resent, pings = zip(*(result.result() for result in results))
    spread = f"{statistics.median(rates):.0f} ({min(rates):.0f} to {max(rates):.0f})"
    return f"{spread}; {statistics.median(resent):.0f}; {statistics.median(pings):.0f}"


def main():
    parser = runs.arguments(__doc__)
    parser.set_defaults(jobs=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        begun = collections.defaultdict(list)
        for _, path, loss in itertools.product(range(args.repeats), PATHS, LOSSES):
            begun[path, loss].append(pool.submit(measure, PATHS[path], loss, args.seconds))
    rows = [[path, *(cell(begun[path, loss]) for loss in LOSSES)] for path in PATHS]
    print(
        f"# TCP over a wire that loses\n\nFrom `bench/order.py`. Each cell is of {args.repeats} runs of {args.seconds} s: Mbit/s as median and "
        "range; segments that TCP sent again; and\nthe 99th percentile, in ms, of another flow's round trip over the link that loses.\n\n"
        + runs.table(["path", *(f"{loss:.1%} lost" for loss in LOSSES)], rows))


if __name__ == "__main__":
    if sys.argv[1:2] == ["--relay"]:
        port, target, delay_s, loss = json.loads(sys.argv[2])
        relay(port, (target.rpartition(":")[0], int(target.rpartition(":")[2])), delay_s, loss)
    main()
