"""`tally watch`, the map and the page tell what is so now, whatever a router replays or has forgotten."""
import contextlib
import json
import re
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from labs import BIN, tally, wait_until
from plain_mesh import ask
from small_mesh import SmallMesh, mesh  # noqa: F401
from test_proven_blame import answer
from test_whole_answers import watching


@contextlib.contextmanager
def mesh_of(folder: Path, monkeypatch: pytest.MonkeyPatch, links: str) -> Iterator[SmallMesh]:
    with contextlib.closing(SmallMesh(folder, "".join(sorted(set(links) - {" "})), links.split())) as made:
        monkeypatch.setenv("TALLY_KEYS", str(made.keys))
        yield made


@contextlib.contextmanager
def page_of(mesh: SmallMesh, names: str) -> Iterator[Callable[[], set[str]]]:
    """Yields a function that tells what the page draws as down now."""
    command = [BIN / "tally", "web", "--port", "0", *mesh.sockets(*names)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        def down() -> set[str]:
            with urllib.request.urlopen(address.rstrip("/") + "/view.json") as reply:
                troubles = json.load(reply)["troubles"]
            return {"".join(sorted(one["routers"])) for one in troubles
                    if (one["state"], one["until"]) == ("down", None)}

        try:
            assert server.stdout
            address = re.findall(r"http://\S+", server.stdout.readline())[0]
            yield down
        finally:
            server.kill()


def is_up(mesh: SmallMesh, name: str, neighbor: str) -> bool:
    return any((one["name"], one["state"]) == (neighbor, "up") for one in mesh.status(name)["neighbors"])


def crash(mesh: SmallMesh, name: str, neighbors: str) -> None:
    mesh.kill(name)
    wait_until(lambda: not any(is_up(mesh, one, name) for one in neighbors))


def crash_until_unstable(mesh: SmallMesh, name: str, neighbors: str) -> None:
    """And leaves it dead."""
    def is_unstable() -> bool:
        wait_until(lambda: all(is_up(mesh, one, name) for one in neighbors), 60)
        wait_until(lambda: len({mesh.status(one)["links_up"] for one in neighbors}) == 1)
        crash(mesh, name, neighbors)
        if all(any(one in verdict["routers"] for verdict in mesh.status(one)["exclusions"]) for one in neighbors):
            return True
        mesh.start(name)
        return False

    wait_until(is_unstable, 240)


def restart_under(said: Callable[[], str], mesh: SmallMesh, name: str) -> None:
    before = said().count("caught_up")
    mesh.install(name)
    wait_until(lambda: said().count("caught_up") > before)


def test_watch_makes_no_news_of_a_verdict_that_stood_when_it_began(mesh: SmallMesh) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcde")
    with watching(mesh, "abcde") as said:
        for name in "be":
            restart_under(said, mesh, name)
        assert "convicted:x" not in said()


def test_nor_of_one_that_ended_while_a_router_was_off(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with mesh_of(tmp_path, monkeypatch, "ab bc cd da ac bd ae") as made:
        crash_until_unstable(made, "e", "a")
        wait_until(lambda: made.status("d")["exclusions"])
        made.kill("d")
        with watching(made, "abcd") as said:
            assert "not confirmed at d" in tally("clear", "a", "e", *made.sockets("a"), check=False).stderr
            wait_until(lambda: re.search("readmitted +unstable", said()) and not made.status("b")["exclusions"])
            restart_under(said, made, "d")
            wait_until(lambda: not made.status("d")["exclusions"])
            restart_under(said, made, "c")
            assert not re.search("excluded +unstable:a:e", said())


def test_watch_tells_of_a_conviction_that_came_again_while_its_router_was_off(mesh: SmallMesh) -> None:
    def forget_readmissions(request: dict[str, Any], reply: dict[str, Any]) -> None:
        """As if the router had stopped before they were read."""
        for event in reply["events"] if request["command"] == "events" else []:
            if event["event"] == "readmitted":
                event["event"] = "announced"
                del event["verdict"]

    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcde")
    with watching(mesh, [mesh.liar("d", forget_readmissions)]) as said:
        tally("pardon", "x", "--keys", mesh.keys, *mesh.sockets(*"abc"))
        mesh.await_blame()
        mesh.kill("d")
        mesh.install("x")
        mesh.plant("x")
        mesh.await_blame("convicted:x", at="abc")
        mesh.start("d")
        wait_until(lambda: re.search("excluded +convicted:x", said()))


def test_watch_names_both_ends_of_a_link_in_an_order(mesh: SmallMesh) -> None:
    with watching(mesh, "a") as said:
        tally("avoid", "a", "b", *mesh.sockets("a"))
        wait_until(lambda: "avoid it" in said())
        assert "a > b: avoid it" in said()


def test_the_link_from_a_dead_router_is_not_up_though_its_others_are_unstable(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with mesh_of(tmp_path, monkeypatch, "ab bc cd de ae ef") as made:
        crash_until_unstable(made, "e", "adf")
        links = answer("show", "links", *made.sockets(*"abcdf"))["links"]
        assert [link for link in links if "e" in link["ends"] and (link["state"] == "up" or link["is_up"])] == []


def test_the_page_draws_a_dead_hub_as_down_after_a_neighbours_restart(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with mesh_of(tmp_path, monkeypatch, "ab bc bd ad de ae") as made:
        crash(made, "b", "acd")
        made.install("a")
        wait_until(lambda: made.status("a")["state"] == "running")
        with page_of(made, "abcde") as down:
            assert "b" in down()


def test_the_page_keeps_nothing_down_whose_return_it_has_missed(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with mesh_of(tmp_path, monkeypatch, "ab bc cd da") as made, page_of(made, "abcd") as down:
        crash(made, "c", "bd")
        wait_until(lambda: "c" in down())
        made.start("c")
        wait_until(lambda: all(made.status(name)["links_up"] == 4 for name in "abcd"))
        for _ in range(2100):  # each is an event
            ask(made.socket("b"), "reload")
        wait_until(lambda: not down())
