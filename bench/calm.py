#!/usr/bin/python3
"""Verdicts in 1,000 router-hours of crashes, drains and congestion, with no attacker."""
import json
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml

import runs

MAP = runs.ROOT / "examples" / "topologies" / "geant.yaml"
DURATION_S, MEAN_GAP_S = 900, 20
MEMORY_S = 600  # five half-lives of the penalty

PREAMBLE = """# Verdicts with no attacker

From `bench/calm.py`, in the simulator: {hours:.0f} router-hours on GEANT, whose links are sized to lose 1% in queues. About every {gap} s a router
crashes or is drained, or a customer's traffic doubles. That made {crashes} crashes. Each verdict is counted once for each time that it came,
by the most crashes that one of its routers had had in the ten minutes before.

"""


def scenario(seed, routers):
    dice = random.Random(seed)
    events, at = [], 0
    while (at := at + 1 + dice.expovariate(1 / MEAN_GAP_S)) < DURATION_S - 30:
        router = [dice.choice(routers)]
        fault = dice.choice([{"crash": router}, {"crash": router}, {"drain": router}, {"surge": {"customer": "c0", "factor": 2}}])
        events.append({"at_s": round(at, 2), "for_s": round(dice.uniform(0.1, 15), 2), **fault})
    return {"name": "calm", "seed": seed, "duration_s": DURATION_S, "topology": str(MAP), "events": events,
            "protocol": {"k": 2, "max_compromised": 3},
            "network": {"clock_skew_ms": 50, "congestion_loss": 0.01, "wire_loss": 0.002},
            "traffic": {"pps_per_router": 100, "burstiness": 3, "new_flows": 0.05}}


def verdicts(out):
    """Each exclusion as (time, verdict, routers), from the first router that held it."""
    held = sorted((event["t"], event["id"], event["event"], event["verdict"], event["routers"])
                  for log in out.glob("routers/*/events.jsonl") for event in runs.json_lines(log)
                  if event["event"] in ("excluded", "readmitted") and event["verdict"] != "congested")
    lifted = {}
    for t, name, event, verdict, routers in held:
        if event == "readmitted":
            lifted[name] = True
        elif lifted.get(name, True):
            lifted[name] = False
            yield t, verdict, routers


def measure(seed, routers):
    plan = scenario(seed, routers)
    crashes = [(event["at_s"], event["crash"][0]) for event in plan["events"] if "crash" in event]
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as folder:
        file, out = Path(folder) / "scenario.yaml", Path(folder) / "run"
        file.write_text(yaml.safe_dump(plan))
        ran = subprocess.run([runs.TALLY, "sim", "run", file, "--out", out, "--threads", "1"], capture_output=True, text=True)
        if ran.returncode not in (0, 1):
            sys.exit(f"seed {seed}: exit status {ran.returncode}\n{ran.stderr}")
        began = json.loads((out / "run.json").read_text())["started_at"]
        found = Counter()
        for t, verdict, named in verdicts(out):
            recent = Counter(router for at, router in crashes if router in named and 0 <= t - began - at < MEMORY_S)
            most = max(recent.values(), default=0)
            found[verdict, min(most, 3)] += 1
            if most < 2 or verdict != "unstable":
                print(f"seed {seed}, {t - began:.0f} s: {verdict} {named}", file=sys.stderr)
    return len(crashes), found


def main():
    parser = runs.arguments(__doc__)
    parser.add_argument("--runs", type=int, default=100, help="of ten router-hours each (default: 100)")
    args = parser.parse_args()
    routers = [router["name"] for router in yaml.safe_load(MAP.read_text())["routers"]]
    with ThreadPoolExecutor(args.jobs) as pool:
        crashes, counts = zip(*pool.map(lambda seed: measure(seed, routers), range(1, args.runs + 1)))
    found = sum(counts, Counter())
    rows = [[f"`{verdict}`", *(found[verdict, most] for most in range(4))] for verdict in runs.VERDICTS[2:]]
    text = PREAMBLE.format(hours=args.runs * DURATION_S * len(routers) / 3600, gap=MEAN_GAP_S, crashes=sum(crashes))
    print(text + runs.table(["verdict", "no crash", "one", "two", "three or more"], rows))


if __name__ == "__main__":
    main()
