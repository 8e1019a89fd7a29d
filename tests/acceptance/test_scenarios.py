"""Every file of examples/scenarios holds in the simulator, by the project's checks and by scripts/check-run."""

import os
import re
import subprocess
from pathlib import Path

import pytest
import yaml
from known_bug import known_bug

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
FOLDER = ROOT / "examples" / "scenarios"
BENCHMARKS = {"harrowgate", "flood"}  # of 640 routers: see bench/
LARGE = {"cascade", "excuses"}  # ten minutes of one core, or more
SMALL = {file.stem for file in FOLDER.glob("*.yaml")} - BENCHMARKS - LARGE
FURTHER_SEEDS = [101, 102]

pytestmark = pytest.mark.scenario


def own_seed(name):
    return yaml.safe_load((FOLDER / f"{name}.yaml").read_text()).get("seed", 1)


def expect_to_hold(name, seed, threads, out):
    file = FOLDER / f"{name}.yaml"
    simulate = [TALLY, "sim", "run", file, "--seed", str(seed), "--threads", str(threads), "--out", out]
    for command in simulate, [ROOT / "scripts" / "check-run", file, out]:
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            pytest.fail(f"{' '.join(map(str, command))}\n{result.stdout}{result.stderr[-1000:]}", pytrace=False)


RUNS = [(name, seed) for name in sorted(SMALL) for seed in [own_seed(name), *FURTHER_SEEDS]]
RUNS.remove(("calm-after-storm", own_seed("calm-after-storm")))


def test_calm_after_storm_holds_on_its_own_seed(tmp_path):
    file = FOLDER / "calm-after-storm.yaml"
    faults = []
    for command in [TALLY, "sim", "run", file, "--threads", "1", "--out", tmp_path], [ROOT / "scripts" / "check-run", file, tmp_path]:
        result = subprocess.run(command, capture_output=True, text=True)
        found = re.findall(r"^(?:MISS|FAIL  (?!the scenario's limits)| {8}).*", result.stdout, re.M)
        assert result.returncode == (1 if found else 0), result.stdout + result.stderr[-1000:]
        faults += found
    assert all("settled_loss" in fault for fault in faults), faults
    with known_bug("loss-after-the-storm"):
        assert not faults


@pytest.mark.parametrize("name, seed", RUNS)
def test_a_scenario_holds(name, seed, tmp_path):
    expect_to_hold(name, seed, 1, tmp_path)


@pytest.mark.large
@pytest.mark.parametrize("name", sorted(LARGE))
def test_a_large_scenario_holds(name, tmp_path):
    cores = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
    expect_to_hold(name, own_seed(name), max(1, cores // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))), tmp_path)
