#!/usr/bin/python3
"""What steering does to a mesh with no attacker, beside `observe_only`."""
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import yaml

import runs

STREAM_NOISE, TOTAL_NOISE = 0.005, 0.001  # of the packets sent


@dataclass(frozen=True)
class Load:
    map: str
    pps: int  # a router
    streams: tuple  # from, to, packets/s
    duration_s: int = 60
    seeds: int = 3


LOADS = [
    Load("abilene", 2000, (("seattle", "new-york", 300), ("new-york", "los-angeles", 100))),
    Load("ladder", 1000, (("m0", "m6", 500), ("n0", "s6", 100))),
    Load("geant", 300, (("pt", "fi", 300), ("fi", "pt", 200), ("be", "hu", 50))),
    Load("geant", 3000, (("pt", "fi", 300), ("ie", "gr", 100), ("be", "hu", 50))),
    Load("sprint", 300, (("stockton-ca6569", "orlando-fl4108", 200), ("orlando-fl4108", "stockton-ca6569", 50))),
    Load("harrowgate", 2000, (("yul-e4", "hou-e5", 500), ("pdx-e3", "phl-e0", 100)), duration_s=30, seeds=1),
]


@dataclass
class Result:
    total_loss: float
    stream_losses: list
    reordered: float
    verdicts: list  # the counts of `congested`, `unstable` and `lossy`


def scenario(load, seed, observe_only):
    topology = yaml.safe_load((runs.ROOT / "examples" / "topologies" / f"{load.map}.yaml").read_text())
    for link in topology["links"]:
        link.pop("capacity_mbps", None)
    streams = [{"name": f"s{i}", "from": start, "to": end, "pps": pps} for i, (start, end, pps) in enumerate(load.streams)]
    return {"name": load.map, "seed": seed, "duration_s": load.duration_s, "topology": topology,
            "protocol": {"k": 2, "max_compromised": 3, "observe_only": observe_only},
            "network": {"clock_skew_ms": 50, "congestion_loss": 0.01, "wire_loss": 0.002},
            "traffic": {"pps_per_router": load.pps, "burstiness": 3, "new_flows": 0.05, "streams": streams}}


def measure(load, seed, observe_only):
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as folder:
        file, out = Path(folder) / "scenario.yaml", Path(folder) / "run"
        file.write_text(yaml.safe_dump(scenario(load, seed, observe_only)))
        ran = subprocess.run([runs.TALLY, "sim", "run", file, "--out", out, "--threads", "1"], capture_output=True, text=True)
        if ran.returncode not in (0, 1):
            sys.exit(ran.stderr)
        outcome = runs.read_outcome(file, out, ran.returncode)
        seconds = runs.json_lines(out / "streams.jsonl")
    total = lambda i, key: sum(second[key] for second in seconds if second["stream"] == f"s{i}")
    result = Result(outcome["total_loss"], [1 - total(i, "delivered") / total(i, "sent") for i in range(len(load.streams))],
                    outcome["reordered"], [int(outcome[f"honest_{v}"]) for v in ("congested", "unstable", "lossy")])
    print(load.map, load.pps, seed, observe_only, result, f"exit status {ran.returncode}", file=sys.stderr)
    return result


def row(load, seed, steered, observed):
    streams = list(zip(steered.stream_losses, observed.stream_losses))
    pair = lambda ours, theirs, noise: f"**{ours:.2%} / {theirs:.2%}**" if ours > theirs + noise else f"{ours:.2%} / {theirs:.2%}"
    return [load.map, load.pps, seed, pair(steered.total_loss, observed.total_loss, TOTAL_NOISE),
            ", ".join(pair(*losses, STREAM_NOISE) for losses in streams), pair(steered.reordered, observed.reordered, STREAM_NOISE),
            *(f"{ours} / {theirs}" for ours, theirs in zip(steered.verdicts, observed.verdicts))]


PREAMBLE = f"""# Steering beside none

From `bench/steering.py`, in the simulator, with no attacker and no fault. Customers are bursty and their flows long, wires lose
0.2%, and links are sized so that shortest paths lose about 1% in queues. The load is in packets/s a router. A run lasts 60 s, and 30 s on Harrowgate.

Each cell is *with steering / with `observe_only`*, on the same traffic. It is **bold** where steering is worse by over {TOTAL_NOISE:.1%} of
all packets, or {STREAM_NOISE:.1%} of a stream's. *Reordered* is of the stream that has most. The last three columns count verdicts.

"""


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("maps", nargs="*", help="only these")
    args = parser.parse_args()
    cases = [(load, seed) for load in LOADS if load.map in (args.maps or [load.map]) for seed in range(1, load.seeds + 1)]
    with ThreadPoolExecutor(args.jobs) as pool:  # the longest runs begin first
        pairs = {case: [pool.submit(measure, *case, observe_only) for observe_only in (False, True)] for case in reversed(cases)}
    rows = [row(*case, *(run.result() for run in pairs[case])) for case in cases]
    table = runs.table(["map", "load", "seed", "total loss", "each stream's loss", "reordered", "`congested`", "`unstable`", "`lossy`"], rows)
    print(PREAMBLE + table)


if __name__ == "__main__":
    main()
