#!/usr/bin/python3
"""Sums up what `tally sim run --costs` wrote: by second, and over a storm by kind of router."""
import argparse
import csv
from collections import defaultdict
from pathlib import Path

from runs import table

Row = dict[str, float]
LONGEST = ("longest_step_ms", "longest_gap_ms")
COUNTS = ["cpu_ms", *LONGEST, "checks", "searches", "traces", "shed", "link_failures", "sealed"]
SIZES = ["control", "advertisement", "advertisement_offers", "record", "inventory", "exchange", "copy"]


def total(rows: list[Row]) -> Row:
    return {key: max(row[key] for row in rows) if key in LONGEST else sum(row[key] for row in rows) for key in rows[0]}


def cells(sums: Row, routers: int = 1) -> list[str]:
    counts = (f"{sums[key] / (1 if key in LONGEST else routers):.0f}" for key in COUNTS)
    return [*counts, *(f"{sums[kind + '_bytes'] / routers / 1e6:.2f}" for kind in SIZES)]


def busiest(rows: list[Row]) -> float:
    """The most packets that one router forwarded, against the mean."""
    forwarded = [row["forwarded"] for row in rows]
    return max(forwarded) * len(rows) / max(sum(forwarded), 1)


def kinds_of(calm: dict[str, Row]) -> dict[str, list[str]]:
    """By what the routers did before the storm."""
    ingresses = sorted((name for name in calm if calm[name]["offered"]), key=lambda name: -calm[name]["offered"])
    hubs = sorted((name for name in calm if not calm[name]["offered"]), key=lambda name: -calm[name]["forwarded"])
    return {"the largest ingress": ingresses[:1], "the 10 largest": ingresses[:10], "the 10 busiest hubs": hubs[:10],
            "the smaller half of the ingresses": ingresses[len(ingresses) // 2:], "all that stay up": list(calm)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--storm", type=int, nargs=2, default=[21, 40], metavar=("FROM", "UNTIL"), help="in seconds")
    args = parser.parse_args()
    if not (args.run / "costs.csv").is_file():
        parser.error(f"{args.run} has no costs.csv: run the scenario with --costs")
    by_second: dict[int, list[Row]] = defaultdict(list)
    by_router: dict[str, list[Row]] = defaultdict(list)
    with (args.run / "costs.csv").open() as file:
        for line in csv.DictReader(file):
            rows = by_router[line.pop("router")]
            rows.append({key: float(value) for key, value in line.items()})
            by_second[int(line["second"])].append(rows[-1])
    heading = [*COUNTS, *(f"{kind}, MB" for kind in SIZES)]
    seconds = {second: total(rows) for second, rows in sorted(by_second.items())}
    print(table(["second", "delivered, %", *heading, "busiest, against the mean"],
                [[second, f"{100 * sums['delivered'] / max(sums['offered'], 1):.1f}", *cells(sums),
                  f"{busiest(by_second[second]):.1f}"] for second, sums in seconds.items()]))
    first, end = args.storm
    calm, storm = {}, {}
    for name, rows in by_router.items():
        before = [row for row in rows if row["second"] < first]
        during = [row for row in rows if first <= row["second"] < end]
        if before and during and len(during) == end - first:
            calm[name], storm[name] = total(before), total(during)
    print(table([f"each router, seconds {first} to {end}", *heading],
                [[kind, *cells(total([storm[name] for name in names]), len(names))]
                 for kind, names in kinds_of(calm).items() if names]))


if __name__ == "__main__":
    main()
