"""The commands that change something tell a script what they did."""
import json
from pathlib import Path
from typing import Any

from labs import tally, wait_until
from small_mesh import SmallMesh, mesh  # noqa: F401


def said(*arguments: str | Path, status: tuple[int, ...] = (0,)) -> Any:
    result = tally(*arguments, "--json", check=False)
    assert result.returncode in status, result.stderr
    return json.loads(result.stdout)


def test_drain(mesh: SmallMesh) -> None:  # noqa: F811
    assert said("drain", "--wait", *mesh.sockets("b")) == {
        "router": "b", "link": None, "drained": True, "traffic_has_left": True, "stored_by_neighbors": None}
    assert mesh.status("b")["drained"]
    assert said("drain", "--undo", *mesh.sockets("b"), status=(0, 3))["drained"] is False
    assert not mesh.status("b")["drained"]
    mesh.kill("y")
    assert said("drain", "--link", "y", *mesh.sockets("e"), status=(3,)) == {
        "router": "e", "link": "y", "drained": True, "traffic_has_left": None, "stored_by_neighbors": False}


def test_avoid_clear_and_order(mesh: SmallMesh) -> None:  # noqa: F811
    mesh.kill("e")
    order = said("avoid", "d", "--for", "2h", "--reason", "ticket 7", *mesh.sockets("a", "e"))
    assert [order[key] for key in ("kind", "routers", "lasts_s", "reason", "file", "taken_by")] == [
        "avoid", ["d"], 7200, "ticket 7", None, ["a"]]
    assert [one["router"] for one in order["silent"]] == [str(mesh.socket("e"))]
    assert [one["reason"] for one in mesh.status("a")["orders"]] == ["ticket 7"]
    assert said("avoid", "d", "--undo", *mesh.sockets("a"))["lasts_s"] == 0
    file = mesh.folder / "clear.order"
    signed = said("clear", "b", "a", "--out", file)
    assert [signed[key] for key in ("kind", "routers", "file", "taken_by")] == ["clear", ["a", "b"], str(file), []]
    assert said("order", file, *mesh.sockets("c")) == {
        **signed, "file": None, "taken_by": ["c"], "not_confirmed": ["e"]}


def test_pardon(mesh: SmallMesh) -> None:  # noqa: F811
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    mesh.kill("e")
    wait_until(lambda: mesh.status("a")["reachable_routers"] == 6)
    pardon = said("pardon", "x", "--despite-partition", *mesh.sockets("a"), status=(3,))
    assert [pardon[key] for key in ("router", "generation", "taken_by", "was_known", "router_folder")] == [
        "x", 2, ["a"], False, str(mesh.keys / "routers/x")]
    assert "e" in pardon["not_confirmed"]
    mesh.await_blame()
    mesh.start("e")
    again = ["pardon", "--file", pardon["file"], *mesh.sockets("a")]
    wait_until(lambda: tally(*again, check=False).returncode == 0)
    assert said(*again, status=(0, 3))["was_known"]
    ruling = said("pardon", "--lift", "x", *mesh.sockets("a"), status=(0, 3))
    assert (ruling["router"], ruling["taken_by"]) == (None, ["a"]) and Path(ruling["file"]).exists()
