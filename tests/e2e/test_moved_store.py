"""The state folder of b has been in another mesh, or at another router."""
import contextlib
import json
import shutil
import sqlite3
from pathlib import Path

from labs import tally, wait_until
from namespaces import eventually, needs_root
from plain_mesh import Mesh, ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_open_edges import answers
from test_rotation import avoided

OLD_DATE = 1_700_000_000


def drains_at(mesh: SmallMesh, name: str) -> list[str]:  # noqa: F811
    status = mesh.status(name)
    return [name] * status["drained"] + [one["name"] for one in status["neighbors"] if one["drained_here"]]


def drain_b(mesh: SmallMesh) -> None:  # noqa: F811
    tally("drain", "--link", "c", *mesh.sockets("b"))
    tally("drain", "--keep", *mesh.sockets("b"))
    assert drains_at(mesh, "b") == ["b", "c"]


def stop_all(mesh: SmallMesh) -> None:  # noqa: F811
    for name in list(mesh.processes):
        mesh.kill(name)


def move_b_to_another_mesh(mesh: SmallMesh) -> None:  # noqa: F811
    """Its key has been rotated once."""
    stop_all(mesh)
    other = mesh.folder / "other"
    tally("keygen", mesh.folder / "mesh.yaml", "--out", other)
    tally("key", "rotate", "--offline", "--keys", other)
    shutil.copytree(other / "routers/b", mesh.folder / "b", dirs_exist_ok=True)
    mesh.start("b")


def test_drains_count_only_in_their_own_mesh_and_are_back_with_its_files(mesh: SmallMesh) -> None:  # noqa: F811
    drain_b(mesh)
    move_b_to_another_mesh(mesh)
    assert drains_at(mesh, "b") == []
    mesh.install("b")
    assert drains_at(mesh, "b") == ["b", "c"]


def test_a_drain_in_the_other_mesh_lasts_and_brings_back_none_of_the_old(mesh: SmallMesh) -> None:  # noqa: F811
    drain_b(mesh)
    move_b_to_another_mesh(mesh)
    assert ask(mesh.socket("b"), "drain", neighbor="a") == {}
    mesh.kill("b")
    mesh.start("b")
    assert drains_at(mesh, "b") == ["a"]


def test_a_drain_in_the_other_mesh_erases_none_of_the_old(mesh: SmallMesh) -> None:  # noqa: F811
    drain_b(mesh)
    move_b_to_another_mesh(mesh)
    assert ask(mesh.socket("b"), "drain", neighbor="a") == {}
    mesh.install("b")
    assert drains_at(mesh, "b") == ["b", "c"]


def test_another_router_inherits_no_drain(mesh: SmallMesh) -> None:  # noqa: F811
    drain_b(mesh)
    stop_all(mesh)
    shutil.rmtree(mesh.folder / "d/state")
    shutil.move(mesh.folder / "b/state", mesh.folder / "d")
    mesh.start("d")
    assert drains_at(mesh, "d") == []


def test_an_order_of_the_old_mesh_is_not_missed_in_the_new_one(mesh: SmallMesh) -> None:  # noqa: F811
    tally("avoid", "e", *mesh.sockets("b"))
    wait_until(lambda: avoided(mesh, "b") == {"e"})
    move_b_to_another_mesh(mesh)
    assert "tally key keep" not in str(ask(mesh.socket("b"), "events"))


def dated(mesh: SmallMesh) -> set[str]:  # noqa: F811
    """By the file of release 0.3.0."""
    spells = ask(mesh.socket("b"), "events", dates=True)["dates"]
    return {one["says"]["id"] for one in spells if one["from"]["at"] == OLD_DATE}


def date_a_verdict(mesh: SmallMesh, folder: str = "state") -> None:  # noqa: F811
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    [spell] = ask(mesh.socket("b"), "events", dates=True)["dates"]
    [files] = (mesh.folder / "b").glob(folder)
    (files / "verdict_events").write_text(json.dumps(spell["says"] | {"event": "excluded", "t": OLD_DATE}) + "\n")


def test_the_dates_of_verdicts_are_told_only_in_their_own_mesh(mesh: SmallMesh) -> None:  # noqa: F811
    date_a_verdict(mesh)
    move_b_to_another_mesh(mesh)
    assert dated(mesh) == set()
    mesh.install("b")
    assert dated(mesh) == {"convicted:x"}
    wait_until(lambda: not (mesh.folder / "b/state/verdict_events").exists())
    mesh.install("b")
    assert dated(mesh) == {"convicted:x"}


def test_a_wrong_digit_in_the_name_of_the_mesh_hides_nothing(mesh: SmallMesh) -> None:  # noqa: F811
    date_a_verdict(mesh)
    stop_all(mesh)
    file = mesh.folder / "b/state/mesh"
    text = file.read_text()
    file.write_text("01"[text[0] == "0"] + text[1:])
    mesh.start("b")
    assert dated(mesh) == {"convicted:x"}


def test_a_lost_name_hides_nothing_of_the_second_mesh(mesh: SmallMesh) -> None:  # noqa: F811
    state = mesh.folder / "b/state"
    stop_all(mesh)
    shutil.rmtree(state)
    move_b_to_another_mesh(mesh)
    for name in NAMES:
        mesh.install(name)
    date_a_verdict(mesh, "state/mesh-*")
    stop_all(mesh)
    (state / "mesh").unlink()
    mesh.start("b")
    assert dated(mesh) == {"convicted:x"}


def upgrade_b_with_wrong_files_at_first(mesh: SmallMesh) -> None:  # noqa: F811
    state = mesh.folder / "b/state"
    drain_b(mesh)
    stop_all(mesh)
    (state / "mesh").unlink()
    with contextlib.closing(sqlite3.connect(state / "store.db")) as store, store:
        assert store.execute("DELETE FROM entries WHERE key = ?", [b"aside/owner-of-drains"]).rowcount == 1
    move_b_to_another_mesh(mesh)
    # This changes nothing, and is answered once the start's writes are stored.
    assert ask(mesh.socket("b"), "drain", keep=True) == {}
    mesh.install("b")


def test_wrong_files_at_the_first_start_after_an_upgrade_take_no_dates(mesh: SmallMesh) -> None:  # noqa: F811
    date_a_verdict(mesh)
    upgrade_b_with_wrong_files_at_first(mesh)
    assert dated(mesh) == {"convicted:x"}
    mesh.start("a")
    wait_until((mesh.folder / "b/state/mesh").exists)


def test_wrong_files_at_the_first_start_after_an_upgrade_take_no_drains(mesh: SmallMesh) -> None:  # noqa: F811
    upgrade_b_with_wrong_files_at_first(mesh)
    assert drains_at(mesh, "b") == ["b", "c"]


@needs_root
def test_no_counts_and_no_learned_routes_follow_to_another_mesh(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1}, routes=[], learn_routes=True, customers={"acme": ["10.1.0.0/16"]}) as pair:
        a, b = pair

        def sent() -> int:
            done = tally("explain", "--customer", "acme", "--json", f"--socket={a.folder}/control.sock", check=False)
            return int(json.loads(done.stdout)["sent"])

        pair.start()
        eventually(lambda: answers(a.host, a.address, b.address) and sent(), "acme to be counted")
        eventually(lambda: any(b"acme" in file.read_bytes() for file in a.state.glob("*.counts")), "the counts' file")
        eventually(lambda: b.prefixes[0] in (a.state / "learned_routes").read_text(), "the routes' file")
        a.kill()
        b.kill()
        tally("keygen", tmp_path / "mesh.yaml", "--out", tmp_path / "other")
        shutil.copytree(tmp_path / "other/routers/a", a.folder, dirs_exist_ok=True)
        a.start()
        assert b.prefixes[0] not in a.host.run("ip route show dev tally0")
        assert sent() == 0
