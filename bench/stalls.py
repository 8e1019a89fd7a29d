#!/usr/bin/python3
"""Harrowgate as 640 processes on a host that takes CPU away for a while. Prints what the routers did in each period.

It shows whether a shortage feeds itself: once the host is quiet again, the last rows should look like the first.
A smaller machine can run a few --sites, or all of it in the simulator, which charges each router for its work.
"""
import argparse
import collections
import contextlib
import csv
import json
import math
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import runs
import yaml
from cut import cut

STEP_S = 0.02
PERIOD_S = 10


def threads_under(process: int) -> Iterator[tuple[int, int]]:
    """Each with its process."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{process}/task").iterdir():
            yield process, int(thread.name)
            for child in (thread / "children").read_text().split():
                yield from threads_under(int(child))


def routers_under(lab: int) -> list[int]:
    processes = {process for process, _ in threads_under(lab)}
    return sorted(one for one in processes if Path(f"/proc/{one}/comm").read_text().startswith("tallyd"))


def confine(lab: int, cores: list[int]) -> None:
    for _, thread in threads_under(lab):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)


def tell(routers: list[int], what: signal.Signals) -> None:
    for router in routers:
        with contextlib.suppress(ProcessLookupError):
            os.kill(router, what)


def pauses_of(routers: int, args: argparse.Namespace) -> Iterator[tuple[float, float, list[int]]]:
    """For the simulator: when each begins, its length, and the routers that stop."""
    dice = random.Random(args.seed)
    chosen = dice.sample(range(routers), round(args.some * routers))
    for first in range(0, len(chosen) if args.paused else 0, args.together):
        second = max(args.begin, 0)
        while (second := second + dice.expovariate(pauses_each_s(args))) < args.end:
            length = min(dice.uniform(0, args.longest), args.end - second) + STEP_S
            yield round(second, 3), round(length, 3), chosen[first:first + args.together]
            second += length


def pauses_each_s(args: argparse.Namespace) -> float:
    """Of a router that is running."""
    return float(args.paused / (1 - args.paused) / (args.longest / 2))


def disturb(lab: "subprocess.Popen[bytes]", log: Path, size: int, args: argparse.Namespace) -> None:
    began: float | None = None

    def second() -> float:
        """Of the scenario. Negative before that has begun."""
        nonlocal began
        if began is None and "has converged" in log.read_text():
            began = time.monotonic()
        return -1 if began is None else time.monotonic() - began

    while lab.poll() is None and (second() < args.begin or len(routers_under(lab.pid)) < size):
        time.sleep(0.2)
    dice, cores = random.Random(args.seed), sorted(os.sched_getaffinity(0))
    routers = routers_under(lab.pid)
    chosen = dice.sample(routers, round(args.some * len(routers)))
    groups = [chosen[at:at + args.together] for at in range(0, len(chosen), args.together)]
    until: dict[int, float] = {}
    confine(lab.pid, cores[:args.cores])
    try:
        while lab.poll() is None and second() < args.end:
            for index, group in enumerate(groups):
                if index in until and time.monotonic() >= until[index]:
                    tell(group, signal.SIGCONT)
                    del until[index]
                elif index not in until and dice.random() < STEP_S * pauses_each_s(args):
                    tell(group, signal.SIGSTOP)
                    until[index] = time.monotonic() + dice.uniform(0, args.longest)
            time.sleep(STEP_S)
    finally:
        tell(chosen, signal.SIGCONT)
        confine(lab.pid, cores[:args.cores_after])


def rows_of(file: Path) -> Iterator[Any]:
    return map(json.loads, file.read_text().splitlines())


def sampled_work(run: Path, info: Any) -> Iterator[tuple[float, dict[str, Any]]]:
    """What one router did in about a second, with its time."""
    for router in info["routers"]:
        before: dict[str, float] = {}
        for sample in rows_of(run / "routers" / router / "samples.jsonl"):
            totals = {**sample["totals"].pop("control"), **sample["totals"]}
            yield sample["t"], {name: value - before.get(name, 0) for name, value in totals.items()}
            before = totals


def simulated_work(run: Path, info: Any) -> Iterator[tuple[float, dict[str, Any]]]:
    """The same, under the same names. It has no count of segments."""
    for line in csv.DictReader((run / "costs.csv").read_text().splitlines()):
        row = {name: float(value) for name, value in line.items() if name != "router"}
        sizes = {f"{kind}.bytes": row[f"{kind}_bytes"] for kind in ("advertisement", "record", "exchange", "inventory")}
        yield info["started_at"] + row["second"], {
            **sizes, "cpu_s": row["cpu_ms"] / 1000, "packets_forwarded": row["forwarded"],
            "signature_checks": row["checks"], "control_bytes": row["control_bytes"]}


def periods_of(run: Path) -> dict[int, collections.Counter[str]]:
    """Sums over all routers, by the period's first second."""
    info = json.loads((run / "run.json").read_text())
    periods: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)

    def period(t: float) -> collections.Counter[str]:
        return periods[int((t - info["started_at"]) // PERIOD_S * PERIOD_S)]

    for t, counts in (simulated_work if (run / "costs.csv").exists() else sampled_work)(run, info):
        period(t).update(counts)
    for router in info["routers"]:
        for event in rows_of(run / "routers" / router / "events.jsonl"):
            period(event["t"])[event["event"]] += 1
            if event["event"] in ("link_down", "link_blocked", "alarm", "excluded"):
                words = event.get("verdict") or re.sub(r"\S*[\d-]\S*", "#", event.get("detail", ""))
                period(event["t"])[f"{event['event']}: {words[:60]}"] += 1
    return {first: sums for first, sums in sorted(periods.items()) if 0 <= first < info["duration_s"]}


def show(run: Path) -> None:
    periods = periods_of(run)
    print("For each second, in the whole mesh. Control is in kB, and segments are those held, in thousands.")
    print("from cores khops segments checks links_down traces moves seals control")
    segments = 0
    for first, sums in periods.items():
        rate = {name: total / PERIOD_S for name, total in sums.items()}
        segments += sums["segments"]
        kinds = {name.split(".")[-2]: size for name, size in rate.items() if name.endswith(".bytes")}
        kinds.pop("chunks", None)  # they carry the messages
        largest = ", ".join(f"{kind[:6]} {size / 1e3:.0f}" for kind, size in collections.Counter(kinds).most_common(3))
        counts = (f"{rate.get(name, 0):.0f}" for name in ("signature_checks", "link_down", "traced", "moved", "epoch"))
        print(first, f"{rate['cpu_s']:.2f} {rate['packets_forwarded'] / 1e3:.0f}", segments // 1000, *counts,
              f"{rate['control_bytes'] / 1e3:.0f}: {largest}")
    print("\nThe commonest events, in each period")
    whole = sum(periods.values(), collections.Counter[str]())
    for name in [name for name, _ in whole.most_common() if ": " in name][:10]:
        print(name, *(sums[name] for sums in periods.values()))


def show_times(run: Path, end: float) -> None:
    """Of the last correct router. check-run passes over those that were paused, which here are all."""
    info = json.loads((run / "run.json").read_text())
    correct = set(info["routers"]) - set(info["compromised"])
    logs = [list(rows_of(run / "routers" / router / "events.jsonl")) for router in correct]

    def last_to(event: str, counts: Callable[[Any], bool], time: str = "t") -> float:
        firsts = (min((e[time] for e in log if e["event"] == event and counts(e)), default=math.inf) for log in logs)
        return float(max(firsts))

    def reached(verdicts: list[str], group: set[str]) -> float:
        return last_to("excluded", lambda e: e["verdict"] in verdicts and bool(group & set(e["routers"])))

    print("\nSeconds from each attack's first harm until it ended, was excluded and was named")
    for group in (set(fault["routers"]) for fault in rows_of(run / "faults.jsonl") if fault["kind"] == "attack"):
        harm = [row["t"] for row in rows_of(run / "harm.jsonl") if row["router"] in group and row["packets"]]
        times = (max(harm), reached(runs.VERDICTS[2:], group), reached(["convicted"], group)) if harm else ()
        print(*sorted(group), *(runs.seconds(one - min(harm)) for one in times))
    ended = info["started_at"] + end
    sealed = last_to("epoch", lambda e: e["epoch"] >= ended, "epoch")
    print("Seconds from the shortage's end to the last router's first sealed epoch:", runs.seconds(sealed - ended))


def scenario_of(args: argparse.Namespace) -> tuple[dict[str, Any], int]:
    """And how many routers it has."""
    scenario = runs.example(args.scenario) | {"seed": args.seed, "duration_s": args.duration}
    topology = yaml.load(Path(scenario["topology"]).read_text(), yaml.CSafeLoader)
    if args.sites:
        cut(scenario, args.sites)
        topology = scenario["topology"]
    names = [router["name"] for router in topology["routers"]]
    if args.pps:
        scenario["traffic"]["pps_per_router"] = args.pps
    if args.wide:
        del scenario["network"]["congestion_loss"]
    if args.simulate:
        scenario["network"] |= {"cores_per_router": args.simulate, "batch_ms": 20}
        scenario["protocol"]["dead_time_ms"] = 800
        scenario["events"] += [{"at_s": at, "for_s": length, "pause": [names[one] for one in group]}
                               for at, length, group in pauses_of(len(names), args)]
    return scenario, len(names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--scenario", default="harrowgate", help="of examples/scenarios")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=100)
    parser.add_argument("--begin", type=float, default=10, help="the first second; -1 includes the cold start")
    parser.add_argument("--end", type=float, default=50)
    parser.add_argument("--cores", type=int, help="how many the routers keep")
    parser.add_argument("--cores-after", type=int, help="how many they have after the shortage, as on a slow host")
    parser.add_argument("--paused", type=float, default=1 / 3, help="for this share of its time a router stands")
    parser.add_argument("--longest", type=float, default=0.6, help="pause, in seconds")
    parser.add_argument("--together", type=int, default=1, help="routers stop at once, as those of one virtual core do")
    parser.add_argument("--some", type=float, default=1, help="the share of the routers that are ever stopped")
    parser.add_argument("--sites", type=int, help="only so many of them")
    parser.add_argument("--pps", type=int, help="for each router, in place of the scenario's")
    parser.add_argument("--wide", action="store_true", help="no capacities: at a low rate, control would fill them")
    parser.add_argument("--simulate", type=float, metavar="CORES", help="in the simulator, with so many a router")
    parser.add_argument("--keep", type=Path, help="a new folder for the run's records")
    args = parser.parse_args()
    if not (0 <= args.paused < 1 and 0 <= args.some <= 1 and args.longest > 0 and args.together > 0):
        parser.error("--paused and --some are shares, and --longest and --together are above 0")
    scenario, routers = scenario_of(args)
    with tempfile.TemporaryDirectory() as temporary:
        file, log, run = Path(temporary, "scenario.yaml"), Path(temporary, "log"), args.keep or Path(temporary, "run")
        file.write_text(yaml.safe_dump(scenario))
        threads = str(len(os.sched_getaffinity(0)))
        command = ["sim", "run", "--costs", "--threads", threads] if args.simulate else ["lab", "run"]
        with log.open("w") as out, subprocess.Popen([runs.TALLY, *command, file, "--out", run], stdout=out) as lab:
            if not args.simulate:
                disturb(lab, log, routers, args)
        if lab.returncode > 1:
            raise SystemExit(log.read_text())
        show(run)
        show_times(run, args.end)
        outcome = runs.read_outcome(file, run, lab.returncode)
    shown = "wrongly_blamed honest_lossy honest_unstable routers_not_sealing total_loss".split()
    print(*(f"{name}={outcome[name]:.3g}" for name in shown))


if __name__ == "__main__":
    main()
