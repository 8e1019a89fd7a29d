"""Today's routers take over all that those of release 0.4.0 stored: see tests/data/old-meshes."""
import json
import shutil
import subprocess
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from dropper import LINKS
from namespaces import eventually, needs_root
from plain_mesh import BIN, ROOT, Mesh

pytestmark = needs_root
CORRECT = "aprqsz"


class Upgraded(Mesh):
    """Its hosts' clocks say that it was stopped a few seconds ago."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, LINKS)
        with tarfile.open(ROOT / "tests/data/old-meshes/f5a8072e.tar.xz") as archive:
            archive.extractall(folder)
        self.told = json.loads((folder / "told.json").read_text())
        error_s = self.told["stopped_at"] + 5 - time.time()
        for router in self:
            router.machine.set_clock(error_s, synchronised=True)

    def tally(self, *words: str | Path, at: str = "a") -> str:
        sockets = [f"--socket={self[name].folder / 'control.sock'}" for name in at]
        command = self["a"].machine.command("env", f"TALLY_KEYS={self.folder}", BIN / "tally", *words, *sockets)
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout

    def is_valid(self, evidence: Path) -> bool:
        command = [BIN / "tally-verify", "--key", self.folder / "operator.pub", evidence]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def counts(self) -> dict[str, Any]:
        answer = self["a"].ask("customer", name="acme")
        return {key: answer[key] for key in self.told["acme"]}

    def hurt(self) -> list[tuple[str, int]]:
        return [(harm["customer"], harm["dropped"]) for harm in self["a"].status(full=True)["harm"]]


@pytest.fixture
def old(tmp_path: Path) -> Iterator[Upgraded]:
    with Upgraded(tmp_path) as mesh:
        yield mesh


def test_each_router_has_all_that_it_stored_before_it_meets_another(old: Upgraded) -> None:
    for name in CORRECT:
        router = old[name]
        alarms = router.events("alarm")
        router.start()
        status = router.status(full=True)
        assert "convicted:m" in router.excluded()
        assert len(router.ask("credentials")["pardons"]) == len(router.ask("signed")["orders"]) == 1
        assert status["drained"] == (name == "q")
        assert [one["name"] for one in status["neighbors"] if one["drained_here"]] == (["z"] if name == "s" else [])
        if name == "a":
            assert old.counts() == old.told["acme"]
            assert old.hurt() == [tuple(row) for row in old.told["hurt"]]
        assert router.events("alarm") == alarms
        router.kill()
    files = list(old.folder.glob("routers/*/evidence/*.evidence")) + list(old.folder.glob("case/*.evidence"))
    assert len(files) > len(CORRECT) and all(map(old.is_valid, files))


def test_the_mesh_tells_the_same_story_and_its_old_copies_restore_a_lost_disk(old: Upgraded) -> None:
    def stories() -> dict[str, Any]:
        told = json.loads(old.tally("explain", "--json", at=CORRECT) or "{}").get("verdicts", [])
        return {one["id"]: {"from": one["from"], "until": one["until"],
                            "dropped": {harm["customer"]: harm["dropped"] for harm in one["harm"]}} for one in told}

    def are_running() -> bool:
        old.resume_if_all_wait()
        return all(old[name].status()["state"] == "running" for name in CORRECT)

    shutil.rmtree(old["a"].state)
    for router in old:
        router.start()
    eventually(are_running, "all to run", 60)
    eventually(lambda: old.counts() == old.told["acme"], "the counts to come back")
    eventually(lambda: old.hurt() == [tuple(row) for row in old.told["hurt"]], "the harm to come back")
    eventually(lambda: stories().get("convicted:m") == old.told["verdicts"]["convicted:m"], "the story")
    old.tally("evidence", "export", "a", "p", "--out", old.folder / "again", at="ap")
    [probes] = (old.folder / "again").glob("*.evidence")
    assert old.is_valid(probes)
    old.tally("pardon", "m", at=CORRECT)
    eventually(lambda: "convicted:m" not in old["z"].excluded(), "the old folder's pardon to count")
