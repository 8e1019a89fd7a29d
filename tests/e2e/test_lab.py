"""`tally lab` on one machine: real processes, signals and disks, and nothing left behind."""
import signal
import subprocess

import pytest
from labs import Lab, check_run, events, routers_in, rows, scenario_file, tally, wait_until, BIN

DROP = {"action": "drop", "rate": 0.2, "customer": "acme", "cover": "lie"}


@pytest.fixture(scope="module")
def attacked(tmp_path_factory):
    folder = tmp_path_factory.mktemp("attacked")
    scenario = scenario_file(folder, duration_s=24, events=[
        {"at_s": 1, "attack": {"routers": [{"stream": "acme", "hop": 1}], **DROP}},
        {"when": "first_verdict", "crash": ["f"], "for_s": 1, "disk": "torn"},
        {"at_s": 8, "crash": ["e"], "for_s": 1, "disk": "empty"},
        {"at_s": 11, "crash": ["f"], "for_s": 1, "disk": "old"},
        {"at_s": 14, "pause": ["e"], "for_s": 1}])
    return scenario, folder / "run", tally("lab", "run", scenario, "--out", folder / "run", check=False)


def test_a_run_catches_an_attacker_amid_crashes_and_passes_the_outside_judge(attacked):
    scenario, run, result = attacked
    assert result.returncode == 0, result.stdout + result.stderr
    check_run(scenario, run)
    assert routers_in(run) == {}


def test_the_operator_can_give_an_order_in_a_lab_that_is_up(tmp_path):
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        subprocess.run([BIN / "tally", "avoid", "b", "--lab", lab.folder], check=True, timeout=60)
        assert "avoid" in tally("show", "orders", "--lab", lab.folder).stdout


def test_a_selector_names_the_router_on_the_streams_path(attacked):
    assert rows(attacked[1] / "faults.jsonl")[0]["routers"] == ["b"]


def test_the_first_verdict_fires_its_event_at_once(attacked):
    run = attacked[1]
    first = min(e["t"] for name in "abcdef" for e in events(run, name, "stored"))
    crash = next(f for f in rows(run / "faults.jsonl") if f["kind"] == "crash")
    assert 0 <= crash["t"] - first < 1


def test_routers_with_spoiled_disks_learn_the_verdict_again(attacked):
    run = attacked[1]
    for name, second in (("e", 9), ("f", 12)):
        restart = rows(run / "faults.jsonl")[0]["t"] - 1 + second
        assert [e for e in events(run, name, "stored") if e["t"] > restart]


def test_the_report_counts_every_life_of_a_crashed_router(attacked):
    run = attacked[1]
    lives = {s["born"]: s["totals"] for s in rows(run / "routers/f/samples.jsonl")}
    reported = rows(run / "report.json", whole=True)["routers"]["f"]
    assert len(lives) == 3
    assert reported["packets_forwarded"] == sum(life["packets_forwarded"] for life in lives.values()) > 0


def test_evidence_of_the_run_convinces_the_outside_checker(attacked):
    files = list((attacked[1] / "evidence").iterdir())
    assert files
    for file in files:
        subprocess.run([BIN / "tally-verify", "--key", attacked[1] / "operator.pub", file], check=True)


@pytest.mark.parametrize("how, status", [(signal.SIGINT, 3), (signal.SIGKILL, -signal.SIGKILL)])
def test_no_router_outlives_its_launcher_not_even_a_paused_one(tmp_path, how, status):
    scenario = scenario_file(tmp_path, duration_s=600, events=[{"at_s": 0, "pause": ["c"]}])
    launcher = subprocess.Popen([BIN / "tally", "lab", "run", scenario, "--out", tmp_path / "run"])
    try:
        wait_until(lambda: routers_in(tmp_path / "run").get("c", {}).get("state") == "T")
    finally:
        launcher.send_signal(how)
    assert launcher.wait() == status
    wait_until(lambda: routers_in(tmp_path / "run") == {})


def test_a_folder_that_holds_real_routers_is_refused(tmp_path):
    (tmp_path / "mesh/routers/a").mkdir(parents=True)
    result = tally("lab", "run", scenario_file(tmp_path), "--out", tmp_path / "mesh", check=False)
    assert result.returncode == 2 and (tmp_path / "mesh/routers/a").exists()


@pytest.fixture
def lab(tmp_path):
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        yield lab


def test_a_lab_that_is_up_takes_an_attack_and_then_a_pardon(lab):
    lab.do({"attack": {"routers": ["b"], **DROP}})
    wait_until(lambda: lab.status("e")["exclusions"])
    lab.do({"pardon": ["b"]})
    wait_until(lambda: not lab.status("e")["exclusions"])
    wait_until(lambda: lab.status("b")["links_up"] == 8)
    assert lab.status("b")["exclusions"] == []


@pytest.mark.parametrize("event, links_left", [
    ({"cut": [["a", "b"]], "one_way": True}, 7),
    ({"partition": ["f"]}, 6),
    ({"impair": {"links": [["a", "b"]], "wire_loss": 1}}, 7)])
def test_a_fault_on_the_wires_takes_links_down_until_it_ends(lab, event, links_left):
    lab.do({**event, "for_s": 4})
    wait_until(lambda: lab.status("a")["links_up"] == links_left)
    wait_until(lambda: lab.status("a")["links_up"] == 8)


def test_drain_and_a_full_disk_reach_their_routers(lab):
    lab.do({"drain": ["f"]})
    lab.do({"disk_full": ["e"]})
    lab.do({"attack": {"routers": ["b"], **DROP}})
    wait_until(lambda: lab.status("f")["drained"])
    wait_until(lambda: lab.status("e")["state"] == "failed")


def test_mistakes_are_refused_and_the_lab_stays_up(lab):
    unknown = tally("lab", "do", "--dir", lab.folder, "crash: [nowhere]", check=False)
    assert unknown.returncode == 2 and "nowhere" in unknown.stderr
    twice = tally("lab", "up", lab.file, "--dir", lab.folder, check=False)
    assert twice.returncode == 2 and "a lab is running here" in twice.stderr
    assert lab.status("a")["state"] == "running"


def test_down_leaves_run_records_and_no_process(lab):
    lab.down()
    assert routers_in(lab.folder) == {}
    assert rows(lab.folder / "run.json", whole=True)["mode"] == "lab"
    assert tally("lab", "do", "--dir", lab.folder, "crash: [a]", check=False).returncode == 2
