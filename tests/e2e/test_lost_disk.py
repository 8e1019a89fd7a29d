"""What only one router has stored, after that router has lost its disk."""

import contextlib
import shutil
import signal
import sqlite3
from pathlib import Path

import pytest
from known_bug import known_bug
from labs import tally, wait_until
from namespaces import eventually, needs_root
from plain_mesh import Mesh, ask
from small_mesh import Signer, forge
from test_host_addresses import filter_input
from test_resume import Line, line  # noqa: F401
from test_who_was_hurt import LargeStream


def start_and_drain_alone(line: Line, *words: str) -> None:  # noqa: F811
    """Its neighbours speak to b only after the command."""
    for name in "ac":
        line.processes[name].send_signal(signal.SIGSTOP)
    line.start("b")
    assert tally("drain", *words, *line.sockets("b"), check=False).returncode == (3 if words else 0)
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


def put_back_a_disk_from_before_an_undo_and_a_links_drain(line: Line) -> None:  # noqa: F811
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


def test_an_older_disk_brings_back_no_drain_that_was_undone_and_ends_none_of_a_link(line: Line) -> None:  # noqa: F811
    put_back_a_disk_from_before_an_undo_and_a_links_drain(line)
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
    put_back_a_disk_from_before_an_undo_and_a_links_drain(line)
    start_and_drain_alone(line, *words)
    assert (line.status("b")["drained"], line.status("b")["drain_lasts"]) == (True, bool(words))


@needs_root
def test_a_link_that_lost_large_datagrams_does_not_come_back_as_drained(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}, offloads=False) as mesh:
        a, b = mesh
        mesh.start()
        with LargeStream(a, b):  # a larger packet would cross in halves, and a short burst need not fail the link
            filter_input(b, "udp dport 7475 meta length > 1000 drop")
            eventually(lambda: b.status()["neighbors"][0]["drained"], "a to advertise its doubt", 60)
        assert a.ask("drain", keep=True) == {}

        def holds_the_drain_and_the_doubt() -> bool:
            status = b.status(full=True)
            holds_the_doubt = status["links_up"] == 1 and status["neighbors"][0]["drained"]
            return holds_the_doubt and any(one["drained"] for one in status["routers"])

        eventually(holds_the_drain_and_the_doubt, "b to hear of the drain")
        a.kill()
        b.host.run("nft delete table inet f")
        shutil.rmtree(a.state)
        a.start()
        mesh.converge()
        assert a.status()["drain_lasts"] and not a.status()["neighbors"][0]["drained_here"]


def drain_b(line: Line, heard_by: str) -> None:  # noqa: F811
    is_safe = len(heard_by) == len(line.status("b")["neighbors"])
    assert tally("drain", "--keep", *line.sockets("b"), check=False).returncode == (0 if is_safe else 3)
    for name in heard_by:
        wait_until(lambda: [one for one in ask(line.socket(name), "status", full=True)["routers"] if one["drained"]])
        tally("drain", "--undo", *line.sockets(name))  # which returns once all is on its disk


def give_b_a_new_key_and_disk(line: Line, catching_up: bool = False, backup: Path | None = None,  # noqa: F811
                              generation: int = 2) -> None:
    line.switch_off("b")
    shutil.rmtree(line.folder / "b/state")
    if backup:
        shutil.move(backup, line.folder / "b/state")
    tally("keygen", "--replace", "b", "--out", line.keys)
    words = ["--file", line.keys / f"pardons/b-{generation}.pardon", "--keys", line.keys, "--despite-partition"]
    if catching_up:
        said = tally("pardon", *words, *line.sockets(*"ac"), check=False)
        assert said.returncode == 3 and "handed over, but not confirmed anywhere" in said.stderr
    else:
        tally("pardon", *words, *line.sockets(*"ac"))
    line.install("b")
    wait_until(lambda: line.status("b")["links_up"] == 2, 60)


def test_a_lasting_drain_outlasts_the_disk_while_all_neighbours_restart(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    drain_b(line, heard_by="ac")
    for name in "bac":
        line.kill(name)
    shutil.rmtree(line.folder / "b/state")
    for name in "acb":
        line.start(name)
    line.await_seals("b")
    assert line.status("b")["drained"] and line.status("b")["drain_lasts"]


def test_a_lasting_drain_outlasts_the_disk_and_the_key_until_it_is_undone(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    drain_b(line, heard_by="ac")
    give_b_a_new_key_and_disk(line)
    assert line.status("b")["drain_lasts"]
    assert "under its earlier key" in (line.folder / "b/events.jsonl").read_text()
    tally("drain", "--undo", *line.sockets("b"))
    line.install("b")
    wait_until(lambda: line.status("b")["links_up"] == 2, 60)
    assert not line.status("b")["drain_lasts"]


@pytest.mark.parametrize("earlier, later", [("--undo", "--keep"), ("--keep", "--undo"), ("--keep", "--keep")])
def test_the_latest_drain_or_undo_outlasts_a_backup_and_a_new_key(
        line: Line, earlier: str, later: str) -> None:  # noqa: F811
    def is_stored_by_both() -> bool:
        return bool(line.status("b")["drains_stored_by"] == ["a", "c"])

    line.bring_up("abc")
    tally("drain", earlier, *line.sockets("b"))
    line.kill("b")
    shutil.copytree(line.folder / "b/state", line.folder / "backup")
    line.start("b")
    line.await_seals("b")
    tally("drain", later, *line.sockets("b"))
    wait_until(is_stored_by_both)
    give_b_a_new_key_and_disk(line, backup=line.folder / "backup")
    assert line.status("b")["drain_lasts"] == (later == "--keep")
    assert ("under its earlier key" in (line.folder / "b/events.jsonl").read_text()) == (earlier != later)
    wait_until(is_stored_by_both)


def test_it_outlasts_the_same_backup_under_one_more_key(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--undo", *line.sockets("b"))
    line.kill("b")
    backups = [shutil.copytree(line.folder / "b/state", line.folder / name) for name in ("backup", "again")]
    line.start("b")
    line.await_seals("b")
    tally("drain", "--keep", *line.sockets("b"))
    for generation, backup in enumerate(backups, 2):
        wait_until(lambda: line.status("b")["drains_stored_by"] == ["a", "c"])
        give_b_a_new_key_and_disk(line, backup=backup, generation=generation)
        assert line.status("b")["drain_lasts"]


def test_a_drain_that_is_confirmed_outlasts_the_disk_and_a_loss_of_power_at_once(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--keep", *line.sockets("b"))
    for name in "acb":
        line.kill(name)
    shutil.rmtree(line.folder / "b/state")
    for name in "acb":
        line.start(name)
    wait_until(lambda: line.status("b")["links_up"] == 2, 60)
    assert line.status("b")["drain_lasts"]


def test_one_neighbour_with_the_word_of_a_dead_key_drains_no_router(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    line.kill("c")
    drain_b(line, heard_by="a")
    for name in "ab":
        line.kill(name)
    for name in "ac":
        line.start(name)
    give_b_a_new_key_and_disk(line, catching_up=True)
    assert not line.status("b")["drain_lasts"]


def start_a_with_an_empty_b(line: Line) -> None:  # noqa: F811
    for name in "ab":
        line.switch_off(name)
    shutil.rmtree(line.folder / "b")
    for name in "ab":
        line.install(name)
    wait_until(lambda: line.status("b")["links_up"] == 1, 60)


def test_a_disk_keeps_a_neighbours_drain_for_its_own_mesh_only(line: Line) -> None:  # noqa: F811
    line.bring_up("ab")
    drain_b(line, heard_by="a")
    shutil.move(line.keys, line.folder / "first")
    line.certify("ab")
    tally("keygen", "--replace", "b", "--out", line.keys)
    start_a_with_an_empty_b(line)
    assert not line.status("b")["drain_lasts"]
    drain_b(line, heard_by="a")
    shutil.rmtree(line.keys)
    shutil.move(line.folder / "first", line.keys)
    start_a_with_an_empty_b(line)
    assert line.status("b")["drain_lasts"]


def have_a_keep_a_drain_with_the_highest_version(line: Line) -> None:  # noqa: F811
    """As if a thief of b's key had advertised it."""
    with contextlib.closing(sqlite3.connect(line.folder / "a/state/store.db")) as store, store:
        (key, value), = [one for one in store.execute("SELECT * FROM entries") if b"neighbors-drains" in one[0]]
        kept = forge.pb.NeighborsDrains.FromString(value)
        says = forge.pb.Advertisement.FromString(kept.advertisement.body)
        kept.version = says.drains_version = 2**64 - 1
        kept.advertisement.CopyFrom(forge.sign(says, Signer(line.folder / "b").key))
        store.execute("DELETE FROM sums WHERE key = ?", (key,))
        store.execute("UPDATE entries SET value = ? WHERE key = ?", (kept.SerializeToString(), key))


def test_a_stolen_key_gives_no_drain_that_outlasts_its_pardon_and_an_undo(line: Line) -> None:  # noqa: F811
    def restart_b() -> None:
        line.install("b")
        wait_until(lambda: line.status("b")["links_up"] == 1, 60)

    line.bring_up("ab")
    drain_b(line, heard_by="a")
    line.kill("a")
    have_a_keep_a_drain_with_the_highest_version(line)
    line.start("a")
    restart_b()
    assert tally("drain", "--keep", *line.sockets("b"), check=False).returncode == 3  # a keeps the thief's
    tally("keygen", "--replace", "b", "--out", line.keys)
    assert ask(line.socket("a"), "pardon", pardon=(line.keys / "pardons/b-2.pardon").read_bytes().hex()) == {}
    restart_b()
    tally("drain", "--undo", *line.sockets("b"))
    restart_b()
    assert not line.status("b")["drain_lasts"]


def test_a_neighbour_that_was_off_brings_back_no_drain_that_was_undone_meanwhile(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    line.kill("c")
    drain_b(line, heard_by="a")
    for name in "ab":
        line.kill(name)
    shutil.rmtree(line.folder / "b/state")
    for name in "cb":
        line.start(name)
    wait_until(lambda: line.status("b")["waits_for"] == ["a"])
    line.resume("b")
    wait_until(lambda: line.status("b")["state"] == "running")
    assert tally("drain", "--undo", *line.sockets("b"), check=False).returncode == 3
    line.install("b")
    line.start("a")
    wait_until(lambda: line.status("b")["links_up"] == 2, 60)
    assert not line.status("b")["drain_lasts"]


def test_a_lasting_drain_that_no_neighbour_has_heard_of_outlasts_the_disk(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    for name in "ac":
        line.kill(name)
    drain_b(line, heard_by="")
    line.kill("b")
    shutil.rmtree(line.folder / "b/state")
    for name in "acb":
        line.start(name)
    line.await_seals("b")
    with known_bug("lost-disk-ends-a-drain"):
        assert line.status("b")["drained"]
