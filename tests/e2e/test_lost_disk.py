"""What only one router has stored, after that router has lost its disk."""

import shutil
import signal
from pathlib import Path

import pytest
from known_bug import known_bug
from labs import tally, wait_until
from namespaces import eventually, needs_root
from plain_mesh import Mesh, ask
from test_host_addresses import filter_input
from test_resume import Line, line  # noqa: F401


def start_and_drain_alone(line: Line, *words: str) -> None:  # noqa: F811
    """Its neighbours speak to b only after the command."""
    for name in "ac":
        line.processes[name].send_signal(signal.SIGSTOP)
    line.start("b")
    tally("drain", *words, *line.sockets("b"))
    for name in "ac":
        line.processes[name].send_signal(signal.SIGCONT)
    wait_until(lambda: line.status("b")["links_up"] == 2, 60)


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


@pytest.mark.parametrize("words, lasts, links", [("--undo", False, ["c"]), ("--link a", True, ["a", "c"]),
                                                 ("--link c --undo", True, [])])
def test_a_command_before_the_drains_are_back_changes_only_what_it_names(
        line: Line, words: str, lasts: bool, links: list[str]) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--keep", *line.sockets("b"))
    tally("drain", "--link", "c", *line.sockets("b"))
    wait_until(lambda: [one for one in line.status("c")["neighbors"] if one["drained"]])
    line.switch_off("b")
    shutil.rmtree(line.folder / "b/state")
    start_and_drain_alone(line, *words.split())
    assert line.status("b")["drain_lasts"] == lasts
    assert [one["name"] for one in line.status("b")["neighbors"] if one["drained"]] == links


@pytest.mark.parametrize("words", [["--keep"], []])
def test_a_drain_that_is_given_on_an_older_disk_is_not_ended_by_an_earlier_undo(
        line: Line, words: list[str]) -> None:  # noqa: F811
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
    start_and_drain_alone(line, *words)
    assert (line.status("b")["drained"], line.status("b")["drain_lasts"]) == (True, bool(words))


@needs_root
def test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}, offloads=False) as mesh:
        a, b = mesh
        mesh.start()
        filter_input(b, "udp dport 7475 meta length > 1000 drop")

        def is_in_doubt() -> bool:
            a.host.run(f"ping -c 20 -i 0.01 -W 1 -M do -s 1340 -I {a.address} {b.address}", check=False)
            return bool(b.status()["neighbors"][0]["drained"])

        eventually(is_in_doubt, "a to advertise its doubt", 60)
        assert a.ask("drain", keep=True) == {}
        eventually(lambda: [one for one in b.status(full=True)["routers"] if one["drained"]], "b to hear of the drain")
        a.kill()
        b.host.run("nft delete table inet f")
        shutil.rmtree(a.state)
        a.start()
        mesh.converge()
        assert a.status()["drain_lasts"] and not a.status()["neighbors"][0]["drained_here"]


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
