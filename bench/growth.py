#!/usr/bin/python3
"""What each router pays as the network grows: carriers built like Harrowgate, of 160 to 3,200 routers, in the
simulator. One router drops 2% of one customer's stream across the continent, and denies it.
"""
import argparse
import itertools
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"

# Harrowgate's recipe: 8 core and 8 edge routers a site, and nearly all core pairs linked between neighbouring sites.
SITE = range(8)
NEAREST_SITES = 3
CORE_PAIRS_LINKED = 0.95
MS_PER_DEGREE = 0.65
DURATION_S = 30
CONTROL = {"summaries": ["message.exchange"], "reports": ["reports"],
           "admissions": ["message.admissions", "message.admission_offers"],
           "traces": ["message.trace", "message.testimony"]}


def neighbouring_sites(places):
    """Each site's nearest few, and a spanning tree so that the whole is in one piece."""
    def distance(pair):
        return math.dist(places[pair[0]], places[pair[1]])

    sites = range(len(places))
    pairs = [pair for a in sites for pair in sorted(((a, b) for b in sites if b != a), key=distance)[:NEAREST_SITES]]
    joined = {0}
    while len(joined) < len(places):
        pairs.append(min(((a, b) for a in joined for b in sites if b not in joined), key=distance))
        joined.add(pairs[-1][1])
    return {(min(pair), max(pair)): distance(pair) for pair in pairs}


def carrier(size, dice):
    """Sites are numbered from west to east."""
    places = sorted((dice.uniform(-123, -71), dice.uniform(26, 49)) for _ in range(size // (2 * len(SITE))))
    routers = [{"name": f"s{site}-{kind}{i}", "site": f"s{site}", "lon": lon, "lat": lat, "customers": kind == "e"}
               for site, (lon, lat) in enumerate(places) for kind in "ce" for i in SITE]
    links = []

    def link(a, b, delay_ms, cost):
        links.append({"ends": [a, b], "cost": cost + dice.randrange(10), "delay_ms": round(delay_ms, 1)})

    for site in range(len(places)):
        for i, j in itertools.combinations(SITE, 2):
            link(f"s{site}-c{i}", f"s{site}-c{j}", 0.1, 20)
        for i, j in itertools.product(SITE, SITE):
            link(f"s{site}-c{i}", f"s{site}-e{j}", 0.1, 20)
    for (a, b), degrees in neighbouring_sites(places).items():
        for i, j in itertools.product(SITE, SITE):
            if dice.random() < CORE_PAIRS_LINKED:
                link(f"s{a}-c{i}", f"s{b}-c{j}", degrees * MS_PER_DEGREE, 40 + round(20 * degrees * MS_PER_DEGREE))
    return {"routers": routers, "links": links}


def scenario(size, pps, seed):
    topology = carrier(size, random.Random(seed))
    stream = {"name": "acme", "customer": "acme", "from": "s0-e0", "to": topology["routers"][-1]["name"], "pps": 500}
    attack = {"routers": [{"stream": "acme", "hop": 3}], "action": "drop", "rate": 0.02, "customer": "acme",
              "cover": "lie"}
    return {"name": f"growth-{size}", "seed": seed, "duration_s": DURATION_S, "topology": topology,
            "protocol": {"k": 2, "max_compromised": 5},
            "network": {"clock_skew_ms": 50, "congestion_loss": 0.01},
            "traffic": {"pps_per_router": pps, "customers": 2000, "burstiness": 3, "streams": [stream]},
            "events": [{"at_s": 8, "attack": attack}], "expect": {"bypass_s": 10}}


def measure(size, options):
    plan = scenario(size, options.pps, options.seed)
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as folder:
        file, out = Path(folder) / "scenario.yaml", Path(folder) / "run"
        file.write_text(json.dumps(plan))
        began = time.monotonic()
        status = subprocess.run([TALLY, "sim", "run", file, "--out", out, "--threads", str(options.threads)]).returncode
        if status not in (0, 1):
            sys.exit(f"{plan['name']}: exit status {status}")
        report = json.loads((out / "report.json").read_text())
    totals, router_seconds = report["totals"], size * DURATION_S
    steps = [router["longest_step_ms"] for router in report["routers"].values()]
    figures = {name: math.inf if value is None else value for name, value in report["figures"].items()}
    return {"routers": size, "links": len(plan["topology"]["links"]), "checks": "FAILED" if status else "held",
            "converged, s": figures["converged_s"], "bypass, s": figures["bypass_s"],
            "excluded, s": figures["excluded_s"], "named, s": figures["named_s"],
            "sound links called lossy": round(figures["honest_lossy"]), "lost in queues, %": 100 * figures["queue_loss"],
            "packets/s": figures["pps_per_router"], "control, kB/s": totals["control_bytes"] / router_seconds / 1e3,
            **{f"of which {name}": sum(totals["control"].get(f"{kind}.bytes", 0) for kind in kinds) / router_seconds / 1e3
               for name, kinds in CONTROL.items()},
            "control, % of data": 100 * figures["control_share"],
            "signature checks/s": totals["signature_checks"] / router_seconds,
            "cold start of all routers, GB": totals["start_bytes"] / 1e9,
            "longest step, median router, ms": statistics.median(steps), "longest step of any, ms": max(steps),
            "CPU, % of a core": 100 * totals["cpu_s"] / router_seconds, "memory, MB": totals["max_rss_mb"],
            "real time, s": time.monotonic() - began}


def table(rows):
    def cell(value):
        return f"{value:,.{0 if value >= 100 else 2}f}" if isinstance(value, float) else str(value)

    lines = [[name, *(cell(row[name]) for row in rows)] for name in rows[0]]
    lines.insert(1, ["---"] * len(lines[0]))
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def plot(rows, file):
    import matplotlib.pyplot as plt  # not needed on a machine that only measures

    figure, panels = plt.subplots(1, 4, figsize=(12, 3), layout="constrained")
    sizes = [row["routers"] for row in rows]
    for panel, name in zip(panels, ["control, kB/s", "CPU, % of a core", "memory, MB", "bypass, s"]):
        panel.semilogx(sizes, [row[name] for row in rows], "o-")
        panel.set(title=name, xlabel="routers", ylim=(0, 1.2 * panel.get_ylim()[1]))
        panel.set_xticks(sizes, sizes)
        panel.minorticks_off()
    figure.savefig(file, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sizes", type=int, nargs="+", default=[160, 640, 2560, 3200], help="routers, in multiples of 16")
    parser.add_argument("--pps", type=int, default=2000, help="packets/s a router (Harrowgate has 20,000)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--save", type=Path, help="keep the figures in this file")
    parser.add_argument("--read", type=Path, nargs="+", help="report on such files, and run nothing")
    parser.add_argument("--plot", type=Path, metavar="FILE.png", help="draw the figures there too")
    options = parser.parse_args()
    if options.read:
        rows = [row for file in options.read for row in json.loads(file.read_text())]
    else:
        rows = [measure(size, options) for size in options.sizes]
    if options.save:
        options.save.write_text(json.dumps(rows))
    if options.plot:
        plot(rows, options.plot)
    print(f"Rates, CPU and memory are means for one router. The last two include the simulator's own.\n\n{table(rows)}")
    return any(row["checks"] != "held" for row in rows)


if __name__ == "__main__":
    sys.exit(main())
