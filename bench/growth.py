#!/usr/bin/python3
"""What each router pays as the network grows: carriers built like Harrowgate, in the simulator.

  dropper     queues lose 1%, and one router drops 2% of one customer's stream and denies it; 30 s
  continent   twenty routers attack while a twentieth of the sites is dark, as bench/continent.py prints it; 50 s

3,200 routers take about 12 GB. Exits with 1 if a check fails, or if control grows beyond its target.
"""
import argparse
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import runs
from carriers import carrier
from continent import LEAST_ROUTERS, Document, continent
from control import kinds_of

MOST_GROWTH = 1.3  # of a router's control traffic, from the first size to the last
LEAST_SHOWN = 0.01  # of the control traffic, for a kind to have its row
TIMES = ["converged", "bypass", "excluded", "named", "outage"]
CONTROL = "control, kB/s"


def dropper(routers: int, seed: int, pps: int = 2000) -> Document:
    topology = carrier(routers, random.Random(seed))
    stream = {"name": "acme", "customer": "acme", "from": "s0-e0", "to": topology["routers"][-1]["name"], "pps": 500}
    attack = {"routers": [{"stream": "acme", "hop": 3}], "action": "drop", "rate": 0.02, "customer": "acme",
              "cover": "lie"}
    return {"name": f"growth-{routers}", "seed": seed, "duration_s": 30, "topology": topology,
            "protocol": {"k": 2, "max_compromised": 5},
            "network": {"clock_skew_ms": 50, "congestion_loss": 0.01},
            "traffic": {"pps_per_router": pps, "customers": 2000, "burstiness": 3, "streams": [stream]},
            "events": [{"at_s": 8, "attack": attack}], "expect": {"bypass_s": 10}}


SCENARIOS: dict[str, Callable[..., Document]] = {"dropper": dropper, "continent": continent}


def simulate(plan: Document, threads: int) -> tuple[bool, Document]:
    """Whether every check held, and the run's report."""
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as folder:
        file, out = Path(folder) / "scenario.yaml", Path(folder) / "run"
        file.write_text(json.dumps(plan))
        ran = subprocess.run([runs.TALLY, "sim", "run", file, "--out", out, "--threads", str(threads)],
                             stdout=sys.stderr)
        if ran.returncode not in (0, 1):
            sys.exit(f"{plan['name']}: exit status {ran.returncode}")
        return ran.returncode == 0, json.loads((out / "report.json").read_text())


def measure(plan: Document, threads: int) -> Document:
    began = time.monotonic()
    has_held, report = simulate(plan, threads)
    size = len(plan["topology"]["routers"])
    totals, router_seconds = report["totals"], size * plan["duration_s"]
    steps = [router["longest_step_ms"] for router in report["routers"].values()]
    figures = {name: math.inf if value is None else float(value) for name, value in report["figures"].items()}
    return {"routers": size, "links": len(plan["topology"]["links"]), "checks": "held" if has_held else "FAILED",
            **{f"{name}, s": figures.get(f"{name}_s", "-") for name in TIMES},
            "sound links called lossy": round(figures["honest_lossy"]),
            "lost in queues, %": 100 * figures["queue_loss"], "packets/s": figures["pps_per_router"],
            "hops a packet": totals["packets_forwarded"] / totals["packets_offered"],
            "segments at the end": totals["segments"] / size,
            CONTROL: totals["control_bytes"] / router_seconds / 1e3,
            "control, % of data": 100 * figures["control_share"],
            "signature checks/s": totals["signature_checks"] / router_seconds,
            "cold start of all routers, GB": totals["start_bytes"] / 1e9,
            "longest step, median router, ms": statistics.median(steps), "longest step of any, ms": max(steps),
            "CPU, % of a core": 100 * totals["cpu_s"] / router_seconds, "memory, MB": totals["max_rss_mb"],
            "real time, s": time.monotonic() - began,
            "kinds": {kind: (count / router_seconds, sent / router_seconds / 1e3)
                      for kind, (count, sent) in kinds_of(totals).items()}}


def cell(value: object) -> str:
    if not isinstance(value, float):
        return str(value)
    return "never" if math.isinf(value) else f"{value:,.{0 if value >= 100 else 2}f}"


def table(columns: list[Document]) -> str:
    header, *rows = ([name, *(cell(one[name]) for one in columns)] for name in columns[0] if name != "kinds")
    shown = {kind: sent for one in columns for kind, (_, sent) in one["kinds"].items()
             if sent >= LEAST_SHOWN * one[CONTROL]}
    for kind in sorted(shown, key=lambda kind: -shown[kind]):
        rates = (one["kinds"].get(kind, (0, 0)) for one in columns)
        rows.append([f"{kind}, kB/s (count/s)", *(f"{sent:.2f} ({count:.1f})" for count, sent in rates)])
    return runs.table(header, rows)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--sizes", type=int, nargs="+", default=[640, 3200],
                        help="routers, in multiples of 16, and for continent from 336 (default: 640 3200)")
    parser.add_argument("--pps", type=int, help="packets/s a router (default: 2,000 and 200; Harrowgate has 20,000)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    if "continent" in options.scenarios and min(options.sizes) < LEAST_ROUTERS:
        parser.error(f"continent needs {LEAST_ROUTERS} routers or more; add --scenarios dropper")
    rate = {"pps": options.pps} if options.pps else {}
    print("Rates, CPU and memory are means for one router. The last two include the simulator's own.")
    has_missed = False
    for name in options.scenarios:
        columns = [measure(SCENARIOS[name](size, options.seed, **rate), options.threads) for size in options.sizes]
        growth = columns[-1][CONTROL] / columns[0][CONTROL]
        print(f"\n## {name}, seed {options.seed}\n\n{table(columns)}\n"
              f"Control grows {growth:.2f} times; the target is {MOST_GROWTH}.", flush=True)
        has_missed |= growth > MOST_GROWTH or any(one["checks"] != "held" for one in columns)
    return has_missed


if __name__ == "__main__":
    sys.exit(main())
