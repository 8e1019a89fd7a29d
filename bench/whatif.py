#!/usr/bin/python3
"""Sets the forecasts of `tally whatif` beside what then happens: it drains or crashes random routers of a lab in turn.

Prints, for each, by how many points of load the forecast missed the links that changed.
"""
import argparse
import json
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
Loads = dict[tuple[str, str], float]
CHANGED = 3  # points, in the forecast or in fact
SAMPLES = 8


class Lab:
    def __init__(self, programs: Path, folder: Path) -> None:
        self.programs, self.folder = programs, folder

    def tally(self, *words: str | Path) -> str:
        return subprocess.run([self.programs / "tally", *words], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                              text=True, check=False).stdout

    def ask(self, *words: str) -> Any:
        return json.loads(self.tally(*words, "--json", "--lab", self.folder))

    def loads(self) -> Loads:
        """In percent, as the routers themselves measure them."""
        sums: Loads = {}
        for _ in range(SAMPLES):
            for row in self.ask("show", "neighbors")["neighbors"]:
                link = (row["router"], row["name"])
                sums[link] = sums.get(link, 0) + 100 * row["load"] / SAMPLES
            time.sleep(0.5)
        return sums


def try_one(lab: Lab, router: str, kind: str, settle_s: float) -> list[float]:
    before = lab.loads()
    began = time.monotonic()
    answer = lab.ask("whatif", f"--{kind}", router)
    took = time.monotonic() - began
    forecast = {(row["from"], row["to"]): row["then_percent"] or 0 for row in answer["links"]}
    lasts_s = settle_s + SAMPLES
    lab.tally("lab", "do", "--dir", lab.folder, json.dumps({"drain" if kind == "drain" else "crash": [router],
                                                            "for_s": lasts_s}))
    began = time.monotonic()
    time.sleep(settle_s)
    after = lab.loads()
    changed = [link for link in after
               if max(abs(after[link] - before[link]), abs(forecast.get(link, 0) - before[link])) >= CHANGED]
    misses = [abs(after[link] - forecast.get(link, 0)) for link in changed]
    print(f"{router:14} {took:5.2f} s  moved {answer['moved_mbps']:7.1f}  lost {answer['lost_mbps']:6.1f} Mbit/s  "
          f"fullest {max(forecast.values()):4.0f}% for {max(after.values()):4.0f}%  {len(misses):4} links changed, "
          f"{sum(miss > 10 for miss in misses):3} missed by over 10, worst {max(misses, default=0):3.0f}", flush=True)
    time.sleep(max(0.0, began + lasts_s - time.monotonic()) + settle_s)
    return misses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="its events are not played")
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin")
    parser.add_argument("--kind", choices=["drain", "lose"], default="drain")
    parser.add_argument("--routers", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--settle-s", type=float, default=15)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(options.bin, Path(folder) / "lab")
        try:
            lab.tally("lab", "up", options.scenario, "--dir", lab.folder)
            time.sleep(options.settle_s)
            began = time.monotonic()
            ranked = lab.ask("whatif", "--each", options.kind)["routers"]
            print(f"ranked {len(ranked)} routers in {time.monotonic() - began:.2f} s", flush=True)
            in_use = sorted(row["router"] for row in ranked if row["moved_mbps"] > 0)
            chosen = random.Random(options.seed).sample(in_use, min(options.routers, len(in_use)))
            misses = [miss for router in chosen for miss in try_one(lab, router, options.kind, options.settle_s)]
        finally:
            lab.tally("lab", "down", "--dir", lab.folder)
    if misses:
        print(f"{len(misses)} links changed: missed by {statistics.median(misses):.1f} at the median, "
              f"by over 10 for {sum(miss > 10 for miss in misses)}, and by {max(misses):.0f} at worst")


if __name__ == "__main__":
    main()
