"""A command that changes the mesh exits with 0 only if it knows who is in the mesh, and those routers have signed."""
import contextlib
import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from known_bug import known_bug
from labs import BIN, pardon_but_for, tally, wait_until
from namespaces import needs_root
from plain_mesh import ask
from small_mesh import NAMES, SmallMesh, mesh  # noqa: F401 (a fixture)
from test_confirmations import hand_out
from test_resume import Line, line  # noqa: F401 (a fixture)
from test_stale_folder import replan

Words = list[str | Path]


def pardon_of(mesh: SmallMesh, name: str, how: str = "--replace") -> Words:
    return ["--file", json.loads(tally("keygen", how, name, "--out", mesh.keys, "--json").stdout)["pardon"]]


def order_file(mesh: SmallMesh) -> Words:
    tally("avoid", "b", "--out", mesh.folder / "order")
    return ["order", mesh.folder / "order"]


def confirmation(mesh: SmallMesh) -> Words:
    tally("key", "rotate", "--offline")
    hand_out(mesh, "".join(mesh.processes))
    return ["key", "confirm"]


# The rotation comes last, as the folder signs nothing after one that is not confirmed.
CHANGES: list[Callable[[SmallMesh], Words]] = [
    lambda mesh: ["avoid", "b"], lambda mesh: ["avoid", "b", "--undo"], lambda mesh: ["clear", "a", "b"], order_file,
    lambda mesh: ["pardon", *pardon_of(mesh, "x", "--lift")], confirmation]


def statuses(mesh: SmallMesh, at: Any, complaint: str = "") -> list[int]:
    said = [tally(*words(mesh), *mesh.sockets(at), check=False) for words in CHANGES]
    assert all(complaint in one.stderr for one in said), [one.stderr for one in said]
    return [one.returncode for one in said]


def await_reach(mesh: SmallMesh, name: str, routers: int) -> None:
    wait_until(lambda: mesh.status(name)["reachable_routers"] == routers)


def test_in_a_sound_mesh_each_change_is_confirmed(mesh: SmallMesh) -> None:
    assert statuses(mesh, "a") == [0] * 6


def test_each_names_a_router_that_is_off_and_an_order_does_without_it(mesh: SmallMesh) -> None:
    mesh.kill("e")
    await_reach(mesh, "a", 6)
    assert statuses(mesh, "a", "not confirmed at e") == [0, 0, 0, 0, 3, 3]


def test_none_is_confirmed_by_a_router_that_is_cut_off(mesh: SmallMesh) -> None:
    mesh.kill("y")
    await_reach(mesh, "e", 1)
    assert statuses(mesh, "e", "not confirmed at a, b, c, d, x and y") == [3] * 6


def test_none_is_confirmed_by_a_router_that_knows_that_it_was_removed(mesh: SmallMesh) -> None:
    replan(mesh, "abcdxy", 2)
    shutil.copy(mesh.keys / "routers/y/router.cert", mesh.folder / "y")
    later = (mesh.folder / "y/router.cert").read_bytes().hex()
    mesh.kill("y")
    await_reach(mesh, "e", 1)

    def with_the_later(request: dict[str, Any], reply: dict[str, Any]) -> None:
        reply.get("certificates", []).append(later)

    assert statuses(mesh, mesh.liar("e", with_the_later), "not confirmed at a, b, c, d, x and y") == [3] * 6


def test_a_liar_that_hides_its_neighbours_certificate_confirms_nothing_without_the_folder(mesh: SmallMesh) -> None:
    def only_its_own(request: dict[str, Any], reply: dict[str, Any]) -> None:
        if request["command"] == "certificates":
            reply["certificates"] = [(mesh.folder / "e/router.cert").read_bytes().hex()]

    for name in "abcdx":
        mesh.kill(name)
    changes = [order_file(mesh), ["pardon", *pardon_of(mesh, "d"), "--despite-partition"]]
    shutil.rmtree(mesh.keys / "routers")
    for words in changes:
        said = tally(*words, *mesh.sockets(mesh.liar("e", only_its_own)), check=False)
        assert said.returncode == 3 and "not confirmed at a, b and x" in said.stderr


def test_a_site_that_has_restarted_behind_a_cut_confirms_no_order_without_the_folder(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TALLY_KEYS", str(tmp_path / "mesh"))
    links = ["ab", "bc", "cd", "da", "ap", "pq", "qr", "rs", "st", "tp"]
    with contextlib.closing(SmallMesh(tmp_path, "abcdpqrst", links)) as made:
        for name in "abcdpqrst":
            made.kill(name)
        for name in "pqrst":
            made.start(name)
        await_reach(made, "q", 5)
        words = order_file(made)
        shutil.rmtree(made.keys / "routers")
        said = tally(*words, *made.sockets(*"pqrst"), check=False)
        assert said.returncode == 3 and "not confirmed at a, nor at 3 more" in said.stderr


@pytest.mark.parametrize("change", ["order", "pardon"])
def test_nor_does_one_whose_only_way_out_is_convicted_or_is_being_pardoned(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, change: str) -> None:
    monkeypatch.setenv("TALLY_KEYS", str(tmp_path / "mesh"))
    links = ["ab", "bc", "cd", "de", "ef", "fa", "ap", "pq", "qr", "rs", "sp"]
    with contextlib.closing(SmallMesh(tmp_path, "abcdefpqrs", links)) as made:
        if change == "order":
            made.plant("a")
            made.await_blame("convicted:a", at="pqrs")
        for name in "abcdefpqrs":
            made.kill(name)
        for name in "pqrs":
            made.start(name)
        await_reach(made, "q", 4)
        made.await_running("pqrs")
        words = order_file(made) if change == "order" else ["pardon", *pardon_of(made, "a"), "--despite-partition"]
        (made.keys / "routers").rename(tmp_path / "elsewhere")
        said = tally(*words, *made.sockets("q"), check=False)
        (tmp_path / "elsewhere").rename(made.keys / "routers")
        with_folder = tally(*words, *made.sockets("q"), check=False)
    assert with_folder.returncode == 3 and "not confirmed at b, c, d, e and f" in with_folder.stderr
    with known_bug("roster-ends-at-a-convict"):
        assert said.returncode == 3


@pytest.mark.parametrize("question", ["certificates", "credentials"])
def test_a_question_that_fails_confirms_nothing(mesh: SmallMesh, question: str) -> None:
    def cut_short(request: dict[str, Any], reply: dict[str, Any]) -> list[bytes] | None:
        return [b"{"] if request["command"] == question else None

    assert statuses(mesh, mesh.liar("a", cut_short), "no router has told who is in the mesh") == [3] * 6


def test_a_pardon_is_not_handed_over_if_no_router_shows_its_terms(mesh: SmallMesh) -> None:
    failing = mesh.liar("a", lambda request, reply: [b"{"] if request["command"] == "signed" else None)
    said = tally("pardon", *pardon_of(mesh, "d"), *mesh.sockets(failing), check=False)
    assert said.returncode == 3 and "no router has told which certificates it holds" in said.stderr
    assert not ask(mesh.socket("a"), "signed")["pardons"]


def test_a_new_key_is_not_confirmed_without_a_repaired_router_that_has_yet_to_start(mesh: SmallMesh) -> None:
    mesh.kill("x")
    tally("pardon", *pardon_of(mesh, "x"), *mesh.sockets("a"))
    said = tally("pardon", *pardon_of(mesh, "d", "--lift"), *mesh.sockets("a"))
    assert "not yet back with the new key: x" in said.stderr
    said = tally(*confirmation(mesh), *mesh.sockets("a"), check=False)
    assert said.returncode == 3 and "not confirmed at x," in said.stderr
    mesh.install("x")
    mesh.await_running(NAMES)
    assert "Every router has the new key" in tally("key", "confirm", *mesh.sockets("a")).stdout


def test_a_convict_that_is_left_out_is_named_and_a_retired_router_is_not(mesh: SmallMesh) -> None:
    mesh.kill("e")
    tally("pardon", *pardon_of(mesh, "e", "--retire"), *mesh.sockets("a"))
    mesh.plant("x")
    mesh.await_blame("convicted:x", at="abcdy")
    said = tally(*confirmation(mesh), *mesh.sockets("a"))
    assert "Every router that is not convicted has" in said.stdout
    assert said.stderr.startswith("tally: not asked, as convicted: x.") and said.stderr.count("\n") == 1


def test_a_router_that_is_off_is_not_taken_for_retired_because_it_was_once_pardoned(mesh: SmallMesh) -> None:
    tally("pardon", *pardon_of(mesh, "e"), *mesh.sockets("a"))
    for name in NAMES:
        mesh.kill(name)
    for name in "abcdxy":
        mesh.start(name)
    mesh.await_running("abcdxy")
    without_folder = ["--keys", mesh.folder / "a", "--despite-partition", *mesh.sockets("a")]
    pardon_but_for("e", *pardon_of(mesh, "d"), *without_folder)


def test_the_check_of_a_pardon_prints_json_after_the_router_is_back(mesh: SmallMesh) -> None:
    mesh.kill("e")
    await_reach(mesh, "a", 6)
    check = [*pardon_of(mesh, "d"), "--json", *mesh.sockets("a")]
    pardon_but_for("e", *check)
    mesh.install("d")
    mesh.await_running("abcdxy")
    await_reach(mesh, "a", 6)
    assert json.loads(pardon_but_for("e", *check).stdout)["not_confirmed"] == ["e"]


def test_routers_that_restart_behind_a_cut_know_that_the_mesh_has_grown(line: Line) -> None:
    line.certify("abcd")
    line.bring_up("abcdefg")
    for name in "abcdefg":
        line.kill(name)
    for name in "abc":
        line.start(name)
    await_reach(line, "a", 3)
    assert [line.status(name)["mesh_routers"] for name in "abc"] == [7] * 3


def test_resume_names_every_router_that_is_missing(line: Line) -> None:
    spokes = [f"s{n:02}" for n in range(70)]
    line.certify("ab")
    plan = json.loads((line.folder / "mesh.yaml").read_text())
    plan["routers"] += [{"name": name, "address": f"{line.address}:{7200 + n}"} for n, name in enumerate(spokes)]
    plan["links"] += [{"ends": ["b", name]} for name in spokes]
    (line.folder / "mesh.yaml").write_text(json.dumps(plan))
    tally("keygen", line.folder / "mesh.yaml", "--out", line.keys)
    for name in "ab":
        line.install(name)
    wait_until(lambda: "s00" in line.status("a")["waits_for"])
    said = line.resume("a", "--dry-run").stdout
    assert [name for name in spokes if name not in said] == []


@needs_root
def test_on_a_router_the_mesh_file_in_the_environment_does_not_make_a_noc(mesh: SmallMesh) -> None:
    install = f'mount -t tmpfs none /run && mkdir /run/tallymesh && ln -s {mesh.socket("a")} /run/tallymesh/'
    on_router = ["env", f"TALLY_MESH={mesh.folder / 'mesh.yaml'}", "unshare", "--mount", "sh", "-c",
                 install + ' && exec "$@"', "sh", BIN / "tally"]
    for words in (["resume"], ["avoid", "b"], ["drain"]):
        said = subprocess.run([*on_router, *words], capture_output=True, text=True, timeout=300)
        assert said.returncode == 0, said.stderr
    assert mesh.status("a")["drained"]
