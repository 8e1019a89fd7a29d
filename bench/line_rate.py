#!/usr/bin/python3
"""One router's speed as ratios within one run: against a bare relay, wireguard-go and itself on one thread.

Needs root, and 12 quiet cores: with fewer, the sources and sinks cannot fill three threads. On a busy machine, run it
under `chrt -r 1`. Exits with 1 if a target is missed, or could not be measured.
"""
import argparse
import functools
import json
import math
import os
import re
import statistics
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import parallel
import programs
import runs
import tcp
from plain_mesh import Mesh
from relay import DATAGRAMS, SIZES

FIRST_FAST_WIREGUARD = 20231001  # those before lack its offloads, and are six times slower
STAR = ["--pairs", 3, "--datagram-bytes", DATAGRAMS[0]]
WIDE = ["--window-bytes", 1 << 20]  # for several threads, or many sinks
MIX = ["--customers", 200, "--egresses", 20, "--capacity-mbps", 100000, *WIDE]  # else quiet links get no trains
CREW = ["--threads", 3, *WIDE]

Figures = dict[str, float]


@dataclass
class Row:
    title: str
    figure: str
    against: str | None
    target: float
    is_most: bool = False


ROWS = [
    Row("one TCP flow over three routers, one thread, against the bare relay", "3 routers", "3 bare", 0.55),
    Row("the same against current wireguard-go", "3 routers", "3 wireguard-go", 2.0),
    Row("one flow over two routers, two threads, against it", "2 routers", "2 wireguard-go", 2.5),
    Row("transit on one core, 1,400 bytes, against the bare relay", "transit", "bare transit", 0.55),
    Row("IMIX of 200 customers to 20 egresses, against the same", "IMIX transit", "bare transit", 0.35),
    Row("transit, three threads against one", "transit on 3 threads", "transit", 2.3),
    Row("idle round trip against the bare relay", "3 routers, idle ms", "3 bare, idle ms", 1.3, is_most=True),
    Row("two circuits against one", "two circuits", "one circuit", 1.8),
    Row("verdicts and link failures when one of them is cut", "harm by a cut", None, 0, is_most=True),
    Row("seconds to convict a full router that drops 0.1% of one customer's", "drop, s", None, 2, is_most=True),
    Row("the same if it alters them", "alter, s", None, 2, is_most=True),
    Row("verdicts on sound routers, floods of each size included", "wrong verdicts", None, 0, is_most=True),
]


def bare(mesh: Mesh) -> None:
    routers = list(mesh)
    for n, router in enumerate(routers):
        sides = f"198.18.{n}.1" if n else "tun", "tun" if router is routers[-1] else f"198.18.{n + 1}.2"
        router.host.start(programs.program("tunnel"), *sides)
    for router, host, far in zip((routers[0], routers[-1]), mesh.other_hosts, (2, 1)):
        tcp.route_through(router.host, "bare", far)
        host.run("ip link set eth0 gso_max_size 62000")  # so that a large TCP packet fits one train


def wireguard_or_none(program: str) -> str | None:
    try:
        version = re.search(r"v0\.0\.(\d{8})", subprocess.check_output([program, "--version"], text=True))
    except (OSError, subprocess.CalledProcessError):
        version = None
    if version and int(version[1]) >= FIRST_FAST_WIREGUARD:
        print(f"wireguard-go is {version[0]}.")
        return program
    print(f"{program} is missing, or older than October 2023, so it is left out. Name a current one in --wireguard-go.")
    return None


def flows(options: argparse.Namespace) -> Iterator[Figures]:
    for names, threads in ("abc", 1), ("ab", 2):
        systems: dict[str, tuple] = {"routers": (Mesh.start, True, {"threads": threads}), "bare": (bare, True, {})}
        if options.wireguard_go:
            systems["wireguard-go"] = functools.partial(tcp.wireguard_go, program=options.wireguard_go), True, {}
        for system in systems:
            with tcp.network(system, "fast", names, systems) as mesh:
                pings = re.findall(r"time=([\d.]+)", mesh.left.run(f"ping -c 100 -i 0.01 {tcp.FAR_HOST}"))
                mbps, *_, verdicts = tcp.measure(mesh, options)
            name = f"{len(names)} {system}"
            idle_ms = statistics.median(map(float, pings))
            yield {name: mbps / 1000, f"{name}, idle ms": idle_ms, "wrong verdicts": verdicts}


def star(relay: str, sizes: str, *options: object) -> dict:
    result = json.loads(programs.output("relay", relay, "--sizes", *SIZES[sizes], *STAR, *options))
    return result | {"gbps": result["packets_per_s"] * statistics.mean(SIZES[sizes]) * 8 / 1e9}


def transit(options: argparse.Namespace) -> Iterator[Figures]:
    ways: dict[str, tuple[str, str, list]] = {
        "bare transit": ("bare", "1,400", []), "transit": ("router", "1,400", []),
        "IMIX transit": ("router", "IMIX", MIX), "transit on 3 threads": ("router", "1,400", CREW)}
    for name, (relay, sizes, more) in ways.items():
        result = star(relay, sizes, "--seconds", options.seconds, *more)
        yield {name: result["gbps"], f"{name}, cores": result["busy"], "wrong verdicts": result["verdicts"]}


def attacks(options: argparse.Namespace) -> Iterator[Figures]:
    for harm in "drop", "alter":
        result = star("router", "1,400", f"--{harm}", "--seconds", 1, "--customers", 200, *CREW)
        yield {f"{harm}, s": result["convicted_s"] or math.inf, "wrong verdicts": result["wrongly_blamed"]}


def floods(options: argparse.Namespace) -> Iterator[Figures]:
    for sizes in SIZES:
        for threads in 1, 3:
            result = star("router", sizes, "--flood", "--threads", threads, "--seconds", options.flood_seconds)
            yield {"wrong verdicts": result["verdicts"], "link failures in floods": result["link_failures"]}


def circuits(_: argparse.Namespace) -> Iterator[Figures]:
    options = argparse.Namespace(mbps=1000, seconds=4)
    yield {name: parallel.measure(options, n)[0] / 1000 for n, name in enumerate(["one circuit", "two circuits"], 1)}
    failures, verdicts = parallel.measure(options, 2, is_cut=True)[1:]
    yield {"harm by a cut": failures + len(verdicts)}


PARTS: dict[str, Callable[[argparse.Namespace], Iterator[Figures]]] = {
    part.__name__: part for part in (flows, transit, circuits, attacks, floods)}


def one_round(options: argparse.Namespace, parts: list[str]) -> Figures:
    figures: Figures = {}
    for part in parts:
        for measured in PARTS[part](options):
            figures |= {name: figures.get(name, 0) + value for name, value in measured.items()}
    return figures


def judge(row: Row, rounds: list[Figures]) -> list[str]:
    """A ratio is judged by its median, and the rest by their worst."""
    measured = [one for one in rounds if row.figure in one and (row.against is None or row.against in one)]
    values = [one[row.figure] / (one[row.against] if row.against else 1) for one in measured]
    target = f"at {'most' if row.is_most else 'least'} {row.target}"
    if not values:
        return [row.title, "", target, "not measured"]
    value = statistics.median(values) if row.against else max(values)
    is_met = value <= row.target if row.is_most else value >= row.target
    return [row.title, tcp.spread(values, 2), target, "met" if is_met else "missed"]


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--wireguard-go", default="wireguard-go", metavar="PROGRAM")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--flood-seconds", type=int, default=20, help="only the first round has the floods")
    parser.set_defaults(flows=1, congestion="cubic")
    options = parser.parse_args()
    print(f"{programs.processor()}, {len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.0f}; "
          f"the median and range of {options.rounds} rounds of {options.seconds} s.")
    options.wireguard_go = wireguard_or_none(options.wireguard_go)
    later_parts = [part for part in options.parts if part != "floods"]
    rounds = [one_round(options, later_parts if n else options.parts) for n in range(options.rounds)]
    rows = [judge(row, rounds) for row in ROWS]
    print("\n" + runs.table(["", "measured", "target", ""], rows))
    figures = [[name, tcp.spread([one[name] for one in rounds if name in one], 2)] for name in rounds[0]]
    print(runs.table(["figure", "in Gbit/s, unless it says otherwise"], figures), end="")
    return any(row[-1] != "met" for row in rows)


if __name__ == "__main__":
    sys.exit(main())
