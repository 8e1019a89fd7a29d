"""The page has as down only what is."""
import json
from pathlib import Path

from labs import tally, wait_until
from namespaces import needs_root
from plain_mesh import Mesh, ask
from small_mesh import LINKS, NAMES, SmallMesh, mesh  # noqa: F401
from test_proven_blame import view_of


def down_now(sockets: list[str]) -> set[str]:
    troubles = view_of(sockets)["troubles"]
    return {"".join(sorted(one["routers"])) for one in troubles if one["state"] == "down" and one["until"] is None}


def await_links(mesh: SmallMesh, count: int) -> None:
    wait_until(lambda: all((mesh.status(name)["state"], mesh.status(name)["links_up"]) == ("running", count)
                           for name in NAMES))


def remove_link(mesh: SmallMesh, ends: str, reloading: str) -> None:
    file = mesh.folder / "mesh.yaml"
    described = json.loads(file.read_text())
    described["links"].remove({"ends": list(ends)})
    file.write_text(json.dumps(described))
    tally("keygen", file, "--out", mesh.keys)
    for name in reloading:
        for part in ("router.cert", "tallyd.yaml"):
            (mesh.folder / name / part).write_bytes((mesh.keys / "routers" / name / part).read_bytes())
        assert ask(mesh.socket(name), "reload") == {}
    await_links(mesh, len(LINKS) - 1)


def test_a_link_that_has_been_taken_out_of_the_mesh_is_not_down(mesh: SmallMesh) -> None:
    remove_link(mesh, "cd", reloading="cd")
    assert down_now(mesh.sockets(*NAMES)) == set()


@needs_root
def test_a_router_with_a_cut_link_is_not_dead_because_it_and_its_other_neighbour_have_restarted(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "c-d": 1, "d-a": 1}, dead_time_ms=2000) as ring:
        def has_three_links() -> bool:
            return all((one.status()["state"], one.status()["links_up"]) == ("running", 3) for one in ring)

        ring.start()
        ring["c"].host.run("ip link set to-d down")
        wait_until(lambda: ring["c"].events("link_down") and has_three_links())
        for name in "da":
            ring[name].kill()
            ring[name].start()
            wait_until(has_three_links)
        assert down_now([f"--socket={one.folder / 'control.sock'}" for one in ring]) == {"cd"}
