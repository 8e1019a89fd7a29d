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
MISSES = {
    ("calm-after-storm", 12): (lambda: known_bug("loss-after-the-storm"), "settled_loss", 0.06),
    ("calm-after-storm", 101): (lambda: known_bug("loss-after-the-storm"), "settled_loss", 0.06),
    ("cascade", 6): (lambda: known_bug("victim-in-a-cascade"), "outage_s", 10),
    ("excuses", 4): (lambda: known_bug("large-victim-stays"), "bypass_s", 15),
}

pytestmark = pytest.mark.scenario


def own_seed(name):
    return yaml.safe_load((FOLDER / f"{name}.yaml").read_text()).get("seed", 1)


def expect_to_miss(commands, bug, figure, ceiling):
    """By the limit on `figure`, by no more than its known issue admits, and by no other check."""
    faults = []
    for command in commands:
        result = subprocess.run(command, capture_output=True, text=True)
        found = re.findall(r"^(?:MISS|FAIL  (?!the scenario's limits)| {8}).*", result.stdout, re.M)
        assert result.returncode == (1 if found else 0), result.stdout + result.stderr[-1000:]
        faults += found
    assert all(re.search(figure, fault) for fault in faults), faults
    figures = [float(value) for value in re.findall(rf"{figure} is (\S+),", "\n".join(faults))]
    assert bool(figures) == bool(faults) and all(value <= ceiling for value in figures), faults
    with bug():
        assert not faults


def expect_to_hold(name, seed, threads, out):
    file = FOLDER / f"{name}.yaml"
    simulate = [TALLY, "sim", "run", file, "--seed", str(seed), "--threads", str(threads), "--out", out]
    commands = simulate, [ROOT / "scripts" / "check-run", file, out]
    if (name, seed) in MISSES:
        return expect_to_miss(commands, *MISSES[name, seed])
    for command in commands:
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            pytest.fail(f"{' '.join(map(str, command))}\n{result.stdout}{result.stderr[-1000:]}", pytrace=False)


RUNS = [(name, seed) for name in sorted(SMALL) for seed in [own_seed(name), *FURTHER_SEEDS]]


@pytest.mark.parametrize("name, seed", RUNS)
def test_a_scenario_holds(name, seed, tmp_path):
    expect_to_hold(name, seed, 1, tmp_path)


@pytest.mark.large
@pytest.mark.parametrize("name", sorted(LARGE))
def test_a_large_scenario_holds(name, tmp_path):
    cores = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
    expect_to_hold(name, own_seed(name), max(1, cores // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))), tmp_path)
