#!/usr/bin/python3
"""Memory over a long run of Harrowgate: the resident size of 640 real routers, attacks included.

With --hosts nothing runs here: --out gets a bundle for each host (docs/operate/lab.md), and --read reports on their records.
Options that are not listed here, such as --pps 10000 or --seed 9, go to `tally lab`. Exits 1 if a limit is missed.
"""
import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import yaml

from lab_runs import EXAMPLES, TALLY, run_lab

SCENARIO = EXAMPLES / "scenarios/harrowgate.yaml"
PERIODS = 6
MEDIAN_MB, LARGEST_MB = 64, 256
FLAT = 0.05  # growth from the second period, when the attacks are over, to the last


def lengthened(minutes, folder):
    scenario = yaml.safe_load(SCENARIO.read_text())
    scenario |= {"duration_s": 60 * minutes, "topology": str((SCENARIO.parent / scenario["topology"]).resolve())}
    file = folder / SCENARIO.name
    file.write_text(yaml.safe_dump(scenario))
    return file


def peaks(samples):
    """A router's largest resident size in each period."""
    sizes = [json.loads(line)["rss_mb"] for line in samples.read_text().splitlines()]
    return [max(sizes[period * len(sizes) // PERIODS:(period + 1) * len(sizes) // PERIODS]) for period in range(PERIODS)]


def report(folders):
    routers = [peaks(samples) for folder in folders for samples in folder.glob("routers/*/samples.jsonl")]
    if not routers:
        sys.exit("no routers/*/samples.jsonl there; name the folders that hold a lab's records")
    print(f"| {len(routers)} routers, MB |", *(f"{period + 1}/{PERIODS} |" for period in range(PERIODS)), "growth | |")
    print("|---" * (PERIODS + 3) + "|")
    missed = False
    for name, pick, limit in (("median", statistics.median, MEDIAN_MB), ("mean", statistics.mean, MEDIAN_MB),
                              ("largest", max, LARGEST_MB)):
        sizes = [pick(period) for period in zip(*routers)]
        growth = sizes[-1] / sizes[1] - 1
        over = max(sizes) > limit or growth > FLAT
        print(f"| {name} |", *(f"{size:.1f} |" for size in sizes), f"{growth:+.1%} | {'missed' if over else 'met'} |")
        missed |= over
    return missed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--hosts", help="their addresses, with commas between")
    parser.add_argument("--out", type=Path, help="keep the run records, or the bundles, here")
    parser.add_argument("--read", type=Path, nargs="+", help="report on these records, and run nothing")
    arguments, lab_options = parser.parse_known_args()
    if arguments.read:
        return report(arguments.read)
    if arguments.hosts and not arguments.out:
        parser.error("--hosts needs --out")
    with tempfile.TemporaryDirectory() as scratch:
        scenario = lengthened(arguments.minutes, Path(scratch))
        if arguments.hosts:
            return subprocess.run([TALLY, "lab", "bundle", scenario, "--hosts", arguments.hosts, "--out", arguments.out,
                                   *lab_options]).returncode
        return report([run_lab(scenario, arguments.out or Path(scratch) / "run", *lab_options).folder])


if __name__ == "__main__":
    sys.exit(main())
