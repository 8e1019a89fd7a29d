"""Drains, reloads and the operator's orders, on plain routers under traffic, as in docs/operate/maintenance.md."""
import json
import shutil
import time
from pathlib import Path

import pytest
from labs import tally
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router, Stream, ask
from small_mesh import SmallMesh, mesh  # noqa: F401

# From a to z by b and c, or else by d.
TWO_WAYS = {"a-b": 1, "b-c": 1, "c-z": 1, "a-d": 5, "d-z": 5}


def at(router: Router) -> str:
    return f"--socket={router.folder / 'control.sock'}"


def restart(router: Router) -> None:
    router.process.terminate()
    assert router.process.wait(10) == 0
    router.start()


def verdicts(routers: Mesh) -> list[str]:
    return [event["id"] for router in routers for event in router.events("excluded")]


def await_way(routers: Mesh, way: str) -> None:
    eventually(lambda: routers["a"].route_to(routers["z"]) == list(way), f"traffic to go by {way}", 60)


def cut_and_mend(routers: Mesh) -> None:
    routers["b"].host.run("ip link set to-c down")
    for end in "bc":
        eventually(lambda: any(one["state"] == "down" for one in routers[end].status()["neighbors"]),
                   "the link to fail")
    routers["b"].host.run("ip link set to-c up")
    routers.converge()


@pytest.fixture
def ways(tmp_path, monkeypatch):
    monkeypatch.setenv("TALLY_KEYS", str(tmp_path))
    with Mesh(tmp_path, TWO_WAYS) as routers:
        routers.description["links"][1]["capacity_mbps"] = 98
        routers.start()
        yield routers


@needs_root
def test_an_upgrade_and_its_rollback_leave_nothing_unstable(ways):
    with Stream(ways["a"], ways["z"]) as there, Stream(ways["z"], ways["a"]) as back:
        for name in "bcd" * 3:
            tally("drain", "--wait", at(ways[name]))
            restart(ways[name])
            ways.converge()
        await_way(ways, "abcz")
    there.assert_nothing_lost()
    back.assert_nothing_lost()
    assert verdicts(ways) == []


@needs_root
def test_a_new_capacity_that_reaches_the_two_ends_apart_moves_no_traffic(ways):
    with Stream(ways["a"], ways["z"]) as stream:
        ways.description["links"][1]["capacity_mbps"] = 95
        ways.keygen()
        for name in "bc":
            assert ways[name].ask("reload") == {}
            stream.flows(3000)
    stream.assert_nothing_lost()
    assert ways["a"].route_to(ways["z"]) == list("abcz")
    assert [event for router in ways for event in router.events("link_down", "excluded", "moved")] == []


@needs_root
def test_a_drained_link_can_be_cut_at_will_and_stays_drained_through_a_restart(ways):
    b = ways["b"]
    with Stream(ways["z"], ways["a"]) as stream:
        tally("drain", "--link", "c", "--wait", at(b))
        for _ in range(3):
            cut_and_mend(ways)
        b.kill()
        b.start()
        ways.converge()
        assert ways["z"].route_to(ways["a"]) == list("zda")
        rows = json.loads(tally("show", "neighbors", "--json", at(ways["c"])).stdout)["neighbors"]
        assert {row["name"]: row["drained"] for row in rows} == {"b": True, "z": False}
        tally("drain", "--link", "c", "--undo", at(b))
        await_way(ways, "abcz")
    stream.assert_nothing_lost()
    assert verdicts(ways) == []


@needs_root
def test_waiting_for_a_drain_fails_while_the_traffic_has_no_other_way(ways):
    ways["d"].kill()
    with Stream(ways["a"], ways["z"]):
        for what in ([], ["--link", "a"]):
            waited = tally("drain", *what, "--wait", "--timeout", "1s", at(ways["b"]), check=False)
            assert waited.returncode == 1 and "no other way" in waited.stderr
        tally("drain", "--wait", at(ways["z"]))  # what ends there is no transit


def test_a_drain_that_is_kept_outlasts_restarts_until_it_is_undone(mesh: SmallMesh):  # noqa: F811
    for words, is_drained in ((["--keep"], True), ([], True), (["--undo"], False), ([], False)):
        tally("drain", *words, *mesh.sockets("d"))
        mesh.kill("d")
        mesh.start("d")
        assert mesh.status("d")["drained"] == is_drained


@needs_root
def test_a_suspect_is_avoided_with_its_socket_closed_and_the_order_cannot_be_played_again(ways, tmp_path):
    (ways["b"].folder / "control.sock").unlink()
    with Stream(ways["a"], ways["z"]) as stream:
        tally("avoid", "b", "--for", "2h", "--reason", "ticket 7", "--out", tmp_path / "b.order")
        tally("order", tmp_path / "b.order", at(ways["z"]))
        await_way(ways, "adz")
        (order,) = json.loads(tally("show", "orders", "--json", at(ways["a"])).stdout)["orders"]
        assert (order["routers"], order["reason"]) == (["b"], "ticket 7") and 7000 < order["remaining_s"] <= 7201
        tally("avoid", "b", "--undo", at(ways["d"]))
        await_way(ways, "abcz")
        restart(ways["d"])
        again = tally("order", tmp_path / "b.order", at(ways["d"]), check=False)
        assert again.returncode == 3 and "replaced" in again.stderr
    stream.assert_nothing_lost()


@needs_root
def test_a_mended_link_shows_its_time_left_and_is_cleared_long_before(ways):
    for _ in range(3):
        cut_and_mend(ways)

    def time_left() -> int:
        shown = json.loads(tally("show", "exclusions", "--json", at(ways["b"])).stdout)
        return max((row["remaining_s"] for row in shown["exclusions"]), default=0)

    eventually(lambda: time_left() > 300 or cut_and_mend(ways), "a long probation", 90)
    assert "Time left" in tally("explain", at(ways["a"])).stdout
    await_way(ways, "adz")
    began = time.monotonic()
    tally("clear", "c", "b", at(ways["d"]))
    await_way(ways, "abcz")
    assert time.monotonic() - began < 60 and ways["a"].excluded() == []


def test_clear_says_that_it_lifts_no_conviction(mesh: SmallMesh):  # noqa: F811
    mesh.plant("x")
    mesh.await_blame("convicted:x")
    assert "only a pardon" in tally("clear", "x", *mesh.sockets("a")).stderr
    eventually(lambda: '"ordered"' in (mesh.folder / "c/events.jsonl").read_text(), "c to obey")
    assert mesh.blamed("c") == {"convicted:x"}


def test_a_new_operators_key_keeps_its_owners_orders_and_ends_a_thiefs(mesh: SmallMesh):  # noqa: F811
    def avoided(name: str) -> set[str]:
        return {order["routers"][0] for order in mesh.status(name)["orders"]}

    stolen = shutil.copytree(mesh.keys, mesh.folder / "stolen")
    tally("avoid", "b", *mesh.sockets("a"))
    tally("avoid", "c", "--keys", stolen, *mesh.sockets("a"))
    eventually(lambda: avoided("e") == {"b", "c"}, "both orders to spread")
    tally("key", "rotate", "--offline", "--keys", mesh.keys)
    for name in mesh.processes:
        shutil.copy(mesh.keys / "operator.pub", mesh.folder / name)
        assert ask(mesh.socket(name), "reload") == {} and avoided(name) == {"b"}
    mesh.kill("a")
    mesh.start("a")
    assert avoided("a") == {"b"}


def test_a_wrong_order_or_drain_is_refused_with_the_reason(mesh: SmallMesh):  # noqa: F811
    for line, why in {"avoid zz": "no router", "avoid a c": "no link", "avoid a --for 31d": "30d",
                      "avoid a --for 5": "unit",
                      "avoid a --for 0s": "1s", "clear a b c": "ROUTER",
                      f"order {mesh.keys}/routers/a/router.cert": "order",
                      "drain --link zz": "no link", "drain --undo --keep": "excludes"}.items():
        refused = tally(*line.split(), *mesh.sockets("a"), check=False)
        assert refused.returncode >= 2 and why in refused.stderr, line
    assert mesh.status("a")["orders"] == [] and not mesh.status("a")["drained"]


def test_an_order_from_a_clock_that_was_ahead_can_be_undone(mesh: SmallMesh) -> None:  # noqa: F811
    file = mesh.folder / "b.order"
    tally("avoid", "b", "--rank", str(int(time.time() + 3600) * 1000), *mesh.sockets("a"))  # as that would rank
    tally("avoid", "b", "--undo", *mesh.sockets("a"))
    assert mesh.status("a")["orders"] == []
    tally("avoid", "b", "--keys", mesh.keys, "--out", file)
    rank = tally("order", file, *mesh.sockets("a"), check=False).stderr.partition("--rank ")[2].split()[0]
    tally("avoid", "b", "--keys", mesh.keys, "--out", file, "--rank", rank)
    tally("order", file, *mesh.sockets("a"))
    assert len(mesh.status("a")["orders"]) == 1


def test_an_order_is_written_over_an_earlier_one_but_over_no_key(tmp_path: Path) -> None:
    routers = "routers: [{name: a, address: 192.0.2.1}, {name: b, address: 192.0.2.2}]"
    (tmp_path / "mesh.yaml").write_text(routers + "\nlinks: [{ends: [a, b]}]\n")
    tally("keygen", tmp_path / "mesh.yaml", "--out", tmp_path)
    tally("keygen", "--replace", "a", "--out", tmp_path)
    for name in ("operator.key", "routers/a/router.key", "routers/a/router.cert", "pardons/a-2.pardon"):
        before = (tmp_path / name).read_bytes()
        assert "is no order" in tally("avoid", "a", "--keys", tmp_path, "--out", tmp_path / name, check=False).stderr
        assert (tmp_path / name).read_bytes() == before
    for command in ("avoid", "clear"):
        tally(command, "a", "--keys", tmp_path, "--out", tmp_path / "a.order")


def test_an_avoid_stays_ended_when_a_new_operators_key_ends_the_clear_that_ended_it(mesh: SmallMesh):  # noqa: F811
    copy = shutil.copytree(mesh.keys, mesh.folder / "copy")
    tally("avoid", "b", *mesh.sockets(*mesh.processes))
    tally("clear", "b", "--keys", copy, *mesh.sockets(*mesh.processes))
    tally("key", "rotate", "--offline", "--keys", mesh.keys)
    for name in mesh.processes:
        shutil.copy(mesh.keys / "operator.pub", mesh.folder / name)
        assert ask(mesh.socket(name), "reload") == {} and mesh.status(name)["orders"] == []


def test_undoing_the_order_about_a_link_says_that_one_about_its_router_stays(mesh: SmallMesh) -> None:  # noqa: F811
    tally("avoid", "x", *mesh.sockets("a"))
    said = tally("avoid", "x", "a", "--undo", *mesh.sockets("a")).stdout
    assert "Orders about its two routers stay" in said and "No order" not in said
    assert [order["routers"] for order in mesh.status("a")["orders"] if order["kind"] == "avoid"] == [["x"]]
