"""What a new operator tripped over in the drill of docs/operate/incident.md."""
import json

from labs import Lab, scenario_file, tally, wait_until


def test_a_lab_that_only_observes_says_that_traffic_has_not_moved_and_later_that_it_has_ended(tmp_path):
    lab = Lab(scenario_file(tmp_path), tmp_path / "lab")
    tally("lab", "up", lab.file, "--dir", lab.folder, "--observe-only")
    try:
        lab.do({"attack": {"routers": ["b"], "action": "drop", "rate": 0.1, "customer": "acme", "cover": "lie"}})
        wait_until(lambda: "The link b - c is accused" in tally("explain", "--lab", lab.folder).stdout)
        story = tally("explain", "--lab", lab.folder).stdout
        assert "NOT MOVED  a > b > c > d" in story and "observe_only" in story
    finally:
        lab.down()
    assert f"tally explain --run {lab.folder}" in tally("explain", "--lab", lab.folder, check=False).stderr


def test_a_labs_routers_only_observe_if_the_scenario_says_so(tmp_path):
    with Lab(scenario_file(tmp_path, protocol={"observe_only": True}), tmp_path / "lab") as lab:
        assert all(lab.status(router)["observe_only"] for router in "abcdef")


def test_packets_on_their_way_when_a_lab_is_taken_down_are_not_counted_as_lost(tmp_path):
    lab = Lab(scenario_file(tmp_path), tmp_path / "lab")
    tally("lab", "up", lab.file, "--dir", lab.folder)
    try:
        lab.do({"impair": {"links": [["a", "b"]], "delay_ms": 30}})
        wait_until(lambda: '"second":4' in (lab.folder / "endpoints.jsonl").read_text())
    finally:
        lab.down()
    last = json.loads((lab.folder / "streams.jsonl").read_text().splitlines()[-1])
    assert last["delivered"] == last["sent"]
