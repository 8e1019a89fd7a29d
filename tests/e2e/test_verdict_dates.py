"""A verdict's dates are stored once, in the ledger: no restart, loss of power or step of the clock moves them."""
import json
import time
from typing import Any

from labs import tally, wait_until
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401

HOUR = 3600
HEARD = "abcd"


def stories(*target: str) -> dict[str, Any]:
    """Once all of them tell of the gravest."""
    found: dict[str, Any] = {}

    def is_told_by_all() -> bool:
        told = json.loads(tally("explain", "--json", *target, check=False).stdout or "{}").get("verdicts", [])
        found.clear()
        found.update({one["id"]: one for one in told})
        return any(one["holders"] == len(HEARD) for one in told[:1])

    wait_until(is_told_by_all)
    return found


def dates(told: dict[str, Any]) -> dict[str, Any]:
    return {verdict: (story["from"], story["until"], story["narrowed_to"]) for verdict, story in told.items()}


def lose_all_but_the_store(mesh: SmallMesh, name: str) -> None:  # noqa: F811
    mesh.kill(name)
    for file in [mesh.folder / name / "events.jsonl", *(mesh.folder / name / "state").iterdir()]:
        if not file.name.startswith(("store.db", "commits", "mesh")):
            file.unlink()
    mesh.start(name)


def test_a_verdict_keeps_its_dates_if_all_hosts_lose_what_they_had_not_synced(mesh: SmallMesh) -> None:  # noqa: F811
    planted = time.time()
    mesh.plant("x", ahead_s=0)  # so that its epoch is over before any router has it
    before = stories(*mesh.sockets(*HEARD))
    assert before["convicted:x"]["from"] > planted
    for name in HEARD:
        lose_all_but_the_store(mesh, name)
    assert dates(stories(*mesh.sockets(*HEARD))) == dates(before)

    tally("pardon", "x", *mesh.sockets("a"), check=False)
    mesh.await_blame()
    ended = stories(*mesh.sockets(*HEARD))
    assert ended["convicted:x"]["from"] == before["convicted:x"]["from"] < ended["convicted:x"]["until"]
    for name in HEARD:
        lose_all_but_the_store(mesh, name)
    assert dates(stories(*mesh.sockets(*HEARD))) == dates(ended)
    assert "Then x was pardoned." in tally("explain", *mesh.sockets(*HEARD), check=False).stdout


def test_an_accusation_that_a_conviction_replaced_is_told_of_after_a_restart(mesh: SmallMesh) -> None:  # noqa: F811
    mesh.plant("ay")
    mesh.await_blame("accused:a:y")
    mesh.plant("by", "xy")
    mesh.await_blame("convicted:y")
    before = dates(stories(*mesh.sockets(*HEARD)))
    assert before["accused:a:y"][2] == "y"
    for name in HEARD:
        lose_all_but_the_store(mesh, name)
    assert dates(stories(*mesh.sockets(*HEARD))) == before
    tally("pardon", "y", *mesh.sockets("a"), check=False)
    mesh.await_blame()
    assert dates(stories(*mesh.sockets(*HEARD)))["accused:a:y"] == before["accused:a:y"]


def test_an_end_before_its_beginning_is_explained_if_the_clock_went_back_between_two_starts(
        mesh: SmallMesh) -> None:  # noqa: F811
    mesh.plant("x")
    began = stories(*mesh.sockets(*HEARD))["convicted:x"]["from"]
    for name in HEARD:
        mesh.kill(name)
    for name in NAMES:
        mesh.machine(name).set_clock(-HOUR, synchronised=True)
    for name in HEARD:
        mesh.start(name)
    wait_until(lambda: all(mesh.status(name)["mesh_time"] < began - HOUR / 2 for name in NAMES))
    wait_until(lambda: all(mesh.status(name)["state"] == "running" for name in HEARD))
    tally("pardon", "x", *mesh.sockets("a"), check=False)
    mesh.await_blame()
    story = stories(*mesh.sockets(*HEARD))["convicted:x"]
    assert story["from"] == began > story["until"] and story["clock_was_set_back"]
    assert "The clock was set back between" in tally("explain", *mesh.sockets(*HEARD), check=False).stdout


def test_a_verdict_without_blame_keeps_its_victims_when_the_mesh_steps(mesh: SmallMesh) -> None:  # noqa: F811
    """Its ingress says that the mesh has gone back an hour since, and its harm with it."""
    now = time.time()
    lossy = {"id": "lossy:b:c", "verdict": "lossy", "routers": ["b", "c"]}
    harm = {"customer": "acme", "routers": ["a", "b", "c"], "found_at": ["b", "c"], "dropped": 7,
            "first_at": now - HOUR - 20, "last_at": now - HOUR - 10}

    def edit(request: dict[str, Any], reply: dict[str, Any]) -> None:
        if request["command"] == "status":
            reply.update(harm=[harm])
        if request["command"] == "events":
            reply["dates"] = [{"says": lossy, "from": {"at": now - 10}, "until": {"at": now - 5}, "shift_s": -HOUR}]

    told = tally("explain", "--json", *mesh.sockets(mesh.liar("a", edit)), check=False).stdout
    [story] = json.loads(told)["verdicts"]
    assert [one["dropped"] for one in story["harm"]] == [7]
