#!/usr/bin/python3
"""Where the main job's time goes: plays Harrowgate as processes, and times each phase of each attack at every router.

It needs 32 quiet cores; --sites 5 is as crowded on four. To tell sending from computing it needs root and perf. The run
is cut short after --seconds, so nothing is judged. TALLYMESH_BIN names another build's programs. Options that are not
listed here go to `tally lab run`. journal/runs/where-the-time-goes.md explains the tables.
"""
import argparse
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from costs import ROOT, TALLY
from cut import cut, read_scenario
from detection import Records, Row, arrivals, first
from turns import Profile, Turns

REST = (4, 14)  # in seconds of the scenario
ATTACKS = (15, 28)


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def play(folder: Path, options: argparse.Namespace, lab_options: list[str]) -> None:
    scenario = read_scenario(options.scenario)
    if options.sites:
        cut(scenario, options.sites)
    (folder / "scenario.yaml").write_text(json.dumps(scenario))
    beats = folder / "run" / "host.jsonl"
    with (folder / "log").open("w") as log:
        command = [str(TALLY), "lab", "run", str(folder / "scenario.yaml"), "--out", str(folder / "run"), *lab_options]
        lab = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"TALLYMESH_RECORD_TURNS": "1"})
    while not (beats.exists() and "\n" in beats.read_text()):
        if lab.poll() is not None:
            sys.exit((folder / "log").read_text()[-1000:])
        time.sleep(0.2)
    started_at, stolen = json.loads(beats.read_text().splitlines()[0])["started_at"], stolen_seconds()
    if shutil.which("perf") and not options.no_perf:
        Profile.record(folder / "perf.data", started_at + options.seconds - time.time())
    time.sleep(max(0, started_at + options.seconds + 1 - time.time()))
    stolen = (stolen_seconds() - stolen) / (options.seconds + 1)
    lab.send_signal(signal.SIGINT)
    lab.wait()
    faults = map(json.loads, (folder / "run" / "faults.jsonl").read_text().splitlines())
    family = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if "cpu family" in line).split()[-1]
    (folder / "run" / "run.json").write_text(json.dumps({
        "started_at": started_at, "duration_s": options.seconds, "stolen_cores": stolen, "family": family,
        "routers": [router["name"] for router in json.loads((folder / "run" / "topology.json").read_text())["routers"]],
        "compromised": [name for fault in faults if fault["kind"] == "attack" for name in fault["routers"]]}))


def spread(times: list[float], began: float) -> str:
    """When half, 90% and the last had finished."""
    return "/".join(f"{times[math.ceil(share * len(times)) - 1] - began:.2f}" for share in (0.5, 0.9, 1))


def show_attacker(run: Records, name: str, harm: list[Row]) -> None:
    began = first(row["t"] for row in harm)
    routes = [[run.names[router] for router in route] for row in harm for route in row["routes"]]
    traces = [e for e in run.events["traced"] if e["t"] >= began and e["route"] in routes and "waited_ms" in e]
    blamed, convicted = run.obeyed({name}, {"accused", "convicted"}), run.obeyed({name}, {"convicted"})
    noticed = first(max(began, e["t"] - e["waited_ms"] / 1000) for e in traces)
    print(f"{name} ({len(routes[0])} routers) noticed {noticed - began:.2f}",
          f"traced {first(e['t'] for e in traces) - began:.2f}",
          f"stored {blamed[0] - began:.2f} excluded {spread(blamed, began)}",
          f"bypassed {max(row['t'] for row in harm) - began:.2f}",
          f"convicted {convicted[0] - began:.2f} named {spread(convicted, began)}")


def show_attacks(run: Records) -> None:
    print("attacker: seconds after its attack's first harm, for half/90%/all of the routers")
    for attackers in run.attacks:
        harm = [row for row in run.harm if row["router"] in attackers]
        for name in sorted(attackers) if harm else ():
            show_attacker(run, name, harm)


def show_floods(run: Records, turns: Turns) -> None:
    """A router has heard of a verdict when it gives it to its disk."""
    print("verdict: its first second; ms until half/90%/all had heard, had obeyed; ms on disk; the last router")
    for verdict, times in sorted(arrivals(run).items(), key=lambda one: min(one[1])):
        obeyed = {e["at"]: e["t"] for e in run.events["excluded"] if e["id"] == verdict}
        heard = {router: turns.blame_written_before(router, when) for router, when in obeyed.items()}
        began, last = min(times), max(obeyed, key=lambda router: obeyed[router])
        columns = ([t - began for t in heard.values()], [t - began for t in times],
                   [obeyed[router] - heard[router] for router in obeyed])
        share = turns.between(began, obeyed[last], [last]) / (obeyed[last] - began or math.inf)
        print(verdict.replace("accused", "a").replace("convicted", "C"), f"{began - turns.started_at:.2f}",
              *("/".join(f"{1000 * t:.0f}" for t in np.percentile(column, [50, 90, 100])) for column in columns),
              f"{last}: ran {share['computed_s']:.0%}, queued {share['queued_s']:.0%}")


def show_windows(run: Records, turns: Turns, profile: Profile) -> None:
    floods = [(min(times), float(np.percentile(times, 90))) for times in arrivals(run).values()]
    windows = {name: [(turns.started_at + start, turns.started_at + end)]
               for name, (start, end) in {"rest": REST, "attacks": ATTACKS}.items()} | {"floods, to 90%": floods}
    for name, spans in windows.items():
        length = sum(end - start for start, end in spans) or math.inf
        rate = turns.within(spans) / length
        routers, cores = len(turns.routers), rate["all_threads_s"]
        sending = cores * profile.share("the kernel's sockets", spans)
        print(f"{name}: {cores:.1f} cores, {cores - rate['computed_s']:.1f} for the disk;",
              f"a router computes {(rate['computed_s'] - sending) / routers:.1%}, sends {sending / routers:.1%},",
              f"waits for a core {rate['queued_s'] / routers:.1%};",
              f"shed {rate['shed'] / rate['offered']:.2%}, unoffered {rate['unoffered'] / rate['offered']:.2%},",
              f"{rate['forwarded'] / routers:.0f} packets/s, {1e9 * cores / rate['forwarded']:.0f} ns a hop")


def show_steps(turns: Turns, start: float, end: float, step: float) -> None:
    print("second cores disk queued shed% turns% | checks searches advertisements writes, in thousands a second")
    for at in np.arange(start, end, step):
        rate = turns.between(turns.started_at + at, turns.started_at + at + step) / step
        cores = rate["all_threads_s"]
        print(f"{at:.2f} {cores:.0f} {cores - rate['computed_s']:.1f} {rate['queued_s']:.0f}",
              f"{100 * rate['shed'] / max(rate['offered'], 1):.0f} {2 * rate['turns'] / len(turns.routers):.0f}|",
              *(f"{rate[name] / 1000:.2g}" if rate[name] < 1e5 else f"{rate[name] / 1000:.0f}"
                for name in ("signature_checks", "searches", "advertisements", "writes")))


def report(folder: Path, options: argparse.Namespace) -> None:
    info = json.loads((folder / "run" / "run.json").read_text())
    run, turns = Records(folder / "run"), Turns(folder / "run")
    print(f"processor of family {info['family']}, {info['stolen_cores']:.1f} cores stolen")
    show_attacks(run)
    show_floods(run, turns)
    show_windows(run, turns, Profile(folder / "perf.data"))
    if options.steps:
        show_steps(turns, *options.steps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    parser.add_argument("--scenario", type=Path, default=ROOT / "examples" / "scenarios" / "harrowgate.yaml")
    parser.add_argument("--sites", type=int, choices=range(2, 41), metavar="2..40", help="a cut; each has 16 routers")
    parser.add_argument("--seconds", type=int, default=30, help="of the scenario (default: %(default)s)")
    parser.add_argument("--steps", type=float, nargs=3, metavar=("FROM", "TO", "BY"), help="also print the load so")
    parser.add_argument("--no-perf", action="store_true", help="sending then counts as computing")
    parser.add_argument("--keep", type=Path, help="a folder for the run's records; one that has them is only read")
    options, lab_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(parents=True, exist_ok=True)
        if not (folder / "run").exists():
            play(folder, options, lab_options)
        report(folder, options)


if __name__ == "__main__":
    main()
