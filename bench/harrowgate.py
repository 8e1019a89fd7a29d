#!/usr/bin/python3
"""Harrowgate at full size, as 640 real processes on this machine: the promises' figures, and what they cost.

Options that are not listed here, such as --pps 10000 or --batch-ms 10, go to `tally lab run`. scripts/check-run judges
each run against the unchanged scenario, so at a lower rate it reports pps_per_router as missed.
Exits 1 if any run missed a limit.
"""
import argparse
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from itertools import pairwise
from pathlib import Path

from lab_runs import EXAMPLES, ROOT, Run, run_lab

SCENARIO = EXAMPLES / "scenarios/harrowgate.yaml"
LIMITS = {"cold start, s": 15, "median router, MB": 64, "largest router, MB": 256}


def links(run):
    """(control bytes a second, data bytes a second, name) for each direction of each link, over its sender's life."""
    crashed = {router for fault in run.faults if fault["kind"] == "crash" and not fault["until"]
               for router in fault["routers"]}
    for router in sorted(set(run.info["routers"]) - crashed):
        status = run.document(f"routers/{router}/status.json")
        for link in status["neighbors"]:
            yield (link["control_bytes"] / status["uptime_s"], link["data_bytes"] / status["uptime_s"],
                   f"{router} > {link['name']}")


def busiest_second(run):
    cores = Counter()
    for router in run.info["routers"]:
        for before, after in pairwise(run.rows(f"routers/{router}/samples.jsonl")):
            if after["born"] == before["born"] and after["t"] - before["t"] > 0.5:
                used = after["totals"]["cpu_s"] - before["totals"]["cpu_s"]
                cores[router, round(after["t"] - run.info["started_at"])] = used / (after["t"] - before["t"])
    by_second = Counter()
    for (_, second), used in cores.items():
        by_second[second] += used
    return max(by_second.values())


def costs(run):
    routers, totals, duration = run.report["routers"].values(), run.report["totals"], run.info["duration_s"]
    all_links = list(links(run))
    mean_load = statistics.mean(data for _, data, _ in all_links)
    worst = max((link for link in all_links if link[1] >= mean_load), key=lambda link: link[0] / link[1])
    return {
        "cold start, s": run.report["figures"]["converged_s"],
        "median router, MB": statistics.median(r["max_rss_mb"] for r in routers),
        "largest router, MB": totals["max_rss_mb"],
        "cores used": totals["cpu_s"] / duration,
        "cores used in the busiest second": busiest_second(run),
        "CPU for each packet and hop, us": 1e6 * totals["cpu_s"] / totals["packets_forwarded"],
        "busiest router, packets/s": max(r["packets_forwarded"] for r in routers) / duration,
        "busiest router, cores": max(r["cpu_s"] for r in routers) / duration,
        "delivered, share of offered": totals["packets_delivered"] / totals["packets_offered"],
        "repair bytes, share of data": totals["repair_bytes"] / totals["data_bytes"],
        "false link failures": len(run.false_link_failures()),
        f"most control on a link ({max(all_links)[2]}), kB/s": max(all_links)[0] / 1000,
        f"worst control share of a link with over the mean load ({worst[2]})": worst[0] / worst[1],
    }


def report(run, scenario):
    missed = subprocess.run([ROOT / "scripts/check-run", scenario, run.folder]).returncode != 0
    for name, value in costs(run).items():
        over = value > LIMITS.get(name, value)
        print(f"{'MISS' if over else 'ok':5}{name:40} {value:<10.5g}", f"limit {LIMITS[name]}" if name in LIMITS else "",
              flush=True)
        missed |= over
    return missed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenario", type=Path, default=SCENARIO, help="such as examples/scenarios/site-lost.yaml")
    parser.add_argument("--seeds", nargs="+", default=["8", "9", "10"])
    parser.add_argument("--out", type=Path, help="keep each seed's run records under here")
    parser.add_argument("--read", type=Path, help="report on these records, such as merged ones, and run nothing")
    arguments, lab_options = parser.parse_known_args()
    if arguments.read:
        return report(Run(arguments.read), arguments.scenario)
    with tempfile.TemporaryDirectory() as scratch:
        folder = arguments.out or Path(scratch)
        runs = (run_lab(arguments.scenario, folder / seed, "--seed", seed, *lab_options) for seed in arguments.seeds)
        return any([report(run, arguments.scenario) for run in runs])


if __name__ == "__main__":
    sys.exit(main())
