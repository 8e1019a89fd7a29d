#!/usr/bin/python3
"""The longest gap that customers see when a transit router or its link dies, beside FRR's OSPF with BFD at 3 x 50 ms.

Plain tallyd with its defaults, and FRR, each on a fresh mesh of network namespaces for every trial. 1,000 UDP packets a
second go each way, and a TCP flow writes as often, over a - p - q - z, beside a dearer way by r and s. Exits 1 if
a median gap is over half of FRR's. Needs root.

With --calm there is no fault, and it counts what went wrong all the same. It then exits 1 if a link failed.
"""
import argparse
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "e2e"))
from ospf import Network, wait_until  # noqa: E402
from plain_mesh import Mesh  # noqa: E402

LINKS = {"a-p": 10, "p-q": 10, "q-z": 10, "a-r": 20, "r-s": 20, "s-z": 20}
FAULTS = ["killed", "paused", "cut", "cut one way"]
FLOWS = {"UDP": ("udp", "a", "z"), "UDP back": ("udp", "z", "a"), "TCP": ("tcp", "a", "z")}
CLIENT = Path(__file__).with_name("gap_client.py")
BEFORE_S, AFTER_S = 4, 4


@dataclass
class System:
    spawn: Callable[..., Any]  # a command on the named router's host
    addresses: dict[str, str]
    inflict: Callable[[str], Any]
    statuses: Callable[[], list[Any]] = list


def drop_rule(*rules: str) -> str:
    """Each rule is a hook, and what to match there. The carrier stays up, as behind a switch."""
    chains = (f"chain {hook} {{ type filter hook {hook} priority -450; {' '.join(match)} drop; }};"
              for hook, *match in map(str.split, rules))
    return f"table inet fault {{ {' '.join(chains)} }}"


CUTS = {"cut": drop_rule("prerouting iifname to-p", "postrouting oifname to-p"),  # at q
        "cut one way": drop_rule("prerouting iifname to-p")}


@contextlib.contextmanager
def tallymesh() -> Iterator[System]:
    with tempfile.TemporaryDirectory() as folder, Mesh(Path(folder), LINKS, log_level="info") as mesh:
        def inflict(fault: str) -> None:
            if fault in CUTS:
                mesh["q"].host.run(f"nft '{CUTS[fault]}'")
            else:
                mesh["p"].kill() if fault == "killed" else mesh["p"].pause()

        for link in mesh.description["links"]:
            link["capacity_mbps"] = 1000
        mesh.start()
        yield System(lambda name, *command, **options: mesh[name].host.start(*map(str, command), **options),
                     {name: mesh[name].address for name in "az"}, inflict, lambda: [one.status() for one in mesh])


@contextlib.contextmanager
def frr() -> Iterator[System]:
    with Network() as network:
        nodes = {name: network.node(name) for name in "apqrsz"}
        for subnet, (ends, cost) in enumerate(LINKS.items()):
            a, b = ends.split("-")
            network.cable(nodes[a], f"to-{b}", nodes[b], f"to-{a}")
            settings = f"cost {cost}", "network point-to-point", "hello-interval 1", "bfd", "bfd profile mesh"
            nodes[a].attach(f"to-{b}", f"10.0.{subnet}.1/24", *settings)
            nodes[b].attach(f"to-{a}", f"10.0.{subnet}.2/24", *settings)
        addresses = {"a": "10.1.0.1", "z": "10.2.0.1"}
        for name, address in addresses.items():
            nodes[name].attach("lo", f"{address}/32", "passive")
        for number, node in enumerate(nodes.values(), 1):
            node.start_frr(f"10.255.0.{number}", bfd_ms=50)
        for node in nodes.values():
            wait_until(lambda: node.show("bfd peers").count("Status: up") == 2)
        wait_until(lambda: "to-p" in nodes["a"].run(f"ip route show {addresses['z']}"))
        wait_until(lambda: "to-q" in nodes["z"].run(f"ip route show {addresses['a']}"))
        time.sleep(12)  # OSPF holds back advertisements and path searches that follow closely on those of its start

        def inflict(fault: str) -> None:
            if fault in CUTS:
                nodes["q"].run("nft", CUTS[fault])
            else:  # its kernel would go on forwarding, so the whole host falls silent
                nodes["p"].run("nft", drop_rule("prerouting", "postrouting"))

        yield System(lambda name, *command, **options: nodes[name].spawn(*command, **options), addresses, inflict)


def start_flows(system: System, seconds: float, bulk_mbps: int) -> dict[str, Any]:
    """Returns the receivers."""
    receivers = {}
    for port, (name, (kind, source, sink)) in enumerate(FLOWS.items(), 9000):
        shared = kind, system.addresses[source], system.addresses[sink], port, seconds
        receivers[name] = system.spawn(sink, sys.executable, CLIENT, "receive", *shared, stdout=subprocess.PIPE)
        receivers[name].stdout.readline()
        system.spawn(source, sys.executable, CLIENT, "send", *shared)
    if bulk_mbps:
        server = system.spawn("z", "iperf3", "-s", "-1", "-i", 0, "--forceflush", stdout=subprocess.PIPE)
        server.stdout.readline()
        system.spawn("a", "iperf3", "-c", system.addresses["z"], "-B", system.addresses["a"], "-t", round(seconds),
                     "--fq-rate", f"{bulk_mbps}M", stdout=subprocess.DEVNULL)
    return receivers


def trial(make: Callable[[], Any], fault: str, bulk_mbps: int) -> dict[str, float]:
    with make() as system:
        receivers = start_flows(system, BEFORE_S + AFTER_S, bulk_mbps)
        time.sleep(BEFORE_S - random.random())
        system.inflict(fault)
        return {name: json.load(receiver.stdout)["gap_s"] for name, receiver in receivers.items()}


def compare(options: argparse.Namespace) -> bool:
    systems = {"Tallymesh": tallymesh} | ({} if options.without_frr else {"FRR": frr})
    columns = [f"{system}, {flow}" for system in systems for flow in FLOWS]
    print("| gap in ms, median / worst |", " | ".join(columns), "|\n" + "|---" * (1 + len(columns)) + "|")
    holds = True
    for fault in options.fault or FAULTS:
        gaps: dict[tuple[str, str], list[float]] = {}
        for system, make in systems.items():
            with ThreadPoolExecutor(options.jobs) as pool:
                runs = list(pool.map(lambda _: trial(make, fault, options.bulk_mbps), range(options.repeats)))
            gaps |= {(system, flow): [1000 * run[flow] for run in runs] for flow in FLOWS}
        medians = {key: statistics.median(times) for key, times in gaps.items()}
        print(f"| {fault} |", " | ".join(f"{medians[key]:.0f} / {max(gaps[key]):.0f}" for key in gaps), "|", flush=True)
        hit = [flow for flow, (_, source, _) in FLOWS.items() if source == "a" or fault != "cut one way"]
        holds &= options.without_frr or all(medians["Tallymesh", flow] <= medians["FRR", flow] / 2 for flow in hit)
    return holds


def stay_calm(options: argparse.Namespace) -> bool:
    with tallymesh() as system:
        for name, receiver in start_flows(system, options.calm, options.bulk_mbps).items():
            print(name, json.load(receiver.stdout))
        statuses = system.statuses()
    totals = {name: sum(status["counters"][name] for status in statuses)
              for name in ("packets_delivered", "silences", "reroutes", "link_failures")}
    verdicts = {exclusion["id"] for status in statuses for exclusion in status["exclusions"]}
    drops = sum((Counter(status["counters"]["drops"]) for status in statuses), Counter[str]())
    print(totals, "drops:", dict(drops), "verdicts:", sorted(verdicts))
    return totals["link_failures"] == 0 and not verdicts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=11, help="trials for each cell (default 11)")
    parser.add_argument("--jobs", type=int, default=3, help="trials side by side (default 3)")
    parser.add_argument("--fault", action="append", choices=FAULTS, help="only this one")
    parser.add_argument("--bulk-mbps", type=int, default=0, help="add a TCP flow of this rate from a to z")
    parser.add_argument("--without-frr", action="store_true")
    parser.add_argument("--calm", type=int, metavar="SECONDS")
    options = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("network namespaces need root; run this with sudo")
    return 0 if (stay_calm if options.calm else compare)(options) else 1


if __name__ == "__main__":
    sys.exit(main())
