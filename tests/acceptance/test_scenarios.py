"""Every file of examples/scenarios holds in the simulator, by the project's checks and by scripts/check-run."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import yaml
from known_bug import known_bug
from recorded_rate import SEEDS_OF_A_MARGINAL_TEST, allowance

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
FOLDER = ROOT / "examples" / "scenarios"
BENCHMARKS = {"harrowgate", "flood", "site-lost"}  # of 640 routers: see bench/
LARGE = {"cascade", "excuses", "long-haul"}  # from one minute of a core to over ten
MARGINAL = {"calm-after-storm", "long-flows"}  # they fail on some seeds, and on others after any change
SMALL = {file.stem for file in FOLDER.glob("*.yaml")} - BENCHMARKS - LARGE - MARGINAL
FURTHER_SEEDS = [101, 102]
MISSES = {
    ("cascade", 6): (lambda: known_bug("victim-in-a-cascade"), "outage_s", 10),
}

pytestmark = pytest.mark.scenario


def own_seed(name):
    return yaml.safe_load((FOLDER / f"{name}.yaml").read_text()).get("seed", 1)


def cores():
    return int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))


def commands_of(name, seed, threads, out):
    file = FOLDER / f"{name}.yaml"
    simulate = [TALLY, "sim", "run", file, "--seed", str(seed), "--threads", str(threads), "--out", out]
    return simulate, [ROOT / "scripts" / "check-run", file, out]


def faults_of(commands, only):
    """The complaints of both judges, each of which must match `only`."""
    faults = []
    for command in commands:
        result = subprocess.run(command, capture_output=True, text=True)
        found = re.findall(r"^(?:MISS|FAIL  (?!the scenario's limits)| {8}).*", result.stdout, re.M)
        assert result.returncode == (1 if found else 0), result.stdout + result.stderr[-1000:]
        faults += found
    assert all(re.search(only, fault) for fault in faults), (commands[0], faults)
    return faults


def worst(figure, faults):
    figures = [float(value) for value in re.findall(rf"{figure} is (\S+),", "\n".join(faults))]
    assert bool(figures) == bool(faults) and all(value >= 0 for value in figures), faults
    return max(figures, default=0)


def faults_by_seed(name, only, out, count=SEEDS_OF_A_MARGINAL_TEST):
    """Of the seeds that fail, among its own and those from 101 up."""
    seeds = [own_seed(name), *range(101, 100 + count)]
    with ThreadPoolExecutor(cores()) as pool:
        runs = pool.map(lambda seed: faults_of(commands_of(name, seed, 1, out / str(seed)), only), seeds)
        return {seed: faults for seed, faults in zip(seeds, runs) if faults}


def allow_to_miss(commands, bug, figure, ceiling):
    """By the limit on `figure`, by no more than its known issue admits, and by no other check. It may also hold."""
    faults = faults_of(commands, only=figure)
    assert worst(figure, faults) <= ceiling, faults
    if faults:
        with bug():
            assert not faults


def expect_to_hold(name, seed, threads, out):
    commands = commands_of(name, seed, threads, out)
    if (name, seed) in MISSES:
        return allow_to_miss(commands, *MISSES[name, seed])
    for command in commands:
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            pytest.fail(f"{' '.join(map(str, command))}\n{result.stdout}{result.stderr[-1000:]}", pytrace=False)


# Here and below, the ceiling is what the known issue admits. A bug that is rare may by chance show on no seed.
def test_long_flows_fails_no_more_often_than_recorded(tmp_path):
    failed = faults_by_seed("long-flows", "settled_loss", tmp_path)
    assert not failed.keys() & {own_seed("long-flows"), *FURTHER_SEEDS}, failed
    assert len(failed) <= allowance(failures=3, seeds=20, false_alarm=1e-2), failed
    assert all(worst("settled_loss", faults) <= 0.12 for faults in failed.values()), failed
    if failed:
        with known_bug("victim-in-a-cascade"):
            assert not failed


def test_calm_after_storm_fails_no_more_often_than_recorded(tmp_path):
    failed = faults_by_seed("calm-after-storm", "settled_loss", tmp_path)
    assert len(failed) <= allowance(failures=30, seeds=100, false_alarm=1e-3), failed
    large = [seed for seed, faults in failed.items() if worst("settled_loss", faults) > 0.06]
    assert len(large) <= allowance(failures=8, seeds=100, false_alarm=1e-3), failed
    assert all(worst("settled_loss", faults) <= 0.13 for faults in failed.values()), failed
    if failed:
        with known_bug("loss-after-the-storm"):
            assert not failed


def test_edge_of_life_frames_nobody_on_many_seeds(tmp_path):
    runs = 60
    failed = faults_by_seed("edge-of-life", "traffic keeps flowing|kept losing", tmp_path, runs)
    assert len(failed) <= allowance(failures=2, seeds=200, runs=runs, false_alarm=1e-3), failed
    if failed:
        with known_bug("starving-streams"):
            assert not failed


RUNS = [(name, seed) for name in sorted(SMALL) for seed in [own_seed(name), *FURTHER_SEEDS]]


@pytest.mark.parametrize("name, seed", RUNS)
def test_a_scenario_holds(name, seed, tmp_path):
    expect_to_hold(name, seed, 1, tmp_path)


@pytest.mark.large
@pytest.mark.parametrize("name", sorted(LARGE))
def test_a_large_scenario_holds(name, tmp_path):
    threads = max(1, cores() // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)))
    expect_to_hold(name, own_seed(name), threads, tmp_path)
