"""What is no file, in the place of one in the state folder."""
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import needs_root
from plain_mesh import BIN, Mesh, Router

pytestmark = needs_root

FILES = ["store.db", "store.db-wal", "store.db-journal", "store.db-ahead-1", "store.db-ahead-2", "store.db.new",
         "store.db-whole", "commits", "mesh", "router", "wires", "learned_routes", "discard_routes.yaml",
         "customers.names", "mesh-0123456789abcdef/probes/to-b/00000001.rounds"]


@pytest.fixture
def router(tmp_path: Path) -> Iterator[Router]:
    """It has run, and has stopped."""
    with Mesh(tmp_path, {"a-b": 1}, learn_routes=True) as mesh:
        mesh.start()
        mesh["a"].process.terminate()
        assert mesh["a"].process.wait(60) == 0
        yield mesh["a"]


def tallyd(router: Router, *options: str) -> tuple[int, str]:
    process = router.host.start(BIN / "tallyd", "--config", router.config, *options, stderr=subprocess.PIPE, text=True)
    said = process.communicate(timeout=60)[1]
    return process.returncode, said


@pytest.mark.parametrize("kind", ["a named pipe", "a device"])
def test_a_start_and_the_check_refuse_it_by_name_and_nothing_is_lost(router: Router, kind: str) -> None:
    for file in (router.state / name for name in FILES):
        file.parent.mkdir(parents=True, exist_ok=True)
        aside = file.rename(router.folder / "aside") if file.exists() else None
        os.mkfifo(file) if kind == "a named pipe" else file.symlink_to("/dev/zero")
        for options in ([], ["--check"]):
            status, said = tallyd(router, *options)
            assert status == 3 and f"{file} in the state folder: it is {kind}" in said
        file.unlink()
        if aside:
            aside.rename(file)
    router.start()
    assert not any("damaged" in alarm["detail"] for alarm in router.events("alarm"))


def test_no_pipe_holds_up_the_discard_routes_of_a_boot(router: Router) -> None:
    for name in ("mesh", "learned_routes", "discard_routes.yaml"):
        (router.state / name).unlink(missing_ok=True)
        os.mkfifo(router.state / name)
    (router.folder / "router.key").unlink()  # so that it seeks the last run's too
    router.host.run("ip route flush type unreachable")
    assert tallyd(router, "--discard") == (0, "")
    assert "10.0.0.0/8" in router.host.run("ip route show type unreachable")
