#!/usr/bin/python3
"""Times each step from an attacker's first harm to its conviction, from the records of lab runs or simulations.

All figures are seconds after the attack's first harm, but for the last rows, which count from a verdict's first disk.
"""
import argparse
import json
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Row = dict[str, Any]
WANTED = ('"traced"', '"accused"', '"convicted"')  # most lines of a large run are not worth parsing


def rows_of(file: Path) -> list[Row]:
    return [json.loads(line) for line in file.read_text().splitlines()]


class Records:
    def __init__(self, folder: Path) -> None:
        info = json.loads((folder / "run.json").read_text())
        self.names: list[str] = info["routers"]
        self.correct = set(self.names) - set(info["compromised"])
        self.attacks = [set(row["routers"]) for row in rows_of(folder / "faults.jsonl") if row["kind"] == "attack"]
        self.harm = rows_of(folder / "harm.jsonl")
        self.events: dict[str, list[Row]] = defaultdict(list)
        for router in self.correct:
            for line in (folder / "routers" / router / "events.jsonl").read_text().splitlines():
                if any(word in line for word in WANTED):
                    event = json.loads(line)
                    self.events[event["event"]].append(event | {"at": router})

    def obeyed(self, attackers: set[str], verdicts: set[str]) -> list[float]:
        """When each correct router first obeyed such a verdict on one of them, in order."""
        times = dict.fromkeys(self.correct, math.inf)
        for event in self.events["excluded"]:
            if event["verdict"] in verdicts and attackers & set(event["routers"]):
                times[event["at"]] = min(times[event["at"]], event["t"])
        return sorted(times.values())


def first(times: Iterable[float]) -> float:
    return min(times, default=math.inf)


def steps(run: Records, attackers: set[str], harm: list[Row]) -> dict[str, float]:
    began = first(row["t"] for row in harm)
    routes = [[run.names[router] for router in route] for row in harm for route in row["routes"]]
    traces = [e for e in run.events["traced"] if e["t"] >= began and e["route"] in routes and "waited_ms" in e]
    blamed, convicted = run.obeyed(attackers, {"accused", "convicted"}), run.obeyed(attackers, {"convicted"})
    verdicts = sorted(min(times) for name, times in arrivals(run).items() if attackers & set(name.split(":")))
    times = {
        "damage reported": first(max(began, e["t"] - e["waited_ms"] / 1000) for e in traces),
        "trace begun": first(e["t"] for e in traces),
        "blame stored": blamed[0],
        "half of the routers obey": statistics.median_low(blamed),
        "all obey (excluded_s)": blamed[-1],
        "last harm (bypass_s)": max(row["t"] for row in harm),
        "second verdict stored": first(verdicts[1:]),
        "conviction stored": convicted[0],
        "all obey that (named_s)": convicted[-1],
    }
    return {step: when - began for step, when in times.items()}


def arrivals(run: Records) -> dict[str, list[float]]:
    times = defaultdict(list)
    for event in run.events["excluded"]:
        times[event["id"]].append(event["t"])
    return times


def show(name: str, cells: Iterable[float | str]) -> None:
    texts = (cell if isinstance(cell, str) else "-" if math.isinf(cell) else f"{cell:.3f}" for cell in cells)
    print(f"{name:34}" + "".join(f"{text:>16}" for text in texts))


def report(folder: Path) -> None:
    run = Records(folder)
    harms = ((routers, [row for row in run.harm if row["router"] in routers]) for routers in run.attacks)
    columns = {"+".join(sorted(routers)): steps(run, routers, harm) for routers, harm in harms if harm}
    show(str(folder)[-34:], columns)
    for step in next(iter(columns.values()), {}):
        show(step, (column[step] for column in columns.values()))
    floods = arrivals(run).values()
    if floods:
        show(f"{len(floods)} verdicts, {len(run.events['traced'])} traces", ["median", "worst"])
        for name, measure in ("half", statistics.median), ("all", max):
            spreads = [measure(times) - min(times) for times in floods]  # type: ignore[operator]
            show(f"a verdict reaches {name}", [statistics.median(spreads), max(spreads)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", type=Path, nargs="+", help="folders from `tally lab run` or `tally sim run`")
    for folder in parser.parse_args().runs:
        if not (folder / "run.json").is_file():
            parser.error(f"{folder} holds no records of a run: it has no run.json")
        report(folder)


if __name__ == "__main__":
    main()
