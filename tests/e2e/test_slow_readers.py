"""Whoever reads a router's log or its events may fall behind, or stop."""
import os
import subprocess

import pytest
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh

pytestmark = needs_root
RELOADS = 1500  # their lines are twice what a pipe holds


@pytest.fixture
def mesh(tmp_path):
    with Mesh(tmp_path, {"a-b": 1}) as made:
        yield made


def test_a_log_on_a_pipe_that_does_not_block_loses_no_line(mesh):
    mesh.keygen()
    a, (reader, writer) = mesh["a"], os.pipe()
    os.set_blocking(writer, False)
    a.process = a.host.start(BIN / "tallyd", "--config", a.config, stderr=writer)
    eventually(a.status, "a to answer")
    for _ in range(RELOADS):
        a.ask("reload")
    with open(a.folder / "log", "w") as log:
        a.host.start("cat", stdin=reader, stdout=log)
    eventually(lambda: (a.folder / "log").read_text().count('"reloaded"') == RELOADS, "every line", 10)


def test_sigterm_ends_a_router_whose_events_file_blocks(mesh):
    a, pipe = mesh["a"], mesh.folder / "pipe"
    mesh.entry("a")["settings"] = {"events": str(pipe)}
    os.mkfifo(pipe)
    reader = a.host.start("cat", pipe, stdout=subprocess.DEVNULL)
    mesh.start()
    reader.kill()
    for _ in range(RELOADS):
        a.ask("reload")
    a.process.terminate()
    assert a.process.wait(40) == 0
