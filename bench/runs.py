"""Runs scenarios, several at once, and reads each run's figures as scripts/check-run judges them."""
import argparse
import copy
import json
import math
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import yaml

ROOT = Path(__file__).resolve().parent.parent
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
VERDICTS = ["none", "congested", "unstable", "lossy", "accused", "convicted"]  # weakest first


@dataclass
class Outcome:
    figures: dict  # by check-run's names
    misses: list  # the names of those beyond their limits
    harm: list  # (seconds into the scenario, packets)
    verdict: str  # the strongest that a correct router reached on an attacker
    status: int  # of tally: 1 if its own checks found a broken promise

    def __getitem__(self, name):
        return self.figures.get(name, math.nan)

    def harmed(self, since=0):
        return sum(packets for t, packets in self.harm if t >= since)


def arguments(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="runs at once (default: one a core)")
    return parser


def example(name):
    """A file of examples/scenarios, as a mapping that can be changed and run from anywhere."""
    file = ROOT / "examples" / "scenarios" / f"{name}.yaml"
    scenario = yaml.safe_load(file.read_text())
    scenario["topology"] = str((file.parent / scenario["topology"]).resolve())
    return scenario


def one_customer(seed, duration_s=75, victim_pps=500, background_pps=1000, new_flows=1, victim_bytes=400,
                 **attack):
    """one-customer.yaml with another attack, less background traffic, and no limits but the promises."""
    scenario = copy.deepcopy(example("one-customer"))
    del scenario["expect"]
    scenario.update(seed=seed, duration_s=duration_s)
    scenario["traffic"].update(pps_per_router=background_pps, new_flows=new_flows)
    scenario["traffic"]["streams"][0].update(pps=victim_pps, size=victim_bytes)
    scenario["events"][0]["attack"].update(attack)
    return scenario


def run(scenario, mode="sim", tally=TALLY, more_figures=None):
    return run_with_totals(scenario, tally, mode, more_figures)[0]


def run_with_totals(scenario, tally, mode="sim", more_figures=None):
    """The run's Outcome, and the totals of its report. `more_figures` is given the folder of the run's records."""
    with tempfile.TemporaryDirectory(prefix="tally-bench-") as folder:
        file, out = Path(folder) / "scenario.yaml", Path(folder) / "run"
        file.write_text(yaml.safe_dump(scenario))
        threads = ["--threads", "1"] if mode == "sim" else []
        ran = subprocess.run([tally, mode, "run", file, "--out", out, *threads], capture_output=True, text=True)
        if ran.returncode not in (0, 1):
            sys.exit(f"{scenario['name']}, seed {scenario['seed']}: exit status {ran.returncode}\n{ran.stderr}")
        outcome = read_outcome(file, out, ran.returncode)
        outcome.figures.update(more_figures(out) if more_figures else {})
        return outcome, json.loads((out / "report.json").read_text())["totals"]


def run_all(scenarios, jobs, **how):
    """Takes {key: scenario} and gives {key: Outcome}."""

    def run_one(key):
        outcome = run(scenarios[key], **how)
        shown = dict.fromkeys(["bypass_s", "excluded_s", *outcome.misses])
        print(key, "missed" if outcome.misses else "holds", *(f"{n}={outcome[n]:.4g}" for n in shown), file=sys.stderr)
        return outcome

    with ThreadPoolExecutor(jobs) as pool:
        return dict(zip(scenarios, pool.map(run_one, scenarios)))


def read_outcome(file, out, status):
    judged = subprocess.run([ROOT / "scripts" / "check-run", file, out], capture_output=True, text=True)
    if judged.stderr:
        sys.exit(judged.stderr)
    rows = [line.split() for line in judged.stdout.splitlines()[:-1]]
    info = json.loads((out / "run.json").read_text())
    return Outcome(
        figures={row[1]: float(row[2]) for row in rows},
        misses=[row[1] for row in rows if row[0] == "MISS"],
        harm=[(row["t"] - info["started_at"], row["packets"]) for row in json_lines(out / "harm.jsonl")],
        verdict=strongest_verdict(out, info),
        status=status,
    )


def strongest_verdict(out, info):
    attackers = set(info["compromised"])
    logs = (json_lines(out / "routers" / name / "events.jsonl") for name in set(info["routers"]) - attackers)
    reached = (e["verdict"] for log in logs for e in log if e["event"] == "excluded" and attackers & set(e["routers"]))
    return max(reached, key=VERDICTS.index, default="none")


def json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def worst(outcomes, name):
    return max((outcome[name] for outcome in outcomes if not math.isnan(outcome[name])), default=math.nan)


def seconds(value):
    return "-" if math.isnan(value) else "never" if math.isinf(value) else f"{value:.2f}"


def table(header, rows):
    return "".join("| " + " | ".join(map(str, row)) + " |\n" for row in [header, ["---"] * len(header), *rows])
