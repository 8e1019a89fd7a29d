"""Open bugs that the simulator shows. Those that random runs found have their scenario in open/."""
import json
import os
import subprocess
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import pytest
import yaml
from known_bug import known_bug

ROOT = Path(__file__).resolve().parents[2]
TALLY = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin")) / "tally"
LONGEST_GAP_S = 15  # between seals, by row 18 of the promises

Json = dict[str, Any]

pytestmark = pytest.mark.scenario


class Run:
    """One in which no correct router is blamed, no verdict is lost, and no epoch is disputed."""

    def __init__(self, scenario: Json, folder: Path, seed: int = 1) -> None:
        (folder / "scenario.json").write_text(json.dumps(scenario))
        self.out = folder / f"run-{len(list(folder.iterdir()))}"
        said = subprocess.run([TALLY, "sim", "run", folder / "scenario.json", "--seed", str(seed), "--threads", "1",
                               "--out", self.out], capture_output=True, text=True)
        assert said.returncode in (0, 1), said.stderr
        self.run = json.loads((self.out / "run.json").read_text())
        self.broken = {one["name"]: one["violations"]
                       for one in json.loads((self.out / "report.json").read_text())["checks"]}
        assert self.broken["no correct router is blamed"] == self.broken["verdicts are durable"] == []
        assert all("sealed no epoch" in one for one in self.broken["epochs agree"])

    def says(self, words: str) -> bool:
        return any(words in one for violations in self.broken.values() for one in violations)

    def seconds(self, router: str, event: str, key: str = "t") -> list[float]:
        rows = map(json.loads, (self.out / "routers" / router / "events.jsonl").read_text().splitlines())
        return sorted(row[key] - self.run["started_at"] for row in rows if row["event"] == event)

    def longest_unsealed_s(self) -> float:
        """At any correct router, without the run's first and last 5 s."""
        end, gaps = self.run["duration_s"] - 5, []
        for router in set(self.run["routers"]) - set(self.run["compromised"]):
            sealed = [5, *(second for second in self.seconds(router, "epoch", "epoch") if 5 < second < end), end]
            gaps += [later - earlier for earlier, later in zip(sealed, sealed[1:])]
        return max(gaps)


def found_by_random_runs(name: str) -> Json:
    return yaml.safe_load((Path(__file__).parent / "open" / f"{name}.yaml").read_text())


def line(routers: str, events: list[Json], duration_s: int = 30, **link: float) -> Json:
    """With a stream from one end to the other."""
    stream = {"name": "acme", "from": routers[0], "to": routers[-1], "pps": 200, "start_s": 2}
    links = [{"ends": list(ends), "cost": 1, "capacity_mbps": 100, **link} for ends in zip(routers, routers[1:])]
    return {"duration_s": duration_s, "protocol": {"k": 3, "max_compromised": 3}, "events": events,
            "topology": {"routers": [{"name": name} for name in routers], "links": links},
            "traffic": {"pps_per_router": 0, "streams": [stream]}}


def first_seed(scenario: Json, folder: Path, seeds: Iterable[int], shows: Callable[[Run], bool]) -> int | None:
    """On which the bug shows. Any change redraws a run, so there are enough of them that one does."""
    return next((seed for seed in seeds if shows(Run(scenario, folder, seed))), None)


def stops_seals(run: Run) -> bool:
    return run.longest_unsealed_s() > LONGEST_GAP_S


def test_a_liar_that_equivocates_stops_no_seals(tmp_path: Path) -> None:
    seed = first_seed(found_by_random_runs("equivocator-stops-seals"), tmp_path, range(1, 9), stops_seals)
    with known_bug("equivocator-stops-seals"):
        assert seed is None


def test_a_hub_that_sends_late_records_stops_seals_for_50_s_at_most(tmp_path: Path) -> None:
    seed = first_seed(found_by_random_runs("late-liar-106-s"), tmp_path, range(1, 25),
                      lambda run: run.longest_unsealed_s() > 50)
    with known_bug("late-liar-106-s"):
        assert seed is None


def test_attackers_that_neither_equivocate_nor_send_late_records_stop_no_seals(tmp_path: Path) -> None:
    seed = first_seed(found_by_random_runs("seals-stop-untraced"), tmp_path, range(1, 17), stops_seals)
    with known_bug("seals-stop-untraced"):
        assert seed is None


def test_routers_go_on_sealing_with_their_planes_apart(tmp_path: Path) -> None:
    together = found_by_random_runs("planes-apart-fail-more")
    apart = together | {"network": together["network"] | {"queue_delay_ms": 50}}
    seed = first_seed(apart, tmp_path, range(1, 25), lambda run: run.says("sealed no epoch"))
    with known_bug("planes-apart-fail-more"):
        assert seed is None


def test_a_misrouter_that_lies_is_excluded_amid_restarts_and_a_pardon(tmp_path: Path) -> None:
    seed = first_seed(found_by_random_runs("liar-not-excluded"), tmp_path, range(1, 201),
                      lambda run: run.says("was not excluded everywhere"))
    with known_bug("liar-not-excluded"):
        assert seed is None


def test_an_impostor_and_brief_faults_make_no_sound_segment_lossy(tmp_path: Path) -> None:
    seed = first_seed(found_by_random_runs("needless-lossy"), tmp_path, range(1, 41),
                      lambda run: run.says("holds neither an attacker nor a fault"))
    with known_bug("needless-lossy"):
        assert seed is None


def test_a_stream_loses_nothing_seconds_after_restarts_with_stepped_clocks(tmp_path: Path) -> None:
    seed = first_seed(found_by_random_runs("loss-with-no-fault"), tmp_path, range(1, 41),
                      lambda run: run.says("no fault was near"))
    with known_bug("loss-with-no-fault"):
        assert seed is None


def test_a_rolling_upgrade_keeps_to_its_limit_of_congested_routers_on_any_seed(tmp_path: Path) -> None:
    scenario = yaml.safe_load((ROOT / "examples/scenarios/rolling-upgrade.yaml").read_text())
    seed = first_seed(scenario, tmp_path, range(103, 143), lambda run: run.says("honest_congested is"))
    with known_bug("drain-congests"):
        assert seed is None


def test_one_failure_of_a_slow_segment_gives_no_verdict(tmp_path: Path) -> None:
    def verdicts(delay_ms: int) -> list[float]:
        cut = {"at_s": 10, "cut": [["d", "z"]], "for_s": 4}
        return Run(line("abcdz", [cut], 40, delay_ms=delay_ms), tmp_path).seconds("a", "excluded")

    assert verdicts(140) == []
    slow = verdicts(450) + verdicts(600)
    with known_bug("slow-segment-verdict"):
        assert slow == []


def test_traffic_is_back_within_3_s_of_a_restart_behind_a_long_link(tmp_path: Path) -> None:
    crashes = [{"at_s": 10 + fifth / 5, "crash": ["z"], "for_s": 4} for fifth in range(5)]
    late = [crash for crash in crashes if Run(line("az", [crash], delay_ms=700), tmp_path).says("yet was out for")]
    with known_bug("long-link-returns-late"):
        assert late == []


def test_a_segment_gets_no_verdict_half_a_minute_after_its_link_last_failed(tmp_path: Path) -> None:
    cuts = [{"at_s": at_s, "cut": [["a", "b"]], "for_s": 1} for at_s in (5, 17, 29, 41)]
    verdicts = Run(line("abc", cuts, 100, delay_ms=2), tmp_path).seconds("c", "excluded")
    assert min(verdicts) < 42
    with known_bug("verdicts-come-back"):
        assert max(verdicts) < 42 + 25
