"""The work that the main job takes, counted and not timed: cuts of Harrowgate in the simulator.

Each figure may be exceeded by a little more than other seeds differ, as any change redraws the run.
Lower a figure when a change has lowered it. Raise one only with bench/costs.py's figures for 640 processes in hand.
"""
import csv
import json
import os
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
sys.path.append(str(ROOT / "bench"))
from cut import cut, read_scenario  # noqa: E402

ALLOCATOR = re.compile(r"(operator (new|delete)|_?mi_|_int_(malloc|free)|malloc|free$|unlink_chunk)")

pytestmark = pytest.mark.scenario


def expect_within(share, **figures):
    """Each is what was counted, and what is recorded."""
    assert all(0 < counted <= recorded * (1 + share) for counted, recorded in figures.values()), str(figures)


def instructions_by_function(profile):
    counts, function = Counter(), ""
    for line in profile.read_text().splitlines():
        if line.startswith("fn="):
            function = line[3:]
        elif line[:1].isdigit():
            counts[function] += int(line.split()[1])
    return counts


def small_harrowgate(sites, pps):
    scenario = read_scenario(ROOT / "examples" / "scenarios" / "harrowgate.yaml")
    cut(scenario, sites)
    scenario["traffic"]["pps_per_router"] = pps
    return scenario


def totals_of(scenario, folder, *wrapper, options=()):
    (folder / "scenario.yaml").write_text(json.dumps(scenario))
    command = [*wrapper, TALLY, "sim", "run", folder / "scenario.yaml", "--threads", "1", "--out", folder / "run",
               *options]
    run = subprocess.run(command, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    return json.loads((folder / "run" / "report.json").read_text())["totals"]


def test_a_packet_and_hop_takes_no_more_instructions_than_recorded(tmp_path):
    scenario = small_harrowgate(sites=2, pps=10000) | {"duration_s": 3, "events": [], "expect": {}}
    counter = ["valgrind", "--tool=cachegrind", "--cache-sim=no", "--trace-children=yes",
               f"--cachegrind-out-file={tmp_path / 'profile'}"]
    hops = totals_of(scenario, tmp_path, *counter)["packets_forwarded"]
    instructions = instructions_by_function(tmp_path / "profile")
    in_allocator = sum(count for function, count in instructions.items() if ALLOCATOR.match(function))
    expect_within(0.1, all=(instructions.total() / hops, 12000), allocator=(in_allocator / hops, 55))


def test_a_router_holds_sends_and_signs_no_more_than_recorded_through_the_attacks(tmp_path):
    scenario = small_harrowgate(sites=6, pps=4000) | {"duration_s": 35, "expect": {"excluded_s": 2}}
    totals = totals_of(scenario, tmp_path, options=["--costs"])
    routers = len(scenario["topology"]["routers"])
    router_seconds = routers * scenario["duration_s"]
    expect_within(0.3, segments=(totals["segments"] / routers, 260),
                  control_bytes_a_second=(totals["control_bytes"] / router_seconds, 12400),
                  signatures_a_second=((totals["signatures"] + totals["signature_checks"]) / router_seconds, 7.8))
    with (tmp_path / "run" / "costs.csv").open() as costs:
        in_attacks = [row for row in csv.DictReader(costs) if 15 <= int(row["second"]) < 30]
    recorded = {"checks": 59, "syncs": 25, "searches": 66, "record_count": 132}  # for each router
    expect_within(0.5, **{name: (sum(int(row[name]) for row in in_attacks) / routers, figure)
                          for name, figure in recorded.items()})
