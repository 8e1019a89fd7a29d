"""What a lab's routers did between any two moments: by the totals that they wrote after each turn, and by perf."""
import json
import os
import re
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from mechanisms import shares

Span = tuple[float, float]  # in Unix seconds

# As in testbed/lab/node/turn_log.h.
COLUMNS = ("t", "computed_s", "queued_s", "all_threads_s", "offered", "shed", "unoffered", "forwarded",
           "signature_checks", "searches", "advertisements", "writes", "blame_written_at")


class Totals(dict[str, float]):
    def __truediv__(self, by: float) -> "Totals":
        return Totals({name: value / by for name, value in self.items()})


class Turns:
    def __init__(self, run: Path) -> None:
        self.started_at: float = json.loads((run / "run.json").read_text())["started_at"]
        self.routers = {}
        for file in run.glob("routers/*/turns.bin"):
            columns = np.fromfile(file).reshape(-1, len(COLUMNS)).T.copy()
            self.routers[file.parent.name] = dict(zip(COLUMNS, columns), turns=np.arange(columns.shape[1], dtype=float))

    def within(self, spans: list[Span], routers: Iterable[str] = ()) -> Totals:
        """A turn's work is spread over the time since the turn before."""
        totals = Totals.fromkeys((*COLUMNS, "turns"), 0.0)
        for router in routers or self.routers:
            columns = self.routers[router]
            for name, column in columns.items():
                totals[name] += np.diff(np.interp(spans, columns["t"], column)).sum() if spans else 0
        return Totals(totals)

    def between(self, start: float, end: float, routers: Iterable[str] = ()) -> Totals:
        return self.within([(start, end)], routers)

    def blame_written_before(self, router: str, when: float) -> float:
        times = self.routers[router]["blame_written_at"]
        return float(times[(times > 0) & (times <= when)].max(initial=0)) or when


class Profile:
    """Empty if perf has not run."""

    @staticmethod
    def record(file: Path, seconds: float) -> None:
        cores = ",".join(map(str, os.sched_getaffinity(0)))
        subprocess.run(["perf", "record", "-q", "-N", "-F", "199", "-k", "CLOCK_REALTIME", "-C", cores, "-o", file,
                        "sleep", str(seconds)], stderr=subprocess.DEVNULL)

    def __init__(self, file: Path) -> None:
        command = ["perf", "script", "-i", str(file), "--comms", "tallyd-lab", "-F", "time,ip,sym,dso"]
        text = subprocess.run(command, capture_output=True, text=True).stdout if file.exists() else ""
        lines = re.findall(r"^ *([\d.]+): +\w+ (.*) \((?:.*/)?(.*)\)$", text, re.M)
        self.samples = [(float(time), f"{library} {symbol}") for time, symbol, library in lines]

    def places(self, spans: list[Span]) -> Counter[str]:
        return Counter(place for time, place in self.samples if any(start <= time < end for start, end in spans))

    def share(self, mechanism: str, spans: list[Span]) -> float:
        report = "\n".join(f"{count} {place}" for place, count in self.places(spans).items())
        return sum(share for (_, name), share in shares(report).items() if name == mechanism)
