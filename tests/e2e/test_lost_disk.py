"""What only one router has stored, after that router has lost its disk."""

import shutil

from known_bug import known_bug
from labs import tally, wait_until
from plain_mesh import ask
from test_resume import Line, line  # noqa: F401


def test_a_lasting_drain_outlasts_the_routers_disk(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--keep", *line.sockets("b"))
    assert line.status("b")["drained"]
    wait_until(lambda: [one for one in ask(line.socket("a"), "status", full=True)["routers"]
                        if one["name"] == "b" and one["drained"]])
    line.switch_off("b")
    shutil.rmtree(line.folder / "b/state")
    line.start("b")
    line.await_seals("b")
    assert line.status("b")["drained"] and line.status("b")["drain_lasts"]


def test_an_older_disk_brings_back_no_drain_that_was_undone_and_ends_none_of_a_link(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--keep", *line.sockets("b"))
    line.kill("b")
    shutil.copytree(line.folder / "b/state", line.folder / "backup")
    line.start("b")
    line.await_seals("b")
    tally("drain", "--undo", *line.sockets("b"))
    tally("drain", "--link", "c", *line.sockets("b"))
    wait_until(lambda: [one for one in line.status("c")["neighbors"] if one["drained"]])
    line.switch_off("b")
    shutil.rmtree(line.folder / "b/state")
    shutil.move(line.folder / "backup", line.folder / "b/state")
    line.start("b")
    line.await_seals("b")
    assert not line.status("b")["drain_lasts"]
    assert [one["name"] for one in line.status("b")["neighbors"] if one["drained"]] == ["c"]


def test_a_lasting_drain_outlasts_the_disk_while_all_neighbours_restart(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--keep", *line.sockets("b"))
    for name in "bac":
        line.kill(name)
    shutil.rmtree(line.folder / "b/state")
    for name in "acb":
        line.start(name)
    line.await_seals("b")
    with known_bug("lost-disk-ends-a-drain"):
        assert line.status("b")["drained"]
