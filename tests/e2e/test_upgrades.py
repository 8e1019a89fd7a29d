"""Today's programs take over the folders that each earlier version left: see tests/data/old-meshes."""
import contextlib
import json
import shutil
import sqlite3
import subprocess
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from labs import BIN, ROOT, rows, tally, wait_until
from plain_mesh import ask
from small_mesh import Signer, SmallMesh, forge

NAMES = ["a", "b", "c", "d", "hub", "m", "x"]
LINKS = 11
RELEASE = "d0ea2076"
LATEST = "6ca0de75"
VERSIONS = ["bb59a2c", "27361cb", "3b1411c", RELEASE, LATEST]
BLAME = ["accused:d:m", "convicted:hub"]


class OldMesh(SmallMesh):
    """Its routers have yet to start."""

    def __init__(self, folder: Path, version: str) -> None:
        self.folder, self.keys, self.version = folder / "hosts", folder / "mesh", version
        self.processes, self.liars = {}, []
        with tarfile.open(ROOT / "tests/data/old-meshes" / f"{version}.tar.xz") as archive:
            archive.extractall(folder)
        address = ".".join(["127", *(str(1 + byte % 250) for byte in forge.sha256(bytes(folder)).digest()[:3])])
        for file in folder.rglob("*.yaml"):
            file.write_text(file.read_text().replace(f"127.77.0.{VERSIONS.index(version) + 1}:", f"{address}:"))
        self.old_events = {name: len(rows(self.folder / name / "events.jsonl")) for name in NAMES}

    def keygen(self) -> None:
        tally("keygen", self.keys.parent / "mesh.yaml", "--out", self.keys)

    def upgrade(self) -> None:
        """As the changelog says: the releases need no new files."""
        if self.version not in (RELEASE, LATEST):
            self.keygen()
            shutil.copytree(self.keys / "routers", self.folder, dirs_exist_ok=True)
        for name in NAMES:
            self.start(name)
            self.machine(name).has_history = False  # its mark would lie on a disk, so each start is as after a reboot
        self.await_running(NAMES)
        wanted = {"state": "running", "links_up": LINKS}
        wait_until(lambda: all(wanted.items() <= self.status(name).items() for name in NAMES))

    def logged(self, name: str, kind: str, field: str) -> list[str]:
        events = rows(self.folder / name / "events.jsonl")[self.old_events[name]:]
        return [event[field] for event in events if event["event"] == kind]

    def lasting_records(self, name: str) -> dict[bytes, bytes]:
        """Read from a copy, so that the router is the first to open what was left."""
        copy = shutil.copytree(self.folder / name / "state", self.folder / "copy")
        with contextlib.closing(sqlite3.connect(copy / "store.db")) as store:
            entries = dict(store.execute("SELECT * FROM entries"))
        shutil.rmtree(copy)
        kinds = (b"accusation/", b"finding/", b"pardon/", b"aside/order/", b"aside/drains")
        return {key: value for key, value in entries.items() if key.startswith(kinds)}

    def is_valid(self, evidence: Path) -> bool:
        command = [BIN / "tally-verify", "--key", self.keys / "operator.pub", evidence]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0


@pytest.fixture(params=VERSIONS)
def old(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[OldMesh]:
    mesh = OldMesh(tmp_path_factory.mktemp("m"), request.param)
    yield mesh
    mesh.close()


def test_routers_keep_every_verdict_and_pardon_of_their_old_stores(old: OldMesh) -> None:
    before = {name: old.lasting_records(name) for name in NAMES}
    for records in before.values():
        assert b"accusation/6.1" in records and any(key.startswith(b"pardon/6.2") for key in records), "x confessed"
    old.upgrade()
    old.await_blame(*BLAME, at=NAMES)
    # Their probations may have ended since the files were made, so they need not stay.
    without_blame = {"lossy:a:b"} if old.version == "bb59a2c" else {"lossy:a:b", "unstable:c:d"}
    wait_until(lambda: all(without_blame <= set(old.logged(name, "excluded", "id")) for name in NAMES))
    wait_until(lambda: all(old.logged(name, "epoch", "excluded") for name in NAMES))
    for name in NAMES:
        assert old.logged(name, "alarm", "detail") == []
        old.kill(name)
        assert before[name].items() <= old.lasting_records(name).items()


def test_a_store_without_checksums_keeps_its_orders_drains_and_blame(tmp_path_factory: pytest.TempPathFactory) -> None:
    with contextlib.closing(OldMesh(tmp_path_factory.mktemp("m"), RELEASE)) as old:
        shutil.rmtree(old.folder / "d/state")
        with tarfile.open(ROOT / "tests/data/old-meshes/a01601c2-state.tar.xz") as archive:
            archive.extractall(old.folder / "d")
        before = old.lasting_records("d")
        assert sum(key.startswith(b"aside/order/") for key in before) == len(["avoid", "clear"])
        for _ in ("as it was left", "with checksums"):
            old.start("d")
            status = old.status("d")
            assert status["drained"]
            assert [one["name"] for one in status["neighbors"] if one["drained_here"]] == ["c"]
            assert old.blamed("d") == set(BLAME)
            assert ask(old.socket("d"), "drain", keep=True) == {}
            assert old.logged("d", "alarm", "detail") == []
            old.kill("d")
            assert old.lasting_records("d") == before


def test_the_guides_way_back_keeps_a_conviction_and_an_order_from_after_the_upgrade(
        tmp_path_factory: pytest.TempPathFactory) -> None:
    """The suite has no older programs. So each store is cut down to the one table that those read."""
    assert "Keep the state folders as they are" in (ROOT / "docs/operate/maintenance.md").read_text()
    with contextlib.closing(OldMesh(tmp_path_factory.mktemp("m"), RELEASE)) as old:
        old.upgrade()
        old.plant("a")
        old.await_blame(*BLAME, "convicted:a", at="b")
        tally("avoid", "c", "--keys", old.keys, *old.sockets("b"))
        for name in NAMES:
            old.kill(name)
        entries = old.lasting_records("b")
        shutil.rmtree(old.folder / "b/state")
        (old.folder / "b/state").mkdir()
        with contextlib.closing(sqlite3.connect(old.folder / "b/state/store.db")) as store, store:
            store.execute("CREATE TABLE entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
            store.executemany("INSERT INTO entries VALUES (?, ?)", entries.items())
        old.start("b")
        assert old.blamed("b") == {*BLAME, "convicted:a"}
        orders = [forge.pb.Signed.FromString(bytes.fromhex(one)) for one in ask(old.socket("b"), "signed")["orders"]]
        assert [order.SerializeToString() in entries.values() for order in orders] == [True]


def test_old_evidence_files_are_valid_and_so_are_those_made_from_old_stores(old: OldMesh, tmp_path: Path) -> None:
    files = ["accused_d_m.evidence", "convicted_hub.evidence"]
    assert all(old.is_valid(old.folder / "b/evidence" / file) for file in files)
    old.upgrade()
    tally("evidence", "export", "--out", tmp_path, *old.sockets("b"))
    assert all(old.is_valid(tmp_path / file) for file in files)


def test_old_stores_tell_of_the_blame_that_has_ended(old: OldMesh, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLY_KEYS", str(old.keys))
    old.upgrade()
    stories = json.loads(tally("explain", "--json", *old.sockets(*NAMES), check=False).stdout)["verdicts"]
    assert [one["pardoned"] for one in stories if one["id"] == "convicted:x"] == [["x"]]
    assert any(one["narrowed_to"] == "hub" for one in stories)


def test_an_old_key_folder_keeps_every_key_and_still_signs_pardons(old: OldMesh) -> None:
    def identities() -> list[tuple[int, int, bytes]]:
        signers = [Signer(old.keys / "routers" / name) for name in NAMES]
        return [(one.id, one.generation, bytes(one.key)) for one in signers]

    before = identities()
    old.upgrade()
    old.keygen()
    assert identities() == before
    tally("pardon", "hub", "--keys", old.keys, *old.sockets(*NAMES))
    old.await_blame("accused:d:m", at="abcd")


class TestTheLatestRelease:
    """It is upgraded a few seconds after it was stopped, by its hosts' clocks."""

    @pytest.fixture(scope="class")
    def old(self, tmp_path_factory: pytest.TempPathFactory) -> Iterator[OldMesh]:
        with contextlib.closing(OldMesh(tmp_path_factory.mktemp("m"), LATEST)) as mesh:
            error_s = self.told_by(mesh)["stopped_at"] + 5 - time.time()
            for name in NAMES:
                mesh.machine(name).set_clock(error_s, synchronised=True)
            mesh.upgrade()
            yield mesh

    @staticmethod
    def told_by(old: OldMesh) -> Any:
        return rows(old.keys.parent / "told.json", whole=True)

    @staticmethod
    def stories(old: OldMesh) -> dict[str, Any]:
        command = old.machine("a").command("env", f"TALLY_KEYS={old.keys}", BIN / "tally", "explain", "--json")
        told = subprocess.run([*command, *old.sockets(*NAMES)], capture_output=True, check=False).stdout
        return {one["id"]: one for one in json.loads(told)["verdicts"]}

    def test_keeps_its_orders_and_drains(self, old: OldMesh) -> None:
        for name in NAMES:
            orders = {(one["kind"], *one["routers"], one["reason"]) for one in old.status(name)["orders"]}
            assert orders == {("avoid", "m", "ticket 1"), ("clear", "x", "")}
        status = old.status("d")
        assert status["drained"] and status["drain_lasts"]
        assert [one["name"] for one in status["neighbors"] if one["drained_here"]] == ["a"]

    def test_keeps_its_customers_counts(self, old: OldMesh) -> None:
        for customer, before in self.told_by(old)["customers"].items():
            counts = ask(old.socket("a"), "customer", name=customer)
            assert counts["sent"][0]["packets"] == before["sent"]
            assert sum(one["lost"] for one in counts["losses"]) == before["lost"]

    def test_keeps_every_story_with_its_dates_and_victims(self, old: OldMesh) -> None:
        before = self.told_by(old)["verdicts"]
        for start in ("the first", "a later one"):
            stories = self.stories(old)
            assert stories.keys() == before.keys(), start
            for verdict, story in stories.items():
                told = {"from": story["from"], "narrowed_to": story["narrowed_to"],
                        "dropped": {harm["customer"]: harm["dropped"] for harm in story["harm"]}}
                assert told.items() <= before[verdict].items(), start
                if story["verdict"] in ("accused", "convicted"):  # another's probation may have ended since
                    assert story["until"] == before[verdict]["until"], start
            for name in NAMES:
                old.kill(name)
            old.upgrade()
