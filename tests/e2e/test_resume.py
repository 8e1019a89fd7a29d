"""Real routers in a line after restarts, reboots and changes of the mesh's size, and `tally resume`."""

import itertools
import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from labs import BIN, tally, wait_until
from small_mesh import SmallMesh, forge
from test_behind import start_with_metrics


class Line(SmallMesh):
    """Its routers have yet to be certified."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.keys = folder, folder / "mesh"
        self.processes, self.liars = {}, []
        self.address = "127." + ".".join(str(1 + byte % 250) for byte in forge.sha256(bytes(folder)).digest()[:3])

    def certify(self, names: str, **settings: Any) -> None:
        routers = [
            {
                "name": name,
                "address": f"{self.address}:{7000 + ord(name)}",
                "settings": {"mark": str(self.memory / name)},
            }
            for name in names
        ]
        paths = {"state_dir": "state", "events": "events.jsonl", "control_socket": "control.sock"}
        plan = {
            "settings": {**paths, "evidence_dir": "evidence", "dead_time_ms": 2000, **settings},
            "routers": routers,
            "links": [{"ends": ends} for ends in itertools.pairwise(names)],
        }
        (self.folder / "mesh.yaml").write_text(json.dumps(plan))
        tally("keygen", self.folder / "mesh.yaml", "--out", self.keys)

    def bring_up(self, names: str) -> None:
        self.certify(names)
        for name in names:
            self.install(name)
        self.await_running(names)
        self.await_seals(names)

    def cut_power(self, back: str, disks: str = "kept") -> None:
        """To every host. Only these come back, with their latest files."""
        for name in list(self.processes):
            self.switch_off(name)
            if disks == "empty":
                shutil.rmtree(self.folder / name / "state")
        for name in back:
            self.install(name)

    def await_seals(self, names: str) -> None:
        wait_until(lambda: all(self.status(name)["sealed_epoch"] > 0 for name in names))

    def await_waiting(self, names: str, missing: str) -> dict[str, Any]:
        """Until they have been joined for longer than it takes a router with a history to vouch."""
        first = names[0]
        wait_until(lambda: self.status(first)["reachable_routers"] == len(names))
        joined = self.status(first)["uptime_s"]
        wait_until(lambda: self.status(first)["uptime_s"] > joined + 5)
        for name in names:
            status: dict[str, Any] = self.status(name)
            assert (status["state"], status["sealed_epoch"], status["waits_for"]) == ("catching_up", 0, [missing])
            assert status["seals_from"] == 0
        return status


@pytest.fixture
def line(tmp_path: Path) -> Iterator[Line]:
    routers = Line(tmp_path)
    yield routers
    routers.close()


@pytest.mark.usefixtures("either_reboot")
def test_two_routers_of_a_mesh_that_has_grown_to_five_seal_nothing_and_are_not_resumed(line: Line) -> None:
    line.certify("abc")
    line.bring_up("abcde")
    line.cut_power(back="ab", disks="empty")
    line.await_waiting("ab", missing="c")
    assert "not caught up" in tally("explain", *line.sockets("a"), check=False).stderr


@pytest.mark.usefixtures("either_reboot")
def test_three_routers_of_a_mesh_that_has_shrunk_to_four_seal_once_they_are_resumed(line: Line) -> None:
    line.certify("abcdef")
    line.bring_up("abcd")
    line.cut_power(back="abc")
    line.await_waiting("abc", missing="d")
    assert "c waits for d." in line.resume("c").stdout
    line.await_seals("abc")
    assert "nothing to resume" in tally("resume", *line.sockets("a")).stdout


def test_one_word_to_one_router_resumes_a_new_mesh_of_which_one_is_not_installed(line: Line) -> None:
    line.certify("abcd")
    for name in "abc":
        line.install(name)
    assert "a waits for d." in line.resume("a").stdout
    line.await_seals("abc")


@pytest.mark.usefixtures("either_reboot")
def test_four_routers_with_four_more_planned_are_resumed_only_despite_the_partition(line: Line) -> None:
    line.bring_up("abcd")
    line.certify("abcdefgh")
    tally("keygen", "--replace", "a", "--out", line.keys)
    line.cut_power(back="abcd")
    line.await_waiting("abcd", missing="e")
    refusal = line.resume("a", check=False)
    assert refusal.returncode == 2
    assert "only 4 of 8 routers" in refusal.stderr
    assert "name one router" in tally("resume", *line.sockets("a", "b"), check=False).stderr
    assert line.status("a")["state"] == "catching_up"
    tally("resume", "a", "--despite-partition", *line.sockets("a", "b"))
    line.await_seals("abcd")


def test_two_routers_seal_after_a_restart_but_not_from_copies_of_a_moment_ago(line: Line) -> None:
    line.bring_up("abc")
    for name in "cab":
        line.kill(name)
    for name in "ab":
        shutil.copytree(line.folder / name / "state", line.folder / name / "backup")
        line.start(name)
    line.await_seals("ab")
    for name in "ab":
        line.kill(name)
    for name in "ab":
        shutil.rmtree(line.folder / name / "state")
        (line.folder / name / "backup").rename(line.folder / name / "state")
    for name in "ab":
        line.start(name)
    line.await_waiting("ab", missing="c")


def test_the_check_warns_of_a_mark_that_is_not_in_memory(line: Line) -> None:
    line.certify("ab")
    config = line.keys / "routers/a/tallyd.yaml"
    check = [BIN / "tallyd", "--check", "--config", config]
    assert "tmpfs" not in subprocess.run(check, check=True, capture_output=True, text=True).stderr
    config.write_text(config.read_text().replace(str(line.memory), "/etc"))
    warnings = subprocess.run(check, check=True, capture_output=True, text=True).stderr
    assert "every restart counts as a reboot" in warnings


@pytest.mark.parametrize(
    "sizes, back, refusal",
    [([7, 5], "abc", "--size-from"), ([5, 7], "abc", "only 3 of about 7"), ([7, 5, 7], "abc", "only 3 of about 7")],
)
def test_without_the_mesh_file_the_last_size_that_routers_saw_can_only_refuse(
    line: Line, sizes: list[int], back: str, refusal: str
) -> None:
    line.bring_up("abcdefg"[: sizes[0]])
    for size in sizes[1:]:
        line.certify("abcdefg"[:size])
        for name in "efg":
            line.kill(name)
        for name in "abcdefg"[4:size]:
            line.install(name)
        line.await_seals("e")
        changed = line.status("e")["mesh_time"]
        wait_until(lambda changed=changed: line.status("a")["sealed_epoch"] > changed)
    line.cut_power(back)
    wait_until(lambda: line.status("a")["reachable_routers"] == len(back))
    answer = tally("resume", *line.sockets("a"), check=False)
    assert answer.returncode == 2 and refusal in answer.stderr
    assert line.resume("a", check=False).returncode == (0 if sizes[-1] == 5 else 2)


def test_a_new_mesh_that_is_all_there_asks_for_a_plain_word_and_seals_nothing_without_it(line: Line) -> None:
    line.certify("abc")
    for name in "abc":
        line.install(name)
    line.kill("c")
    scrape = start_with_metrics(line, "c")
    wait_until(lambda: "run `tally resume`" in (line.folder / "c/events.jsonl").read_text())
    assert 'tallymesh_needs_resume{reason="history"} 1' in scrape()
    assert "The mesh's time is 2" in tally("resume", "--dry-run", *line.sockets("a")).stdout
    assert [line.status(name)["state"] for name in "abc"] == ["catching_up"] * 3
    assert "the 3 routers that a reaches are the whole mesh" in tally("resume", *line.sockets("a")).stdout
    line.await_seals("abc")
    assert 'tallymesh_needs_resume{reason="history"} 0' in scrape()


def test_routers_with_the_files_of_an_earlier_mesh_are_refused_by_the_latest_mesh_file(
    line: Line, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(line.folder)
    line.certify("abc")
    for name in "abc":
        line.install(name)
    line.certify("abcdefg")
    refusal = tally("resume", *line.sockets("a"), check=False)
    assert refusal.returncode == 2 and "only 3 of 7 routers" in refusal.stderr
    line.certify("defg")
    assert "does not list a" in line.resume("a", check=False).stderr
    assert line.status("a")["state"] == "catching_up"
