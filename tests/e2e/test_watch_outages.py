"""What `tally watch` prints when a router that it could not reach answers again."""
import threading
from collections.abc import Callable
from typing import Any

from labs import tally, wait_until
from plain_mesh import ask
from small_mesh import SmallMesh, mesh  # noqa: F401
from test_whole_answers import watching


def unless(mesh: SmallMesh, is_cut: threading.Event, name: str) -> Any:
    return mesh.liar(name, lambda request, reply: [b""] if is_cut.is_set() else None)


def convict_and_pardon(mesh: SmallMesh, between: Callable[[], None] = lambda: None) -> None:
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    between()
    tally("pardon", "x", *mesh.sockets(*"abc"))
    mesh.await_blame()


def words_once_it_is_back(mesh: SmallMesh, is_cut: threading.Event, said: Callable[[], str]) -> list[str]:
    """Of the conviction. The reload is the last of d's events."""
    ask(mesh.socket("d"), "reload")
    is_cut.clear()
    wait_until(lambda: "reloaded" in said())
    return [line.split()[3] for line in said().splitlines() if line.split()[4:5] == ["convicted:x:"]]


def test_a_verdict_that_others_have_told_of_meanwhile_is_not_told_again(mesh: SmallMesh) -> None:
    is_cut = threading.Event()
    with watching(mesh, [*"abc", unless(mesh, is_cut, "d")]) as said:
        is_cut.set()
        wait_until(lambda: "has stopped answering" in said())
        convict_and_pardon(mesh, lambda: wait_until(lambda: "excluded" in said()))
        wait_until(lambda: "readmitted" in said())
        assert words_once_it_is_back(mesh, is_cut, said) == ["excluded", "readmitted"]


def test_a_router_that_was_silent_at_the_start_tells_only_what_has_happened_since(mesh: SmallMesh) -> None:
    convict_and_pardon(mesh)
    is_cut = threading.Event()
    is_cut.set()
    with watching(mesh, [*"abc", unless(mesh, is_cut, "d")]) as said:
        assert words_once_it_is_back(mesh, is_cut, said) == []
