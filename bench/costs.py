#!/usr/bin/python3
"""Where Harrowgate's CPU goes, as real processes: cores by mechanism, at rest and at the end of the run.

The whole needs 32 quiet cores; --sites 5 is as crowded on four. The split by mechanism needs root and perf (Debian's
linux-perf). TALLYMESH_BIN names another build's programs. Options that are not listed here go to `tally lab run`.
"""
import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from cut import cut, read_scenario
from mechanisms import shares

ROOT = Path(__file__).resolve().parent.parent
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
FIGURES = ("bypass_s", "excluded_s", "named_s", "outage_s", "total_loss", "control_share", "pps_per_router")

Window = tuple[float, float]  # in seconds of the scenario
AT_REST: Window = (4, 14)


def profile(lab: subprocess.Popen[bytes], folder: Path, windows: list[Window]) -> None:
    while lab.poll() is None and not any(file.stat().st_size for file in folder.glob("run/routers/*-e0/samples.jsonl")):
        time.sleep(0.2)
    began, cores = time.monotonic(), ",".join(map(str, os.sched_getaffinity(0)))
    for start, end in windows:
        if lab.poll() is None:
            time.sleep(max(0, began + start - time.monotonic()))
            subprocess.run(["perf", "record", "-q", "-N", "-F", "299", "-C", cores, "-o", folder / f"{start:g}.perf",
                            "sleep", str(end - start)])


def mechanisms_in(file: Path) -> dict[tuple[str, str], float]:
    if not file.exists():
        return {}
    command = ["perf", "report", "-q", "-i", str(file), "--comm", "tallyd-lab", "--stdio", "-F", "sample,dso,sym"]
    return shares(subprocess.run(command, capture_output=True, text=True).stdout)


def rates_in(run: Path, window: Window) -> Counter[str]:
    """What all routers together counted in a second."""
    start, end = (json.loads((run / "run.json").read_text())["started_at"] + second for second in window)
    rates: Counter[str] = Counter()
    for file in run.glob("routers/*/samples.jsonl"):
        rows = [row for row in map(json.loads, file.read_text().splitlines()) if start <= row["t"] <= end]
        rows = [row for row in rows if row["born"] == rows[-1]["born"]]
        for name in ("cpu_s", "packets_forwarded") if len(rows) > 1 else ():
            rates[name] += (rows[-1]["totals"][name] - rows[0]["totals"][name]) / (rows[-1]["t"] - rows[0]["t"])
    return rates


def report(folder: Path, windows: list[Window]) -> None:
    rates = [rates_in(folder / "run", window) for window in windows]
    profiles = [mechanisms_in(folder / f"{start:g}.perf") for start, _ in windows]
    print(f"{'paid by':9}{'cores, in seconds':35}", *(f"{f'{start:g}-{end:g}':>6}" for start, end in windows))
    for unit, name in sorted(set().union(*profiles)):
        cores = (rate["cpu_s"] * share.get((unit, name), 0) for rate, share in zip(rates, profiles))
        print(f"{unit:9}{name:35}", *(f"{count:6.2f}" for count in cores))
    print(f"{'all cores':44}", *(f"{rate['cpu_s']:6.2f}" for rate in rates))
    print(f"{'ns for a packet and hop':44}", *(f"{1e9 * r['cpu_s'] / r['packets_forwarded']:6.0f}" for r in rates))
    figures = json.loads((folder / "run" / "report.json").read_text())["figures"]
    print(*(f"{name}={math.inf if value is None else value:.5g}" for name, value in figures.items() if name in FIGURES))


def measure(folder: Path, options: argparse.Namespace, lab_options: list[str]) -> None:
    scenario = read_scenario(options.scenario)
    if options.sites:
        cut(scenario, options.sites)
    duration = scenario["duration_s"] = options.seconds or scenario["duration_s"]
    scenario["events"] = [event for event in scenario["events"] if event["at_s"] < duration]
    scenario.pop("expect", None)  # nothing is judged here, and the first version does not know every limit
    (folder / "scenario.yaml").write_text(json.dumps(scenario))
    windows = [AT_REST, (duration - 11, duration - 1)] if duration > AT_REST[1] + 12 else [AT_REST]
    with (folder / "log").open("w") as log:
        command = [str(TALLY), "lab", "run", str(folder / "scenario.yaml"), "--out", str(folder / "run"), *lab_options]
        lab = subprocess.Popen(command, stdout=log, stderr=log)
    if shutil.which("perf"):
        profile(lab, folder, windows)
    if lab.wait() > 1:
        sys.exit((folder / "log").read_text()[-1000:])
    report(folder, windows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    parser.add_argument("--scenario", type=Path, default=ROOT / "examples" / "scenarios" / "harrowgate.yaml")
    parser.add_argument("--sites", type=int, choices=range(2, 41), metavar="2..40", help="a cut; each has 16 routers")
    parser.add_argument("--seconds", type=int, help="in place of the scenario's; 15 ends before the attacks")
    parser.add_argument("--keep", type=Path, help="a new folder for the run's records and profiles")
    options, lab_options = parser.parse_known_args()
    if options.seconds is not None and options.seconds <= AT_REST[1]:
        parser.error(f"--seconds must be more than {AT_REST[1]}")
    if options.keep and options.keep.exists():
        parser.error(f"{options.keep} exists already")
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        measure(folder, options, lab_options)


if __name__ == "__main__":
    main()
