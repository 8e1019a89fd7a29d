"""The files of a do not name the prefixes of c:  a - b - c."""
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import eventually, needs_root, needs_strace
from plain_mesh import Mesh

pytestmark = needs_root


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[Mesh]:
    """a has learned them, and c has died since."""
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, routes=[], learn_routes=True) as mesh:
        a, b, c = mesh
        mesh.keygen()
        a.start(as_service=True)
        b.start()
        c.start()
        eventually(lambda: is_routed(mesh), "the routes to be learned")
        c.kill()
        eventually(lambda: a.status()["reachable_routers"] == 2, "a to miss c")
        await_next_look(mesh, "10.20.0.0/16")
        yield mesh


def is_routed(mesh: Mesh) -> bool:
    routes = mesh["a"].host.run("ip route show dev tally0; ip -6 route show dev tally0")
    return all(prefix in routes for prefix in mesh["c"].prefixes)


def await_next_look(mesh: Mesh, new_prefix: str) -> None:
    mesh["b"].prefixes.append(new_prefix)
    mesh.keygen()
    assert mesh["b"].ask("reload") == {}
    eventually(lambda: mesh["a"].host.run(f"ip route show {new_prefix}"), "a to learn another prefix")


@pytest.mark.parametrize("step", ["restart", "reload"])
def test_they_stay_though_their_router_is_out_of_reach(mesh: Mesh, step: str) -> None:
    if step == "restart":
        mesh["a"].crash_service()
        assert is_routed(mesh)
    assert mesh["a"].ask("reload") == {}
    await_next_look(mesh, "10.21.0.0/16")
    assert is_routed(mesh)


def test_they_go_when_learning_is_switched_off(mesh: Mesh) -> None:
    mesh.entry("a")["settings"] = {"learn_routes": False}
    mesh.keygen()
    assert mesh["a"].ask("reload") == {}
    eventually(lambda: not is_routed(mesh) and not (mesh["a"].state / "learned_routes").exists(), "them to go")


@needs_strace
def test_more_are_learned_while_their_file_hangs_and_saved_afterwards(tmp_path: Path) -> None:
    """If the whole disk hung, the router would take its links down within seconds."""
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, routes=[], learn_routes=True) as mesh:
        a, b, c = mesh
        mesh.keygen()
        a.start()
        file = a.state / "learned_routes"
        eventually(file.exists, "the file, with its own prefixes")
        hang = f"strace -f -o /dev/null -p {a.process.pid} -e trace=/rename -e inject=/rename:delay_enter=600s"
        tracer = a.host.start(*hang.split(), stderr=subprocess.PIPE)
        assert any(b"attached" in line for line in tracer.stderr)
        for router in (b, c):
            router.start()
            eventually(lambda: a.host.run(f"ip route show {router.prefixes[0]}"), f"the route to {router.name}")
        assert c.prefixes[0] not in file.read_text()
        tracer.kill()
        eventually(lambda: c.prefixes[0] in file.read_text(), "the file")
