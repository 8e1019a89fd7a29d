"""`tally sim run --costs`, and the mode that charges routers their real CPU time. No test here judges a speed."""
import csv
import json
import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
ROUTERS = ["a", "b", "c"]
SECONDS = 4

pytestmark = pytest.mark.scenario


def simulate(folder, *options, **network):
    links = [{"ends": [a, b], "cost": 1, "delay_ms": 2} for a, b in zip(ROUTERS, ROUTERS[1:])]
    scenario = {"duration_s": SECONDS, "topology": {"routers": [{"name": name} for name in ROUTERS], "links": links},
                "network": network, "traffic": {"pps_per_router": 500}}
    file = folder.with_suffix(".yaml")
    file.write_text(json.dumps(scenario))
    run = subprocess.run([TALLY, "sim", "run", file, "--out", folder, *options], capture_output=True, text=True)
    # On a busy machine a measured router may lag, and miss a limit.
    assert run.returncode in ((0, 1) if network.get("measure_cpu") else (0,)), run.stdout + run.stderr
    return folder


def costs_of(run):
    with (run / "costs.csv").open() as file:
        return [row for row in csv.DictReader(file) if int(row["second"]) < SECONDS]


def test_costs_have_a_line_for_each_router_and_second_and_add_up_to_the_report(tmp_path):
    run = simulate(tmp_path / "run", "--costs", cores_per_router=1)
    rows = costs_of(run)
    expected = [(second, name) for second in range(SECONDS) for name in ROUTERS]
    assert [(int(row["second"]), row["router"]) for row in rows] == expected
    offered = json.loads((run / "report.json").read_text())["totals"]["packets_offered"]
    assert sum(int(row["offered"]) for row in rows) == pytest.approx(offered, rel=0.01)


def test_costs_change_no_event_and_leave_with_their_run(tmp_path):
    def events(run):
        return [(run / "routers" / name / "events.jsonl").read_text() for name in ROUTERS]

    with_costs = events(simulate(tmp_path / "run", "--costs"))
    assert events(simulate(tmp_path / "run")) == with_costs
    assert not (tmp_path / "run" / "costs.csv").exists()


@pytest.mark.parametrize("measure_cpu", [False, True])
def test_only_a_measured_run_is_charged_differently_each_time(tmp_path, measure_cpu):
    runs = [simulate(tmp_path / name, "--costs", cores_per_router=1, measure_cpu=measure_cpu) for name in "xy"]
    first, second = ([float(row["cpu_ms"]) for row in costs_of(run)] for run in runs)
    assert min(first) > 0
    assert (first != second) == measure_cpu


def test_storm_sums_up_each_second_and_each_kind_of_router(tmp_path):
    run = simulate(tmp_path / "run", "--costs", cores_per_router=1)
    command = [ROOT / "bench" / "storm.py", run, "--storm", "2", "4"]
    shown = subprocess.run(command, capture_output=True, text=True, check=True)
    tables = {cells[1].strip(): cells[2:] for line in shown.stdout.splitlines() if len(cells := line.split("|")) > 1}
    in_storm = [float(row["cpu_ms"]) for row in costs_of(run) if int(row["second"]) >= 2]
    assert float(tables["3"][1]) == pytest.approx(sum(in_storm[len(ROUTERS):]), abs=1)
    assert float(tables["all that stay up"][0]) == pytest.approx(sum(in_storm) / len(ROUTERS), abs=1)
