"""The file that dates verdicts, on a disk that hangs, refuses a write, or loses power."""
import contextlib
import json
import os
import time
from pathlib import Path

import pytest
from known_bug import known_bug
from labs import tally, wait_until
from small_mesh import SmallMesh, mesh  # noqa: F401


def dates_of(mesh: SmallMesh, name: str) -> Path:
    return Path(mesh.folder / name / "state/verdict_events")


def tells_of(file: Path, verdict: str) -> bool:
    lines = file.read_text().splitlines() if file.exists() else []
    return any('"excluded"' in line and f'"{verdict}"' in line for line in lines)


def test_a_write_of_dates_that_hangs_holds_up_neither_events_nor_evidence(mesh: SmallMesh) -> None:
    os.mkfifo(dates_of(mesh, "a"))
    mesh.plant("x")
    wait_until(lambda: tells_of(mesh.folder / "a/events.jsonl", "convicted:x"))
    wait_until(lambda: list((mesh.folder / "a/evidence").glob("convicted_x*")))


def test_a_date_that_could_not_be_written_is_written_with_the_next(mesh: SmallMesh) -> None:
    file = dates_of(mesh, "a")
    file.mkdir()
    mesh.plant("x")
    wait_until(lambda: list((mesh.folder / "a/evidence").glob("convicted_x*")))
    file.rmdir()
    mesh.plant("bc")
    wait_until(lambda: tells_of(file, "accused:b:c"))
    assert tells_of(file, "convicted:x")


def test_a_verdict_keeps_its_date_if_all_hosts_lose_what_they_had_not_synced(mesh: SmallMesh) -> None:
    def date() -> float:
        dates: list[float] = []

        def is_held_by_all() -> bool:
            told = json.loads(tally("explain", "--json", *mesh.sockets(*"abcd"), check=False).stdout or "{}")
            dates[:] = [one["from"] for one in told.get("verdicts", [])
                        if one["id"] == "convicted:x" and one["holders"] == 4]
            return bool(dates)

        wait_until(is_held_by_all)
        return dates[0]

    planted = time.time()
    mesh.plant("x", ahead_s=0)  # so that its epoch is over before any router has it
    before = date()
    for name in "abcd":
        wait_until(lambda: list((mesh.folder / name / "evidence").glob("convicted_x*")))
        mesh.kill(name)
        with contextlib.suppress(FileNotFoundError):
            os.truncate(dates_of(mesh, name), 0)
        mesh.start(name)
    after = date()
    assert planted < after <= before + 0.1  # and its epoch is before both
    with known_bug("restart-redates-verdicts"):
        assert after == pytest.approx(before, abs=1e-6)
