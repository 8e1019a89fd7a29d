#!/usr/bin/python3
"""Puts FRR's OSPF with BFD beside Tallymesh. Needs root.

One stream crosses west - near - east, with a dearer way round by far. Then `near` crashes, drops 2% of what it
forwards, or drops all of it while it keeps its hellos. The figure is the number of the stream's packets lost.
"""
import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ospf import Network, wait_until

BIN = Path(os.environ.get("TALLYMESH_BIN", Path(__file__).parents[1] / "build" / "bin"))
LINKS = [("west", "near", 10), ("near", "east", 10), ("west", "far", 20), ("far", "east", 20)]
ROUTERS = ["west", "near", "far", "east"]
PPS, SIZE, BEFORE_S = 1000, 400, 3
SINK = ("10.0.200.2", 9000)
LYING = {"routers": ["near"], "action": "drop", "cover": "lie"}

# For each fault: how long it is watched, the nftables hooks and rule that inflict it on FRR, and the scenario's event.
FAULTS = {
    "crash": (5, ["prerouting", "output"], "drop", {"crash": ["near"]}),
    "drops 2%": (60, ["forward"], "numgen random mod 100 < 2 drop", {"attack": LYING | {"rate": 0.02}}),
    "drops all transit, keeps its hellos": (60, ["forward"], "drop", {"attack": LYING | {"rate": 1}}),
}


def send(seconds):
    wire, start = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
    print("sending", flush=True)
    for number in range(PPS * seconds):
        time.sleep(max(0, start + number / PPS - time.monotonic()))
        wire.sendto(number.to_bytes(4, "big").ljust(SIZE - 28), SINK)


def receive(seconds):
    """Prints how many packets of each second are missing."""
    wire, arrived, deadline = socket.socket(type=socket.SOCK_DGRAM), set(), time.monotonic() + seconds + 4
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    wire.bind(SINK)
    wire.settimeout(0.2)
    print("listening", flush=True)
    while time.monotonic() < deadline:
        try:
            arrived.add(int.from_bytes(wire.recv(SIZE)[:4], "big"))
        except TimeoutError:
            pass
    print(json.dumps([len(set(range(PPS * second, PPS * (second + 1))) - arrived) for second in range(seconds)]))


def build_frr(network, bfd_ms):
    nodes = {name: network.node(name) for name in [*ROUTERS, "source", "sink"]}
    for subnet, (a, b, cost) in enumerate(LINKS):
        network.cable(nodes[a], b, nodes[b], a)
        settings = f"cost {cost}", "network point-to-point", "hello-interval 1", "bfd", "bfd profile mesh"
        nodes[a].attach(b, f"10.0.{subnet}.1/24", *settings)
        nodes[b].attach(a, f"10.0.{subnet}.2/24", *settings)
    for subnet, router, host in (100, "west", "source"), (200, "east", "sink"):
        network.cable(nodes[router], host, nodes[host], router)
        nodes[router].attach(host, f"10.0.{subnet}.1/24", "passive")
        nodes[host].attach(router, f"10.0.{subnet}.2/24")
        nodes[host].run(f"ip route add default via 10.0.{subnet}.1")
    for number, name in enumerate(ROUTERS, 1):
        nodes[name].start_frr(f"10.255.0.{number}", bfd_ms)
    wait_until(lambda: "dev near" in nodes["west"].run("ip route show 10.0.200.0/24"))
    wait_until(lambda: "dev east" in nodes["far"].run("ip route show 10.0.200.0/24"))
    wait_until(lambda: all(nodes[name].show("bfd peers").count("Status: up") == 2 for name in ROUTERS))
    time.sleep(10)  # OSPF holds back advertisements and path searches that follow closely on those of its start
    return nodes


def lost_by_frr(fault, bfd_ms):
    watched_s, hooks, rule, _ = FAULTS[fault]
    seconds = BEFORE_S + watched_s
    with Network() as network:
        nodes = build_frr(network, bfd_ms)
        sink = nodes["sink"].spawn(sys.executable, __file__, "--receive", seconds, stdout=subprocess.PIPE)
        sink.stdout.readline()
        nodes["source"].spawn(sys.executable, __file__, "--send", seconds, stdout=subprocess.PIPE).stdout.readline()
        time.sleep(BEFORE_S)
        chains = " ".join(f"chain on_{hook} {{ type filter hook {hook} priority 0; {rule}; }};" for hook in hooks)
        nodes["near"].run("nft", f"table ip fault {{ {chains} }}")
        return json.load(sink.stdout)


def lost_by_tallymesh(fault, seed, dead_time_ms=250):
    watched_s, _, _, event = FAULTS[fault]
    stream = {"name": "acme", "customer": "acme", "from": "west", "to": "east", "pps": PPS, "size": SIZE}
    scenario = {
        "name": "beside-frr",
        "seed": seed,
        "duration_s": BEFORE_S + watched_s,
        "topology": {
            "routers": [{"name": name} for name in ROUTERS],
            "links": [{"ends": [a, b], "cost": cost, "delay_ms": 0} for a, b, cost in LINKS],
        },
        "protocol": {"k": 1, "max_compromised": 1, "dead_time_ms": dead_time_ms},
        "traffic": {"pps_per_router": 0, "streams": [stream]},
        "events": [{"at_s": BEFORE_S} | event],
    }
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "scenario.yaml"), Path(folder, "run")
        file.write_text(json.dumps(scenario))
        subprocess.run([BIN / "tally", "lab", "run", file, "--out", out], check=True, stdout=subprocess.DEVNULL)
        rows = sorted(map(json.loads, (out / "streams.jsonl").read_text().splitlines()), key=lambda row: row["t"])
        return [row["sent"] - row["delivered"] for row in rows]


def summary(runs):
    totals = sorted(sum(lost) for lost in runs)
    spread = f"{totals[0]:,} / {totals[len(totals) // 2]:,} / {totals[-1]:,}"
    unended = sum(any(lost[-2:]) for lost in runs)
    return spread + (f", still losing at the end in {unended} of {len(runs)}" if unended else "")


def compare(repeats):
    systems = {
        "FRR, default BFD (3 x 300 ms)": lambda fault, _: lost_by_frr(fault, bfd_ms=300),
        "FRR, BFD at 3 x 50 ms": lambda fault, _: lost_by_frr(fault, bfd_ms=50),
        "Tallymesh": lost_by_tallymesh,
        "Tallymesh, `dead_time_ms: 100`": lambda fault, seed: lost_by_tallymesh(fault, seed, dead_time_ms=100),
    }
    print("| fault | watched for |", " | ".join(systems), "|\n" + "|---" * (2 + len(systems)) + "|")
    for fault, (watched_s, *_) in FAULTS.items():
        with ThreadPoolExecutor(repeats * len(systems)) as pool:
            cells = [pool.map(system, [fault] * repeats, range(1, repeats + 1)) for system in systems.values()]
            print(f"| {fault} | {watched_s} s |", " | ".join(summary(list(runs)) for runs in cells), "|", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=5, help="runs for each cell, side by side (default 5)")
    parser.add_argument("--send", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--receive", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.send:
        send(options.send)
    elif options.receive:
        receive(options.receive)
    elif os.geteuid() != 0:
        parser.error("network namespaces need root; run this with sudo")
    else:
        compare(options.repeats)
